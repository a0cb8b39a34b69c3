package check

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

const maxPageEntries, maxPagesAtOnce = 1000, 16

// account is the work on one account.
type account struct {
	*cellCheck
	id history.Account
	// attempts are in the order sent, and lowerBound has the highest version that was
	// known before each.
	attempts, lowerBound []*history.Attempt
	// notices are the transfers that clients sent to this account.
	notices map[history.Key]*history.Attempt
	// answered has those that say when their payers were answered.
	answered []*history.Attempt
	// ledger runs from before the run's first entry to the newest.
	ledger []history.Entry
	books  Books
}

func newAccount(c *cellCheck, id history.Account, bySent []*history.Attempt) *account {
	a := &account{cellCheck: c, id: id}
	a.attempts = slices.DeleteFunc(bySent, func(at *history.Attempt) bool {
		if at.Op == history.Notice {
			if a.notices == nil {
				a.notices = map[history.Key]*history.Attempt{}
			}
			a.notices[at.Key] = at
			if at.Sent != 0 {
				a.answered = append(a.answered, at)
			}
		}
		return at.Op == history.Notice
	})
	a.lowerBound = c.lowerBounds(a.attempts, seenVersion)
	return a
}

func seenVersion(a *history.Attempt) uint64 {
	if a.Code != history.OK {
		return 0
	}
	return a.Version
}

// extent returns the oldest version that an answer showed, and a guess at how
// many entries reach from just beneath it to the newest.
func (a *account) extent() (oldest uint64, guess int) {
	oldest, guess = math.MaxUint64, len(a.notices)+1
	var newest uint64
	for _, at := range a.attempts {
		if at.Op.Writes() {
			guess++
		}
		if at.Code != history.OK {
			continue
		}
		oldest, newest = min(oldest, at.Version), max(newest, at.Version)
		if at.Op == history.ReadPage {
			oldest = min(oldest, max(at.Version, history.PageSize)-history.PageSize+1)
		}
	}
	if newest >= oldest {
		guess += int(min(newest-oldest, maxPageEntries))
	}
	return oldest, guess
}

// readLedger reads back to the first entry that is from before the run and no
// newer than any that was seen. Keys, not times, tell where the run began, since
// the servers' wall clocks may have jumped.
func (a *account) readLedger(ctx context.Context, ledgers Ledgers) error {
	oldest, limit := a.extent()
	var ahead map[uint64][]history.Entry
	for before := uint64(0); ; limit *= 8 {
		limit = min(limit, maxPageEntries)
		if _, read := ahead[before]; !read {
			var err error
			ahead, err = a.readPages(ctx, ledgers, limit, before)
			if err != nil {
				return err
			}
		}
		page := ahead[before]
		if len(page) == 0 || before != 0 && page[len(page)-1].Version >= before {
			if before != 0 {
				a.violate(LedgerAddsUp, "%s has no entries below version %d", a.id, before)
			}
			break
		}
		a.ledger = append(a.ledger, page...)
		last := page[len(page)-1]
		before = last.Version
		if before <= 1 || before <= oldest && last.Key == 0 {
			break
		}
	}
	slices.Reverse(a.ledger)
	return nil
}

// readPages returns the page below a version, under that version. For a ledger that has proved long it adds those that
// should follow, since a merchant's millions of entries would take too long at one page for each round trip.
func (a *account) readPages(ctx context.Context, ledgers Ledgers, limit int, before uint64) (map[uint64][]history.Entry, error) {
	count := min(len(a.ledger)/(4*maxPageEntries), maxPagesAtOnce, int(before/maxPageEntries))
	if count <= 1 {
		page, err := ledgers.Page(ctx, a.Run, a.id, limit, before)
		return map[uint64][]history.Entry{before: page}, err
	}
	var mu sync.Mutex
	pages := map[uint64][]history.Entry{}
	group, ctx := errgroup.WithContext(ctx)
	for i := range count {
		below := before - uint64(i*limit)
		group.Go(func() error {
			page, err := ledgers.Page(ctx, a.Run, a.id, limit, below)
			mu.Lock()
			defer mu.Unlock()
			pages[below] = page
			return err
		})
	}
	return pages, group.Wait()
}

// entry returns the ledger's entry at a version. Version zero is the empty ledger.
func (a *account) entry(version uint64) (history.Entry, bool) {
	if version == 0 {
		return history.Entry{}, true
	}
	if len(a.ledger) > 0 {
		if i := version - a.ledger[0].Version; i < uint64(len(a.ledger)) && a.ledger[i].Version == version {
			return a.ledger[i], true
		}
	}
	return history.Entry{}, false
}

func (a *account) check() {
	a.checkChain()
	for i, at := range a.attempts {
		if at.Code == history.AccountNotFound {
			a.violate(ReadsTrue, "%s, but the account existed before the run", a.describe(at))
		} else if at.Code == history.OK && at.Op.Reads() {
			a.checkRead(at, a.lowerBound[i])
		}
	}
	writes := a.gatherWrites()
	a.checkKeyAnswers(writes)
	a.checkEntries(writes)
	for _, w := range writes {
		a.checkOutcome(w)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.books.Accounts, a.books.Entries = 1, int64(len(a.ledger))
	a.summary.Books.add(a.books)
	a.measureCredits()
}

func (a *account) checkChain() {
	for i, e := range a.ledger {
		var previous history.Entry
		if i > 0 {
			previous = a.ledger[i-1]
		}
		follows := e.Version == previous.Version+1 && e.Balance == previous.Balance+e.Amount
		outgoing := e.Kind == history.KindWithdrawal || e.Kind == history.KindTransferOut
		if !follows && (i > 0 || e.Version <= 1) || e.Balance < 0 || e.Kind == 0 || e.Amount == 0 || outgoing != (e.Amount < 0) {
			a.violate(LedgerAddsUp, "%s has %s after balance %d at version %d", a.id, a.show(e), previous.Balance, previous.Version)
		}
	}
}

func (a *account) checkRead(read, lowerBound *history.Attempt) {
	if lowerBound != nil && read.Version < lowerBound.Version {
		promise := ReadsGoForward
		if lowerBound.Op.Writes() {
			promise = ReadsSeeWrites
		}
		a.violate(promise, "%s is older than %s", a.describe(read), a.describe(lowerBound))
	}
	e, found := a.entry(read.Version)
	switch {
	case !found:
		a.violate(ReadsTrue, "%s, but the ledger has no such version", a.describe(read))
	case e.Balance != read.Balance:
		a.violate(ReadsTrue, "%s, but the ledger has %s", a.describe(read), a.show(e))
	case read.Op == history.ReadPage && read.Digest != a.pageDigest(read.Version):
		a.violate(ReadsTrue, "%s listed other entries than the ledger has", a.describe(read))
	}
}

func (a *account) pageDigest(newest uint64) (digest uint64) {
	for back := range min(newest, history.PageSize) {
		e, _ := a.entry(newest - back)
		digest = history.Fold(digest, e)
	}
	return digest
}
