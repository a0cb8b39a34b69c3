// Package check judges a run against Cellgate's promises, from the clients'
// record and the final ledgers. It shares no code with the servers beyond the
// hash from account to cell, and sees them only through the public API.
//
// Linearizability needs no search here: each answer carries its account's
// version, so the ledger gives the order and the checker only has to verify it.
// Every cell is judged alone. What spans cells, transfers and the sum of money,
// is reduced to sums that can be added in any order.
package check

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	// Memory holds the attempts of at most maxCellsAtOnce cells.
	minCellsAtOnce, maxCellsAtOnce = 4, 16
	// A cell has up to readersPerCell reads under way, and all parts together up to
	// maxReaders, so that a check on many machines does not overload the stores.
	readersPerCell, maxReaders = 256, 16384
)

// Ledgers gives the accounts' final ledgers.
type Ledgers interface {
	// Settle returns when every cell serves and transfers have had time to arrive.
	Settle(ctx context.Context) error
	// Page returns up to limit entries, newest first, that are below a version,
	// or below any if before is zero. It is called concurrently.
	Page(ctx context.Context, run history.Run, account history.Account, limit int, before uint64) ([]history.Entry, error)
	// Ask answers reads of a market, as commerce.Ask does. It is called concurrently.
	Ask(ctx context.Context, reads []commerce.Request) ([]commerce.Answer, error)
	// Close releases connections. The Ledgers may still be used afterwards.
	Close()
}

// Options says what to check.
type Options struct {
	// Dir is the record's folder.
	Dir     string
	Ledgers Ledgers
	Scenario
	// Parts, if set, limits the check to the cells whose number leaves the
	// remainder Part when divided by it.
	Part, Parts int
	// Progress, if set, is called after each cell, from one goroutine at a time.
	Progress func(done, total int)
	// Reading, if set, is kept up to date during the check.
	Reading *Reading

	// settled is when every cell was found to serve.
	settled time.Time
}

// Reading counts the ledgers of the cells begun so far, and those that are done.
type Reading struct{ Done, Known atomic.Int64 }

func cellsAtOnce() int { return min(max(runtime.GOMAXPROCS(0), minCellsAtOnce), maxCellsAtOnce) }

// Run checks a whole record. An error means that there is no verdict.
func Run(ctx context.Context, opts Options) (*Report, error) {
	summary, err := Summarize(ctx, opts)
	if err != nil {
		return nil, err
	}
	return Merge(summary)
}

// Summarize checks some of the cells, for Merge to join with the rest.
func Summarize(ctx context.Context, opts Options) (*Summary, error) {
	parts := cmp.Or(opts.Parts, 1)
	if parts > cell.Count || opts.Part < 0 || opts.Part >= parts {
		return nil, fmt.Errorf("part %d/%d: the index must be below the count, which is at most %d", opts.Part, parts, cell.Count)
	}
	// A wrong folder is reported before any wait for the cluster.
	first, err := history.ReadCell(opts.Dir, cell.ID(opts.Part))
	if err != nil {
		return nil, err
	}
	defer opts.Ledgers.Close()
	if err := opts.Ledgers.Settle(ctx); err != nil {
		return nil, fmt.Errorf("wait for the cluster to settle: %w", err)
	}
	opts.settled = time.Now()
	var mu sync.Mutex
	total := newSummary(first.Run, opts.Scenario)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cellsAtOnce())
	opts.Parts, opts.Reading = parts, cmp.Or(opts.Reading, new(Reading))
	for id := opts.Part; id < cell.Count; id += parts {
		group.Go(func() error {
			summary, err := checkCell(ctx, opts, cell.ID(id))
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if opts.Progress != nil {
				opts.Progress(len(total.Cells)+1, (cell.Count-opts.Part+parts-1)/parts)
			}
			return total.add(summary)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return total, nil
}

// cellCheck is the work on one cell.
type cellCheck struct {
	*history.Cell
	skew time.Duration

	mu      sync.Mutex
	summary *Summary // Guarded by mu while accounts are being checked.
}

func checkCell(ctx context.Context, opts Options, id cell.ID) (*Summary, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	record, err := history.ReadCell(opts.Dir, id)
	if err != nil {
		return nil, err
	}
	c, attempts, requests := measureCell(record, opts.Scenario)
	if record.Machines > 1 {
		c.skew = cmp.Or(opts.Skew, DefaultSkew)
	}
	c.checkFencing(requests)
	if err := c.checkMarkets(ctx, opts); err != nil {
		return nil, err
	}
	return c.summary, c.checkAccounts(ctx, opts, attempts)
}

// measureCell takes a cell's figures. It also returns the attempts in the order
// sent, with the notices and without.
func measureCell(record *history.Cell, scenario Scenario) (c *cellCheck, attempts, requests []*history.Attempt) {
	c = &cellCheck{Cell: record, summary: newSummary(record.Run, scenario)}
	attempts = make([]*history.Attempt, len(record.Attempts))
	for i := range attempts {
		attempts[i] = &record.Attempts[i]
	}
	slices.SortFunc(attempts, func(a, b *history.Attempt) int { return cmp.Compare(a.Sent, b.Sent) })
	requests = slices.DeleteFunc(slices.Clone(attempts), func(a *history.Attempt) bool { return a.Op == history.Notice })
	c.measure(requests)
	c.summary.Cells = []CellSummary{c.outages(requests)}
	return c, attempts, requests
}

func (c *cellCheck) checkAccounts(ctx context.Context, opts Options, bySent []*history.Attempt) error {
	accounts := byAccount(bySent)
	group, ctx := errgroup.WithContext(ctx)
	opts.Reading.Known.Add(int64(len(accounts)))
	var taken atomic.Int64
	for range min(readersPerCell, maxReaders/min(opts.Parts*cellsAtOnce(), cell.Count), len(accounts)) {
		group.Go(func() error {
			for n := taken.Add(1); n <= int64(len(accounts)); n = taken.Add(1) {
				a := newAccount(c, accounts[n-1][0].Account, accounts[n-1])
				if err := a.readLedger(ctx, opts.Ledgers); err != nil {
					return fmt.Errorf("read the ledger of %s: %w", a.id, err)
				}
				a.check()
				opts.Reading.Done.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}

// byAccount groups the attempts, and keeps each account's in the order sent. The accounts
// are in order too, so that a store finds neighbours' ledgers in the blocks that it has just read.
func byAccount(bySent []*history.Attempt) (accounts [][]*history.Attempt) {
	type place struct {
		account history.Account
		sent    int
	}
	places := make([]place, len(bySent))
	for i, a := range bySent {
		places[i] = place{a.Account, i}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.account, b.account), a.sent-b.sent) })
	sorted, first := make([]*history.Attempt, len(places)), 0
	for i, p := range places {
		sorted[i] = bySent[p.sent]
		if i+1 < len(places) && places[i+1].account == p.account {
			continue
		}
		if p.account != 0 { // Those are the markets'.
			accounts = append(accounts, sorted[first:i+1])
		}
		first = i + 1
	}
	return accounts
}

func (c *cellCheck) violate(promise Promise, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.summary.violate(promise, fmt.Sprintf("cell %d: ", c.ID)+fmt.Sprintf(format, args...))
}

var opNames = [...]string{"balance read", "history read", "deposit", "withdrawal", "transfer", "notice", "key lookup", "cancel"}

// describe gives enough of an attempt to find it in the servers' logs.
func (c *cellCheck) describe(a *history.Attempt) string {
	s := opNames[a.Op] + " of " + a.Account.ID(c.Regions)
	if a.Op.Writes() || a.Op.OfKey() {
		s += fmt.Sprintf(" (key %s, amount %d, try %d)", c.key(a.Key), a.Amount, a.Try+1)
	}
	s += fmt.Sprintf(" through site %s from %.6f to %.6f s, answered %d %s",
		c.Sites[a.From], a.Sent.Seconds(), a.Received.Seconds(), a.Status, a.Code)
	if a.Code.Served() {
		s += fmt.Sprintf(" by site %s in epoch %d", c.Sites[a.Site], a.Epoch)
	}
	if a.Code == history.OK {
		s += fmt.Sprintf(" with version %d and balance %d", a.Version, a.Balance)
	}
	return "[" + s + "]"
}

func (c *cellCheck) key(k history.Key) []byte { return c.Run.AppendKey(nil, k) }
