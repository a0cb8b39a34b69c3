package main

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// The reference workload, as package load has it, without its rare oddities.
const (
	skew                  = 0.6
	hotAccounts, hotShare = 8, 0.02
	maxAmount             = 1000
)

// account is what the answers so far have shown of one.
type account struct {
	name string
	cell cell.ID
	// balance counts transfers that are still on their way. lastRead is the balance that was last read.
	balance, lastRead atomic.Int64
	// version has been shown by an answer, so no later request may see less.
	version atomic.Uint64
	written atomic.Bool
}

func (a *account) add(amount int64) {
	a.balance.Add(amount)
	a.written.Store(true)
}

func (a *account) settled() bool { return a.lastRead.Load() == a.balance.Load() }

// call is a request.
type call struct {
	op             wallet.Op
	account, payee *account
	amount         int64
	// version is the account's when the request was made.
	version uint64
	sent    time.Time
}

func draw(random *rand.Rand, accounts []*account, onlyTransfers bool) call {
	k := call{account: drawAccount(random, accounts)}
	k.version = k.account.version.Load()
	percent := random.IntN(100)
	if onlyTransfers {
		percent = 76
	}
	switch {
	case percent < 70:
		k.op = wallet.OpAccount
	case percent < 73:
		k.op = wallet.OpDeposit
	case percent < 76:
		k.op = wallet.OpWithdraw
	case percent < 90:
		for k.op = wallet.OpTransfer; k.payee == nil || k.payee == k.account; {
			k.payee = drawAccount(random, accounts)
		}
	default:
		k.op = wallet.OpEntries
	}
	if k.op.Writes() {
		k.amount = 1 + random.Int64N(maxAmount)
	}
	return k
}

func drawAccount(random *rand.Rand, accounts []*account) *account {
	if random.Float64() < hotShare {
		return accounts[random.IntN(hotAccounts)]
	}
	return accounts[int(math.Pow(random.Float64(), 1/(1-skew))*float64(len(accounts)))]
}

func (k *call) command() wallet.Command {
	c := wallet.Command{Op: k.op, Account: k.account.name, Amount: k.amount}
	if k.payee != nil {
		c.To = k.payee.name
	}
	if k.op == wallet.OpEntries {
		c.Limit = wallet.DefaultPage
	}
	return c
}

// accept reports whether a result is right, and books it.
func (k *call) accept(r *wallet.Result) bool {
	a, version := k.account, r.Version
	switch {
	case r.Code == wallet.Overloaded || r.Code == wallet.InsufficientFunds:
		return k.op == wallet.OpTransfer || k.op == wallet.OpWithdraw
	case r.Code != wallet.OK || r.Op != k.op || r.Replayed:
		return false
	case k.op == wallet.OpAccount:
		a.lastRead.Store(r.Balance)
	case k.op == wallet.OpEntries:
		if !isNewestPage(r.Entries) {
			return false
		}
		version = r.Entries[0].Version
	default:
		change := -k.amount
		if k.op == wallet.OpDeposit {
			change = k.amount
		}
		version = r.Entry.Version
		if r.Entry.Amount != change || version == k.version {
			return false
		}
		a.add(change)
		if k.payee != nil {
			k.payee.add(k.amount)
		}
	}
	if version > a.version.Load() {
		a.version.Store(version)
	}
	return version >= k.version
}

// isNewestPage reports whether a page is full, and each of its entries follows from the one before.
func isNewestPage(page []wallet.Entry) bool {
	for i := 1; i < len(page); i++ {
		if newer := &page[i-1]; newer.Version != page[i].Version+1 || newer.Balance != page[i].Balance+newer.Amount {
			return false
		}
	}
	return len(page) > 0 && uint64(len(page)) == min(page[0].Version, wallet.DefaultPage)
}
