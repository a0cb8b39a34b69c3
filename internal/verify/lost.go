package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

// Force is a forced promotion, with what the stores have set aside because of it.
type Force struct {
	Cell cell.ID `json:"cell"`
	cell.Force
	SignedOff bool `json:"signed_off"`
	// Stores names those that held entries which it lost.
	Stores []string `json:"stores"`
	// Unlisted counts the log entries that are known to be lost, and that none of them could list.
	Unlisted uint64 `json:"unlisted"`
	// Rowless counts the lost entries that changed something, though no row of the list.
	Rowless uint64 `json:"rowless"`
	// Searched counts the trimmed entries whose rows were found in a state. Any that changed no row leave no trace there.
	Searched uint64 `json:"searched"`
	// PairUnheard says that the force gave up the old pair's logs, and that neither has come back. They may have had more.
	PairUnheard bool `json:"pair_unheard"`
	// PairUnverified says that not all have, and those that have had restarted. Their disks may have been old ones.
	PairUnverified bool `json:"pair_unverified"`
	// Unsearched says why a store's state could not be searched for the writes of its trimmed entries.
	Unsearched map[string]string `json:"unsearched,omitempty"`
	// Writes are in the order of a log, and may include some that were never acknowledged.
	Writes []audit.LostWrite `json:"writes"`
	// Undecided names the stores with entries of which nothing shows whether they were kept. Unsure has the last of their writes.
	Undecided []string          `json:"undecided,omitempty"`
	Unsure    []audit.LostWrite `json:"unsure,omitempty"`

	// lineage is what the cell has from before the force.
	lineage cell.Lineage
	// later has the same for each force since, the latest first.
	later []cell.Lineage
	// pair is the marker's epoch of the latest pair that any store knew of before the force.
	pair cell.Epoch
	// lost has the positions of the entries that the stores held and the cell lacks, and listed those that they could read.
	lost, listed, rowless []audit.Run
	// committed has those that the old pair is known to have committed after the last that was kept. shown has the
	// listed ones that can be those very entries, and not another log's in the same positions.
	committed audit.Run
	shown     []audit.Run
	// trimmed names the stores that could not list all of their own.
	trimmed []string
}

// Complete reports whether nothing shows that the force may have lost more than its Writes.
func (f Force) Complete() bool {
	return f.KeptKnown() && f.Unlisted+f.Rowless+f.Searched == 0 && f.Undecided == nil && !f.PairUnheard && !f.PairUnverified
}

// Losses is what forces have lost, as far as the stores that answered know.
type Losses struct {
	Forces []Force `json:"forces"`
	// Unasked has the stores that did not answer, or could not yet, and why. They may hold more.
	Unasked map[string]string `json:"unasked"`
	// Doubt says why the controller may not know of every force. What the stores hold of those is not listed.
	Doubt string `json:"doubt,omitempty"`

	// held has what the stores have set aside of each cell.
	held map[cell.ID][]audit.Loss
}

// Complete reports whether nothing shows that more may have been lost than is listed.
func (l *Losses) Complete() bool {
	return l.Doubt == "" && len(l.Unasked) == 0 && !slices.ContainsFunc(l.Forces, func(f Force) bool { return !f.Complete() })
}

// ListLost gathers the lost writes from every store.
func ListLost(ctx context.Context, cluster Cluster) (*Losses, error) {
	status, err := cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	held, errs := make([][]audit.Loss, len(status.Stores)), make([]error, len(status.Stores))
	var wg sync.WaitGroup
	for i, store := range status.Stores {
		wg.Go(func() { held[i], errs[i] = askLosses(ctx, cluster, status, store) })
	}
	wg.Wait()
	return gather(status, held, errs), ctx.Err()
}

// gather merges what each store of a status holds, or its failure to answer.
func gather(status *admin.Status, held [][]audit.Loss, errs []error) *Losses {
	l := &Losses{Forces: []Force{}, Unasked: map[string]string{}, Doubt: status.Doubt(), held: map[cell.ID][]audit.Loss{}}
	for _, loss := range slices.Concat(held...) {
		l.held[loss.Cell] = append(l.held[loss.Cell], loss)
	}
	for _, f := range unsigned(status.Cells) {
		l.force(status, f.Cell, f.Force)
		for _, g := range status.Cells[f.Cell].GivenUp {
			if !g.SignedOff {
				l.force(status, f.Cell, l.withKept(f.Cell, g.Force))
			}
		}
	}
	awaited := len(l.Forces)
	for i, store := range status.Stores {
		if errs[i] != nil && (store.Alive || store.Mode != failover.ModeRetired) {
			l.Unasked[store.Name] = errs[i].Error()
		}
		for _, loss := range held[i] {
			if force, ok := lostTo(&status.Cells[loss.Cell], loss); ok && !loss.Empty() {
				l.force(status, loss.Cell, force).add(store.Name, loss)
			}
		}
	}
	// A store's doubt may have come to nothing.
	l.Forces = append(l.Forces[:awaited], slices.DeleteFunc(l.Forces[awaited:], func(f Force) bool { return len(f.Stores)+len(f.Undecided) == 0 })...)
	slices.SortFunc(l.Forces, func(a, b Force) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Epoch, b.Epoch)) })
	seen := map[string]bool{}
	for i := range l.Forces {
		f := &l.Forces[i]
		for _, c := range status.Cells[f.Cell].Copies {
			if c.Epoch < f.Epoch && slices.ContainsFunc(status.Stores, func(s admin.Store) bool { return s.Name == c.Store && s.Alive }) {
				l.Unasked[c.Store] = fmt.Sprintf("it has yet to learn of the force of cell %d", f.Cell)
			}
		}
		if f.PairUnheard {
			f.hearPair(&status.Cells[f.Cell], held)
		}
		f.Writes, f.Unsure = withoutRepeats(f.Cell, f.Writes, seen), withoutRepeats(f.Cell, f.Unsure, map[string]bool{})
		f.count()
	}
	return l
}

// hearPair lifts the doubt about the pair that the force gave up, as far as each store's losses allow.
// A store of an earlier pair takes itself for one of those, if it has been away since.
func (f *Force) hearPair(c *admin.Cell, held [][]audit.Loss) {
	concerns := func(loss audit.Loss) bool {
		force, _ := lostTo(c, loss)
		return loss.Cell == f.Cell && force == f.Force
	}
	heard, members, verified := 0, 2, false
	for _, losses := range held {
		i := slices.IndexFunc(losses, func(loss audit.Loss) bool {
			return concerns(loss) && !loss.Unpaired && cmp.Or(loss.Pair, f.pair) == f.pair
		})
		if i >= 0 {
			heard, verified = heard+1, verified || !losses[i].Restarted
			if losses[i].OfThree {
				members = 3
			}
		}
	}
	f.PairUnheard, f.PairUnverified = heard == 0, heard > 0 && heard < members && !verified
}

// lostTo returns the force by which to judge what a store has set aside. The next pair of a
// forced plan sets entries aside before it is promoted. If it never is, only a later force can lose them.
func lostTo(c *admin.Cell, loss audit.Loss) (cell.Force, bool) {
	// A force that was stopped pushes an old one out of the record, and leaves no trace there itself.
	forces, promoted := c.Forces, slices.ContainsFunc(c.GivenUp, func(g failover.GivenUp) bool { return g.Epoch == loss.Epoch })
	if loss.Missed || forces == nil || (len(forces) == 2 || promoted) && loss.Epoch < forces[0].Epoch {
		return loss.Force, true // The status does not go back so far.
	}
	i := slices.IndexFunc(forces, func(f cell.Force) bool { return f.Epoch >= loss.Epoch })
	if i < 0 {
		return cell.Force{}, false
	}
	return forces[i], true
}

// keptOf returns the last entry from before a force that the cell has: a later one may have gone back for more.
func keptOf(forces []cell.Force, force cell.Force) cell.Mark {
	for _, later := range forces {
		if later.Epoch > force.Epoch && force.GivesUp(later.Kept) {
			return later.Kept
		}
	}
	return force.Kept
}

// askLosses returns a store's losses, a long one in several parts.
func askLosses(ctx context.Context, cluster Cluster, s *admin.Status, store admin.Store) (parts []audit.Loss, err error) {
	if !store.Alive {
		return nil, fmt.Errorf("the store is %s", store.Health)
	}
	for page := new(audit.Page); ; {
		report, err := askOnce(ctx, cluster, s, store, audit.Order{Version: audit.Version, Lost: page})
		if err != nil || report.Loss == nil {
			return parts, err
		}
		parts, page = append(parts, *report.Loss), &report.Next
	}
}

// askOnce sends an order that is no part of a run.
func askOnce(ctx context.Context, cluster Cluster, s *admin.Status, store admin.Store, order audit.Order) (report audit.Report, err error) {
	err = cluster.AskStore(ctx, memberFor(cluster, s, store), store.Name, order, &report)
	if err == nil && report.Refusal != "" {
		err = fmt.Errorf("refused: %s", report.Refusal)
	}
	return report, err
}

// withKept completes a force that has left its cell's record, if a store has noted what it kept.
func (l *Losses) withKept(id cell.ID, force cell.Force) cell.Force {
	for _, loss := range l.held[id] {
		if loss.Epoch == force.Epoch {
			force.Kept = cmp.Or(force.Kept, loss.Kept)
		}
	}
	return force
}

// force finds or adds a force. A sign-off covers all of a cell's forces so far.
func (l *Losses) force(s *admin.Status, id cell.ID, force cell.Force) *Force {
	i := slices.IndexFunc(l.Forces, func(f Force) bool { return f.Cell == id && f.Force == force })
	if i < 0 {
		i = len(l.Forces)
		c := s.Cells[id]
		f := Force{Cell: id, Force: force, SignedOff: c.Force == nil, Stores: []string{}, Writes: []audit.LostWrite{}}
		kept := keptOf(c.Forces, force)
		var logs []cell.Span
		for _, loss := range l.held[id] {
			logs = append(logs, loss.Log)
			if to, _ := lostTo(&c, loss); to == force {
				f.pair = max(f.pair, loss.Pair)
			}
		}
		f.lineage = cell.LineageOf(kept, logs...)
		for _, later := range slices.Backward(c.Forces) {
			if later.Epoch > force.Epoch {
				f.later = append(f.later, cell.LineageOf(later.Kept, logs...))
			}
		}
		for _, g := range c.GivenUp {
			if g.Epoch == force.Epoch {
				f.committed, f.PairUnheard, f.SignedOff = audit.Run{After: kept.Position, Last: g.Reached}, true, g.SignedOff
			}
		}
		l.Forces = append(l.Forces, f)
	}
	return &l.Forces[i]
}

// KeptKnown reports whether the force's record says what it kept. Those that the first release stored do not.
func (f Force) KeptKnown() bool { return f.Kept != cell.Mark{} }

// regained returns how far later forces have brought a log back, or zero. The latest that can tell decides.
func (f *Force) regained(log cell.Span) cell.Position {
	for _, later := range f.later {
		above, sure := later.Parting(log)
		if m, held := log.At(above); held && later.Has(m) {
			return above
		} else if sure {
			break
		}
	}
	return 0
}

// add judges what a store has set aside.
func (f *Force) add(store string, loss audit.Loss) {
	log := loss.Log
	if log.Last() != loss.Last {
		log = cell.Span{Beneath: loss.Last}
	}
	above, sure := f.lineage.Parting(log)
	undecided := !sure && !f.lineage.Vouches(loss.Since)
	if !f.KeptKnown() {
		above, undecided = loss.Last.Position, true
	}
	regained := f.regained(log)
	if regained >= above && regained > 0 && f.KeptKnown() {
		f.show(loss, audit.Run{After: above, Last: regained})
		above, undecided = regained, false
	}
	for _, w := range loss.Writes {
		switch mark, err := w.Mark(); {
		case err == nil && mark.Position <= regained:
		case f.KeptKnown() && (err != nil || f.lineage.Lacks(mark)):
			f.Writes = append(f.Writes, w)
		case undecided:
			f.Unsure = append(f.Unsure, w)
		}
	}
	if undecided {
		f.Undecided = with(f.Undecided, store)
	}
	if above == loss.Last.Position {
		return
	}
	lost, listed := audit.Run{After: above, Last: loss.Last.Position}, runsAbove(loss.Runs(), above)
	f.Stores = with(f.Stores, store)
	if missing(listed, lost) > 0 {
		f.trimmed = with(f.trimmed, store)
	}
	for _, run := range listed {
		f.show(loss, run)
	}
	f.lost, f.listed, f.rowless = append(f.lost, lost), append(f.listed, listed...), append(f.rowless, runsAbove(loss.Rowless, above)...)
}

// show accounts for the entries of a run that can be the old pair's own.
func (f *Force) show(loss audit.Loss, run audit.Run) {
	if loss.PlanFrom != 0 {
		run.Last = min(run.Last, loss.PlanFrom-1)
	}
	if loss.Last.Epoch >= f.pair {
		f.shown = append(f.shown, run)
	}
}

func with(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// count counts the lost entries that the list does not show.
func (f *Force) count() {
	if f.KeptKnown() {
		f.Unlisted, f.Rowless = max(missing(f.listed, f.lost...), missing(f.shown, f.committed)), covered(f.rowless)
	}
}

// missing counts the positions of some runs that no listed run has.
func missing(listed []audit.Run, runs ...audit.Run) uint64 {
	return covered(slices.Concat(runs, listed)) - covered(listed)
}

func runsAbove(runs []audit.Run, p cell.Position) (above []audit.Run) {
	for _, run := range runs {
		above = append(above, audit.Run{After: max(run.After, p), Last: run.Last})
	}
	return above
}

// covered counts the positions that are in any run.
func covered(runs []audit.Run) (n uint64) {
	slices.SortFunc(runs, func(a, b audit.Run) int { return cmp.Compare(a.After, b.After) })
	var through cell.Position
	for _, run := range runs {
		if after := max(through, run.After); after < run.Last {
			n, through = n+uint64(run.Last-after), run.Last
		}
	}
	return n
}

// withoutRepeats leaves the writes not seen yet, in the order of their entries. Most are held by two stores, and a later force lacks them too.
func withoutRepeats(id cell.ID, writes []audit.LostWrite, seen map[string]bool) []audit.LostWrite {
	writes = slices.DeleteFunc(writes, func(w audit.LostWrite) bool {
		text := fmt.Sprintf("%d %s", id, w)
		again := seen[text]
		seen[text] = true
		return again
	})
	slices.SortStableFunc(writes, func(a, b audit.LostWrite) int {
		x, _ := a.Mark() // One whose entry was trimmed comes first.
		y, _ := b.Mark()
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Position, y.Position))
	})
	return writes
}

// Unsigned is a cell's latest force, which no operator has signed off.
type Unsigned struct {
	Cell cell.ID `json:"cell"`
	cell.Force
}

func unsigned(cells []admin.Cell) []Unsigned {
	forces := []Unsigned{}
	for _, c := range cells {
		if c.Force != nil {
			forces = append(forces, Unsigned{c.Cell, *c.Force})
		}
	}
	return forces
}
