package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/internal/wallet"
)

// Verdict sums up a Result.
type Verdict string

// The verdicts.
const (
	// Sound means that every copy was compared, and every transfer accounted for.
	Sound Verdict = "sound"
	// Partial means that nothing wrong was found, but that not all was checked.
	Partial Verdict = "partial"
	// Faulty means that copies differ or cannot be read, or the money does not add up.
	Faulty Verdict = "faulty"
)

// Result is what a run found.
type Result struct {
	Verdict Verdict `json:"verdict"`
	// At is the instant that the result describes.
	At time.Time `json:"at"`
	// Copies counts those that were read, and Keys and Bytes what they held.
	Copies int   `json:"copies"`
	Keys   int64 `json:"keys"`
	Bytes  int64 `json:"bytes"`
	// Agreed counts the cells of which two or more copies were read, all equal.
	Agreed int `json:"agreed"`
	// Differing has the cells whose copies are not equal, or not all readable.
	Differing []Cell `json:"differing"`
	// Skipped has the copies that could not be compared.
	Skipped []Copy `json:"skipped"`
	// Counted is the number of cells whose money is in Books. Only if Exact is
	// that all of them, with every transfer matched and none merely bounded.
	Counted int          `json:"counted"`
	Exact   bool         `json:"exact"`
	Books   wallet.Books `json:"books"`
}

// Cell is a cell's copies at one entry.
type Cell struct {
	Cell   cell.ID   `json:"cell"`
	Mark   cell.Mark `json:"mark"`
	Copies []Copy    `json:"copies"`
}

// Copy is one store's finding on a cell.
type Copy struct {
	Cell  cell.ID `json:"cell"`
	Store string  `json:"store"`
	// Counted says that the cell's money was added up in this copy.
	Counted bool `json:"counted"`
	audit.Finding
}

func (r *run) judge(at time.Time, targets [cell.Count]cell.Mark) *Result {
	result := &Result{At: at, Differing: []Cell{}, Skipped: []Copy{}}
	var copies [cell.Count][]Copy
	var totals []wallet.Totals
	for _, p := range r.parties {
		for i, id := range p.order.Cells {
			c := Copy{Cell: cell.ID(id), Store: p.store, Finding: audit.Finding{Skipped: fmt.Sprint(p.err)}}
			if i < len(p.findings) {
				c.Finding = p.findings[i]
			}
			if c.Totals != nil {
				c.Totals.At = targets[id]
				totals, c.Totals, c.Counted = append(totals, *c.Totals), nil, true
			}
			if c.Skipped != "" {
				result.Skipped = append(result.Skipped, c)
			} else {
				copies[id] = append(copies[id], c)
			}
		}
	}
	for id := range copies {
		result.compare(Cell{cell.ID(id), targets[id], copies[id]})
	}
	result.count(totals)
	switch {
	case len(result.Differing) > 0 || len(result.Books.Problems) > 0:
		result.Verdict = Faulty
	case len(result.Skipped) > 0 || result.Agreed < cell.Count || !result.Exact:
		result.Verdict = Partial
	default:
		result.Verdict = Sound
	}
	return result
}

func (r *Result) compare(c Cell) {
	for _, held := range c.Copies {
		r.Copies, r.Keys, r.Bytes = r.Copies+1, r.Keys+held.Keys, r.Bytes+held.Bytes
	}
	if slices.ContainsFunc(c.Copies, func(held Copy) bool { return held.Unreadable != "" || held.Digest != c.Copies[0].Digest }) {
		r.Differing = append(r.Differing, c)
	} else if len(c.Copies) > 1 {
		r.Agreed++
	}
}

func (r *Result) count(totals []wallet.Totals) {
	b := wallet.Reconcile(totals)
	r.Counted, r.Exact = len(totals), len(totals) == cell.Count && b.Skewed == 0
	if held, owed := b.Balances.Add(b.InFlight), b.In.Sub(b.Out); r.Exact && held != owed {
		b.Problems = append(b.Problems, fmt.Sprintf("accounts and transfers hold %v, but what was paid in and not out is %v", held, owed))
	}
	if b.Problems == nil {
		b.Problems = wallet.Problems{}
	}
	r.Books = b
}
