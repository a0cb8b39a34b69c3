package verify

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

// Verdict sums up a Result.
type Verdict string

// The verdicts.
const (
	// Sound means that every copy was compared, and read but for Result.Unread, and that the application's audit is exact.
	Sound Verdict = "sound"
	// Partial means that nothing wrong was found, but that not all was checked.
	Partial Verdict = "partial"
	// Forced means that nothing wrong was found, but that a force may have lost
	// writes, and no operator has signed it off.
	Forced Verdict = "forced"
	// Stalled means that the data has no fault, but that a cell takes none of another's messages.
	Stalled Verdict = "stalled"
	// Faulty means that copies differ or cannot be read, a member's file or cold history is damaged, or the application's audit finds a problem.
	Faulty Verdict = "faulty"
)

// coldSkipped is the same for every cell, so that they are listed together.
const coldSkipped = "a place of history did not answer, so cold rows went unchecked"

// Result is what a run found.
type Result struct {
	Verdict Verdict `json:"verdict"`
	// At is the instant that the result describes.
	At time.Time `json:"at"`
	// Only is the one cell that was checked, if it was not all. The money is then never Exact.
	Only *cell.ID `json:"only_cell,omitempty"`
	// Copies counts those that were read, and Keys and Bytes what was read of them.
	Copies int   `json:"copies"`
	Keys   int64 `json:"keys"`
	Bytes  int64 `json:"bytes"`
	// ColdBytes is what was read of cold history, which counts once for a cell.
	ColdBytes int64 `json:"cold_bytes"`
	// Unread is the size on disk of the history that only earlier runs have read. Damage since then would not show.
	Unread int64 `json:"unread_bytes"`
	// Agreed counts the cells of which two or more copies were read, all equal.
	Agreed int `json:"agreed"`
	// Differing has the cells whose copies are not equal, or not all readable.
	Differing []Cell `json:"differing"`
	// ColdDamage has the copies that found their cell's cold history missing or altered in every place.
	ColdDamage []Copy `json:"cold_damage,omitempty"`
	// Skipped has the copies that could not be compared, or could not reach their cold history.
	Skipped []Copy `json:"skipped"`
	// Moving has the copies that a move was filling or dropping, and that were not
	// compared either, because that move did not end in time.
	Moving []Copy `json:"moving"`
	// Members has the controller's members, if their folders were to be read.
	Members []Member `json:"members,omitempty"`
	// Forces has those that may have lost writes, until they are signed off.
	Forces []Unsigned `json:"unsigned_forces"`
	// Stalls has the messages that were held up at the end.
	Stalls []admin.Stall `json:"stalls"`
	// Unvouched has the cells whose copies may lack acknowledged writes, as no
	// verified home was taking them.
	Unvouched []int `json:"unvouched"`
	// Counted is the number of cells that are in Books. Only if Exact are those exact,
	// with nothing above that casts doubt on them.
	Counted int   `json:"counted"`
	Exact   bool  `json:"exact"`
	Books   Books `json:"books"`

	// agreed has the cells that are in Agreed.
	agreed [cell.Count]bool
	// summaries is what Books was made from.
	summaries []cellgate.Summary
}

// Books is what the application's audit found.
type Books struct{ cellgate.Books }

// MarshalJSON gives the figures.
func (b Books) MarshalJSON() ([]byte, error) { return json.Marshal(b.Figures) }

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
	// Counted says that the application's audit read this copy.
	Counted bool `json:"counted"`
	audit.Finding
}

func (r *run) judge(at time.Time, targets [cell.Count]cell.Mark) *Result {
	result := &Result{At: at, Differing: []Cell{}, Skipped: []Copy{}, Moving: []Copy{}, Unvouched: []int{}, Forces: unsigned(r.latestCells())}
	result.Only = r.Only
	result.Forces = slices.DeleteFunc(result.Forces, func(f Unsigned) bool { return r.skips(f.Cell) })
	result.Stalls = slices.DeleteFunc(r.last.Stalls(), func(s admin.Stall) bool { return r.skips(s.From) && r.skips(s.To) })
	var copies [cell.Count][]Copy
	var summaries []cellgate.Summary
	for _, p := range r.parties {
		for i, id := range p.order.Cells {
			c := Copy{Cell: cell.ID(id), Store: p.store, Finding: audit.Finding{Skipped: fmt.Sprint(p.err)}}
			if i < len(p.findings) {
				c.Finding = p.findings[i]
			}
			if c.Summary != nil {
				summaries = append(summaries, cellgate.Summary{Cell: c.Cell, At: targets[id].Plus(c.Origin), JSON: c.Summary})
				c.Summary, c.Counted = nil, true
			}
			if c.ColdDamaged != "" {
				result.ColdDamage = append(result.ColdDamage, c)
			} else if c.ColdUnavailable != "" {
				result.Skipped = append(result.Skipped, Copy{Cell: c.Cell, Store: c.Store, Finding: audit.Finding{Skipped: coldSkipped, ColdUnavailable: c.ColdUnavailable}})
			}
			switch {
			case c.Skipped == "":
				copies[id] = append(copies[id], c)
			case p.err == nil && r.moved(id):
				result.Moving = append(result.Moving, c)
			default:
				result.Skipped = append(result.Skipped, c)
			}
		}
	}
	for id := range copies {
		if r.skips(cell.ID(id)) {
			continue
		}
		result.compare(Cell{cell.ID(id), targets[id], copies[id]})
		if c := r.first.Cells[id]; c.FillingSpare {
			result.Moving = append(result.Moving, Copy{Cell: c.Cell, Store: c.SpareStore, Finding: audit.Finding{Skipped: "the copy is being filled"}})
		}
		if !r.vouched(id) {
			result.Unvouched = append(result.Unvouched, id)
		}
	}
	result.count(r.rules, summaries)
	result.Verdict = result.verdict()
	return result
}

func (r *Result) verdict() Verdict {
	switch {
	case len(r.Differing)+len(r.ColdDamage) > 0 || len(r.Books.Problems) > 0 || slices.ContainsFunc(r.Members, Member.damaged):
		return Faulty
	case len(r.Forces) > 0:
		return Forced
	case len(r.Stalls) > 0:
		return Stalled
	case len(r.Skipped) > 0 || len(r.Moving) > 0 || !r.complete() || slices.ContainsFunc(r.Members, Member.skipped):
		return Partial
	}
	return Sound
}

// complete reports whether all that was asked for could be checked.
func (r *Result) complete() bool {
	if r.Only != nil {
		return r.Agreed == 1 && r.Counted == 1 && len(r.Unvouched) == 0
	}
	return r.Agreed == cell.Count && r.Books.Exact && len(r.Unvouched) == 0
}

// latestCells returns the cells as they stood at the end, unless members that restarted in the run knew less by then.
func (r *run) latestCells() []admin.Cell {
	cells := slices.Clone(r.last.Cells)
	for id, first := range r.first.Cells {
		if cells[id].Epoch < first.Epoch {
			cells[id] = first
		}
	}
	return cells
}

// moved reports whether a cell was in a move during the run, with no sign of a fault.
func (r *run) moved(id int) bool {
	first, marked, last := r.first.Cells[id], r.marked.Cells[id], r.last.Cells[id]
	return (first.Moving || first.Epoch != last.Epoch) && !first.Closed && !marked.Closed && !last.Closed
}

// vouched reports whether a cell's target covers its acknowledged writes. Only the
// mark of a verified home that is taking writes shows that.
func (r *run) vouched(id int) bool {
	first, marked := r.first.Cells[id], r.marked.Cells[id]
	return !first.Closed && !marked.Closed && marked.Wait != failover.WaitRecordsLost && marked.Wait != failover.WaitMemberBehind &&
		slices.ContainsFunc(first.Copies, func(c admin.Copy) bool { return c.Store == first.HomeStore && c.Verified }) &&
		slices.ContainsFunc(r.parties, func(p *party) bool { return p.store == first.HomeStore && p.marks != nil })
}

// spoiltByMove reports whether nothing but a move has kept copies from being read. A force or a stall changes only the verdict.
func (r *Result) spoiltByMove() bool {
	return r.Verdict != Faulty && len(r.Skipped) == 0 && len(r.Unvouched) == 0 && len(r.Moving) > 0
}

func (r *Result) compare(c Cell) {
	for _, held := range c.Copies {
		r.Copies, r.Keys, r.Bytes = r.Copies+1, r.Keys+held.Keys, r.Bytes+held.Bytes
		r.Unread, r.ColdBytes = r.Unread+held.Unread, r.ColdBytes+held.ColdBytes
	}
	differs := func(held Copy) bool {
		return held.Unreadable != "" || slices.ContainsFunc(c.Copies, func(other Copy) bool { return !held.Agrees(other.Finding) })
	}
	if slices.ContainsFunc(c.Copies, differs) {
		r.Differing = append(r.Differing, c)
	} else if len(c.Copies) > 1 {
		r.Agreed, r.agreed[c.Cell] = r.Agreed+1, true
	}
}

func (r *Result) count(rules *cellgate.Audit, summaries []cellgate.Summary) {
	b := cellgate.Books{Exact: true}
	if rules != nil {
		b = rules.Reconcile(summaries)
		b.Exact = b.Exact && len(summaries) == cell.Count
	}
	r.Counted, r.Books, r.summaries = len(summaries), Books{b}, summaries
	r.Exact = b.Exact && len(b.Problems)+len(r.Differing)+len(r.Forces)+len(r.Unvouched) == 0
}
