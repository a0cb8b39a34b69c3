// Package consumer reads a cluster's events as a customer's program would, and compares them with the ledgers.
// It sees the cluster only through the public API.
package consumer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// readers is how many ledgers are read at once, and pageEvents the most that a page may have.
const readers, pageEvents = 512, 10_000

// Consumer follows all cells from the start. It is for one goroutine at a time.
type Consumer struct {
	regions cell.Regions
	cursor  client.Cursor
	// ledgers has a hash of each entry that it has been given, by account. others has the events that are no entries.
	ledgers map[ledgerID][]uint64
	others  map[client.Event]bool
	// rereading has the cells in which a withdrawn cursor has taken it back.
	rereading cell.Set
	faults    []error

	// Observe, if set, is shown each event as it comes.
	Observe func(*client.Event)
	// Events counts those given, and Withdrawals the times that its cursor was withdrawn.
	Events, Withdrawals int
}

// ledgerID names an account, or one of its pockets.
type ledgerID struct{ account, pocket string }

func (id ledgerID) reader(via *client.Client) *client.Client {
	if id.pocket == "" {
		return via
	}
	return via.InPocket(id.pocket)
}

// New returns one that has read nothing.
func New(regions cell.Regions) *Consumer {
	return &Consumer{regions: regions, cursor: client.Start, ledgers: map[ledgerID][]uint64{}, others: map[client.Event]bool{}}
}

func hashOf(kind client.Kind, amount, balance int64, key, counterparty string, at time.Time) uint64 {
	text := make([]byte, 0, 128)
	for _, n := range [...]int64{amount, balance, at.UnixMicro(), int64(len(key))} {
		text = binary.AppendVarint(text, n)
	}
	return xxhash.Sum64(append(append(append(text, kind...), key...), counterparty...))
}

func (c *Consumer) fault(format string, args ...any) {
	const most = 5
	if len(c.faults) < most {
		c.faults = append(c.faults, fmt.Errorf(format, args...))
	}
}

func (c *Consumer) take(page client.EventPage[client.Event]) {
	for i, e := range page.Events {
		if c.Observe != nil {
			c.Observe(&page.Events[i])
		}
		id := ledgerID{e.Account, e.Pocket}
		ledger, again := c.ledgers[id], c.rereading.Has(c.regions.CellOf(e.Account))
		switch next := uint64(len(ledger)) + 1; {
		case e.Version == 0 && c.others[e] && !again:
			c.fault("the event %+v came twice", e)
		case e.Version == 0:
			c.others[e] = true
		case e.Version > next || e.Version < next && !again:
			c.fault("version %d of %s came after %d", e.Version, id, next-1)
		default:
			c.ledgers[id] = append(ledger[:e.Version-1], hashOf(e.Kind, e.Amount, e.Balance, e.Key, e.Counterparty, e.Time))
		}
	}
	c.cursor, c.Events = page.Cursor, c.Events+len(page.Events)
}

// goesBack reports whether an error is a withdrawal, and takes that.
func (c *Consumer) goesBack(err error) bool {
	w, withdrawn := client.WithdrawalOf(err)
	if withdrawn {
		c.cursor, c.Withdrawals = w.Cursor, c.Withdrawals+1
		for _, id := range w.Cells {
			c.rereading.Put(cell.ID(id), true)
		}
	}
	return withdrawn
}

// Follow reads until ctx ends, or until a refusal that will not pass, which it returns.
func (c *Consumer) Follow(ctx context.Context, via *client.Client) error {
	for {
		err := via.Consume(ctx, client.EventQuery{After: c.cursor, Limit: pageEvents}, func(page client.EventPage[client.Event]) error {
			c.take(page)
			return nil
		})
		if !c.goesBack(err) {
			return err
		}
	}
}

var errNearEnd = errors.New("a page was short")

// CatchUp reads all that has been committed.
func (c *Consumer) CatchUp(ctx context.Context, via *client.Client) error {
	err := via.Consume(ctx, client.EventQuery{After: c.cursor, Limit: pageEvents}, func(page client.EventPage[client.Event]) error {
		c.take(page)
		if len(page.Events) < pageEvents/100 {
			return errNearEnd
		}
		return nil
	})
	if !errors.Is(err, errNearEnd) && !c.goesBack(err) {
		return err
	}
	for {
		page, err := via.Events(ctx, client.EventQuery{After: c.cursor, Limit: pageEvents})
		if c.goesBack(err) {
			continue
		} else if err != nil {
			return err
		}
		c.take(page)
		if len(page.Events)+len(page.Behind) == 0 {
			return nil
		}
	}
}

// Compare reads the ledgers of the accounts that it has heard of and of some more, catches up, and says what differs. Writes may go on meanwhile.
func (c *Consumer) Compare(ctx context.Context, via *client.Client, more []string) error {
	before := map[ledgerID]int{}
	for _, account := range more {
		before[ledgerID{account: account}] = 0
	}
	for id, ledger := range c.ledgers {
		before[id] = len(ledger)
	}
	ledgers, err := readLedgers(ctx, via, before)
	if err == nil {
		err = c.CatchUp(ctx, via)
	}
	if err != nil {
		return err
	}
	for id, ledger := range ledgers {
		switch got := c.ledgers[id]; {
		case len(got) < len(ledger):
			c.fault("%s has %d entries, and only %d came", id, len(ledger), len(got))
		case before[id] > len(ledger) && !c.rereading.Has(c.regions.CellOf(id.account)):
			c.fault("%d entries of %s came, and it has only %d", before[id], id, len(ledger))
		case !slices.Equal(got[:len(ledger)], ledger):
			c.fault("the entries of %s that came differ from its ledger", id)
		}
	}
	return errors.Join(c.faults...)
}

func readLedgers(ctx context.Context, via *client.Client, accounts map[ledgerID]int) (map[ledgerID][]uint64, error) {
	var mu sync.Mutex
	ledgers := map[ledgerID][]uint64{}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(readers)
	for id := range accounts {
		all.Go(func() error {
			var ledger []uint64
			for e, err := range id.reader(via).History(ctx, id.account) {
				if errors.Is(err, client.ErrAccountNotFound) {
					break
				} else if err != nil {
					return fmt.Errorf("read the ledger of %s: %w", id, err)
				}
				ledger = append(ledger, hashOf(e.Kind, e.Amount, e.Balance, e.Key, e.Counterparty, e.Time))
			}
			slices.Reverse(ledger)
			mu.Lock()
			defer mu.Unlock()
			ledgers[id] = ledger
			return nil
		})
	}
	return ledgers, all.Wait()
}
