package resend

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// creditID names a credit in a way that outlasts a restore, which its version does not.
type creditID struct {
	from, tenant, key string
	fee               bool
}

// ledger is the newest part of an account's, read as far back as anyone has needed.
type ledger struct {
	bank teller
	id   string

	mu sync.Mutex
	// The versions from oldest through newest have been read, and began is the time of the first.
	oldest, newest uint64
	began          time.Time
	// credits has the oldest first. Only a fee's key, or a partial cut, gives an id more than one.
	credits map[creditID][]client.Entry
	// fees has the latest version at which each fee was credited. feesBack has those that came back, by their fee_of.
	fees     map[feeID]uint64
	feesBack map[uint64]bool
	refunds  map[uint64]int64
}

type feeID struct {
	from, key string
	feeOf     uint64
}

func (x *run) ledgerOf(id string) *ledger {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.ledgers[id] == nil {
		x.ledgers[id] = &ledger{bank: x.bank, id: id, credits: map[creditID][]client.Entry{}, fees: map[feeID]uint64{}, feesBack: map[uint64]bool{}, refunds: map[uint64]int64{}}
	}
	return x.ledgers[id]
}

// search reads the new entries, and then older ones back to a time, until found reports true.
func (l *ledger) search(ctx context.Context, since time.Time, found func() bool) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for more := l.newest > 0; more; {
		page, err := l.bank.entriesAfter(ctx, l.id, l.newest)
		if err != nil {
			return false, err
		}
		l.take(page)
		more = len(page) == wallet.MaxPage
	}
	for more := true; more && !found() && (l.newest == 0 || l.oldest > 1 && !l.began.Before(since)); {
		page, err := l.bank.entries(ctx, l.id, client.Page{Limit: wallet.MaxPage, Before: l.oldest})
		if err != nil {
			return false, ignore(err, client.ErrAccountNotFound)
		}
		l.take(page)
		more = len(page) > 0
	}
	return found(), nil
}

func (l *ledger) take(page []client.Entry) {
	for _, e := range page {
		if l.oldest == 0 || e.Version < l.oldest {
			l.oldest, l.began = e.Version, e.Time
		}
		l.newest = max(l.newest, e.Version)
		if e.RefundOf != 0 {
			l.refunds[e.RefundOf] -= e.Amount
		}
		if e.Kind == client.KindTransferIn {
			id := creditID{e.Counterparty, e.Tenant, creditKey(&e), e.FeeOf != 0}
			l.credits[id] = append(l.credits[id], e)
			slices.SortFunc(l.credits[id], func(a, b client.Entry) int { return cmp.Compare(a.Version, b.Version) })
		}
		if e.FeeOf != 0 && e.Kind == client.KindTransferIn {
			id := feeID{e.Counterparty, e.Key, e.FeeOf}
			l.fees[id] = max(l.fees[id], e.Version)
		} else if e.FeeOf != 0 && e.Kind == client.KindTransferReturn {
			l.feesBack[e.FeeOf] = true
		}
	}
}

var errNoCredit = errors.New("the payee's ledger lacks the credit")

// find returns the newest of whichever credit is there, unless it is older than a time.
func (l *ledger) find(ctx context.Context, since time.Time, ids ...creditID) (credit client.Entry, _ error) {
	found, err := l.search(ctx, since, func() (found bool) {
		for i := 0; i < len(ids) && !found; i++ {
			if all := l.credits[ids[i]]; len(all) > 0 {
				credit, found = all[len(all)-1], true
			}
		}
		return found
	})
	if err == nil && !found {
		err = errNoCredit
	}
	return credit, err
}

// findAll returns every credit with an id since a time, and perhaps older ones. The oldest is first.
func (l *ledger) findAll(ctx context.Context, since time.Time, id creditID) (all []client.Entry, _ error) {
	_, err := l.search(ctx, since, func() bool {
		all = slices.Clone(l.credits[id])
		return false
	})
	return all, err
}

// refunded returns how much has been paid back of a credit that find has just given.
func (l *ledger) refunded(credit uint64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.refunds[credit]
}
