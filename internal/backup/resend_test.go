package backup_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// payment is a caller's record of a request and its answer. amount is negative unless it is a deposit.
type payment struct {
	account, to, key string
	amount           int64
	entry            client.Entry
	declined         bool
	returned         bool
	answeredAt       time.Time
}

func (p *payment) send(ctx context.Context, wallet *client.Client) (client.Entry, error) {
	switch key := client.WithKey(p.key); {
	case p.amount > 0:
		return wallet.Deposit(ctx, p.account, p.amount, key)
	case p.to == "":
		return wallet.Withdraw(ctx, p.account, -p.amount, key)
	default:
		return wallet.Transfer(ctx, p.account, p.to, -p.amount, key)
	}
}

// sendLostWritesAgain follows the steps of that section of docs/backup.md.
func sendLostWritesAgain(ctx context.Context, wallet *client.Client, opened []string, records []*payment, before time.Time) error {
	byAccount := map[string][]*payment{}
	var setUp errgroup.Group
	for _, p := range records {
		switch {
		case p.answeredAt.Before(before.Add(-time.Minute)):
		case p.declined || p.returned:
			setUp.Go(func() error { _, err := wallet.Cancel(ctx, p.account, p.key); return err })
		default:
			byAccount[p.account] = append(byAccount[p.account], p)
		}
	}
	for _, id := range opened {
		setUp.Go(func() error { _, err := wallet.Open(ctx, id); return err })
	}
	if err := setUp.Wait(); err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, payments := range byAccount {
		slices.SortFunc(payments, func(a, b *payment) int { return cmp.Compare(a.entry.Version, b.entry.Version) })
		all.Go(func() error {
			for _, p := range payments {
				if err := p.sendOnceFunded(ctx, wallet); err != nil {
					return fmt.Errorf("%+v: %w", p, err)
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (p *payment) sendOnceFunded(ctx context.Context, wallet *client.Client) error {
	if _, err := wallet.LookUp(ctx, p.account, p.key); !errors.Is(err, client.ErrKeyNotFound) {
		return err
	}
	for ; ; clock.Sleep(ctx, 50*time.Millisecond) {
		a, err := wallet.Account(ctx, p.account)
		if err != nil {
			return err
		}
		if a.Balance+p.amount >= 0 {
			_, err := p.send(ctx, wallet)
			return err
		}
	}
}

// payers make payments, and keep what callers would know of them.
type payers struct {
	*cluster
	mu      sync.Mutex
	opened  []string
	records []*payment
}

func (c *payers) open(id string) {
	must(c.wallet.Open(c.t.Context(), id))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opened = append(c.opened, id)
}

func (c *payers) pay(account, to string, amount int64) *payment {
	p := &payment{account: account, to: to, key: client.NewKey(), amount: amount}
	entry, err := p.send(c.t.Context(), c.wallet)
	if p.entry, p.declined, p.answeredAt = entry, errors.Is(err, client.ErrInsufficientFunds), time.Now(); !p.declined {
		must(0, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records = append(c.records, p)
	return p
}

// spend pays as soon as the money is there.
func (c *payers) spend(account, to string, amount int64) (p *payment) {
	for p == nil || p.declined {
		p = c.pay(account, to, -amount)
	}
	return p
}

// chain has Ann pay Bob, who withdraws. The rest comes back to her through Cat, after a transfer to Cat that came too early.
func (c *payers) chain(n int) {
	ann, bob, cat := fmt.Sprint("ann", n), fmt.Sprint("bob", n), fmt.Sprint("cat", n)
	c.open(ann)
	c.open(bob)
	c.pay(ann, "", 100)
	c.spend(ann, cat, 100).returned = true
	c.spend(ann, bob, 100)
	c.spend(bob, "", 40)
	c.open(cat)
	c.spend(bob, cat, 60)
	c.spend(cat, ann, 55)
	c.spend(ann, "", 50)
}

// The cut is taken in the midst of chains, and of several callers who pass a little money around the same accounts.
func TestLostWritesAreSentAgainAsTheManualSays(t *testing.T) {
	t.Parallel()
	long.Test(t)
	const chains, shared, sharers = 60, 6, 8
	url, old := "file://"+t.TempDir(), &payers{cluster: newCluster(t, lab.Options{Stores: 1})}
	old.run("backup", "start", "--to", url)
	for i := range shared {
		old.open(account(i))
		old.pay(account(i), "", 10)
	}
	var wg sync.WaitGroup
	at := time.Now().Add(2 * time.Second)
	for n := range chains {
		wg.Go(func() { time.Sleep(time.Duration(n) * 50 * time.Millisecond); old.chain(n) })
	}
	for range sharers {
		wg.Go(func() {
			for range 40 {
				from := rand.IntN(shared)
				old.pay(account(from), account((from+1+rand.IntN(shared-1))%shared), -1-rand.Int64N(12))
			}
		})
	}
	wg.Wait()
	want := old.settledBalances(old.opened)
	old.destroy()

	c := newCluster(t, lab.Options{Stores: 1})
	var cut struct{ Earliest time.Time }
	must(0, json.Unmarshal([]byte(c.run("restore", "--json", "--from", url, "--at", at.Format(time.RFC3339Nano))), &cut))
	c.settledBalances(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := sendLostWritesAgain(ctx, c.wallet, old.opened, old.records, cut.Earliest); err != nil {
		t.Fatal(err)
	}
	if got := c.settledBalances(old.opened); !slices.Equal(got, want) {
		t.Errorf("the balances of %q are %v, and were %v", old.opened, got, want)
	}
	var all errgroup.Group
	all.SetLimit(32)
	lost := 0
	for _, p := range old.records {
		if p.entry.Time.After(at) {
			lost++
		}
		all.Go(func() error {
			if r, err := c.wallet.LookUp(ctx, p.account, p.key); err != nil || !p.returned && (r.Status == client.Applied) == p.declined {
				return fmt.Errorf("%+v now has the result %+v, %w", p, r, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil || lost < chains {
		t.Errorf("of %d lost payments: %v", lost, err)
	}
	t.Logf("%d requests, of which at least %d were applied and then lost", len(old.records), lost)
}

// settledBalances waits until no transfer is in flight.
func (c *cluster) settledBalances(ids []string) []int64 {
	c.settledTotal()
	var wg sync.WaitGroup
	balances := make([]int64, len(ids))
	for i, id := range ids {
		wg.Go(func() { balances[i] = must(c.wallet.Account(c.t.Context(), id)).Balance })
	}
	wg.Wait()
	return balances
}
