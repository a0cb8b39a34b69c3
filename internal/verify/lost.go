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
	// Stores names those that held entries after Kept.
	Stores []string `json:"stores"`
	// Unlisted counts the log entries that are known to be lost, and that none of them could list.
	Unlisted uint64 `json:"unlisted"`
	// Rowless counts the lost entries that changed something, though no row of the list.
	Rowless uint64 `json:"rowless"`
	// Searched counts the trimmed entries whose rows were found in a state. Any that changed no row leave no trace there.
	Searched uint64 `json:"searched"`
	// PairUnheard says that the force gave up the old pair's logs, and that neither has come back. They may have had more.
	PairUnheard bool `json:"pair_unheard"`
	// PairUnverified says that only one has, which had restarted. Its disk may have been an old one.
	PairUnverified bool `json:"pair_unverified"`
	// Unsearched says why a store's state could not be searched for the writes of its trimmed entries.
	Unsearched map[string]string `json:"unsearched,omitempty"`
	// Writes are in the order of a log, and may include some that were never acknowledged.
	Writes []audit.LostWrite `json:"writes"`
	// Unsure has the stores' writes instead, if the record does not say where the force cut the log. They may have been kept.
	Unsure []audit.LostWrite `json:"unsure,omitempty"`
	// Missed says that this stands for any forces before Epoch, which the record no longer held when the stores came back.
	Missed bool `json:"missed,omitempty"`

	// end is as far as the old log is known to have gone, and listed what the stores could read of that.
	end             cell.Position
	listed, rowless []audit.Run
	// trimmed names the stores that could not list all of their own.
	trimmed []string
}

// Complete reports whether nothing shows that the force may have lost more than its Writes.
func (f Force) Complete() bool {
	return f.KeptKnown() && f.Unlisted+f.Rowless+f.Searched == 0 && !f.PairUnheard && !f.PairUnverified
}

// Losses is what forces have lost, as far as the stores that answered know.
type Losses struct {
	Forces []Force `json:"forces"`
	// Unasked has the stores that did not answer, and why. They may hold more.
	Unasked map[string]string `json:"unasked"`
	// Doubt says why the controller may not know of every force. What the stores hold of those is not listed.
	Doubt string `json:"doubt,omitempty"`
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
	l := &Losses{Forces: []Force{}, Unasked: map[string]string{}, Doubt: status.Doubt()}
	for _, f := range unsigned(status.Cells) {
		l.force(status, f.Cell, f.Force)
		for _, g := range status.Cells[f.Cell].GivenUp {
			if !g.SignedOff {
				l.force(status, f.Cell, g.Force)
			}
		}
	}
	for i, store := range status.Stores {
		if errs[i] != nil && (store.Alive || store.Mode != failover.ModeRetired) {
			l.Unasked[store.Name] = errs[i].Error()
		}
		for _, loss := range held[i] {
			forces := status.Cells[loss.Cell].Forces
			if force, ok := lostTo(&status.Cells[loss.Cell], loss); ok && !loss.Empty() {
				l.force(status, loss.Cell, force).add(store.Name, loss, keptOf(forces, force))
			}
		}
	}
	for i := range l.Forces {
		f := &l.Forces[i]
		if f.PairUnheard {
			f.hearPair(&status.Cells[f.Cell], held)
		}
		f.dropRepeats()
		if f.KeptKnown() {
			f.count()
		} else {
			f.Writes, f.Unsure = []audit.LostWrite{}, f.Writes
		}
	}
	slices.SortFunc(l.Forces, func(a, b Force) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Epoch, b.Epoch)) })
	return l
}

// hearPair lifts the doubt about the pair that the force gave up, as far as each store's losses allow.
// A store of an earlier pair takes itself for one of those, if it has been away since.
func (f *Force) hearPair(c *admin.Cell, held [][]audit.Loss) {
	concerns := func(loss audit.Loss) bool {
		force, _ := lostTo(c, loss)
		return loss.Cell == f.Cell && force == f.Force
	}
	var latest cell.Epoch
	for _, loss := range slices.Concat(held...) {
		if concerns(loss) {
			latest = max(latest, loss.Pair)
		}
	}
	heard, verified := 0, false
	for _, losses := range held {
		i := slices.IndexFunc(losses, func(loss audit.Loss) bool {
			return concerns(loss) && !loss.Unpaired && cmp.Or(loss.Pair, latest) == latest
		})
		if i >= 0 {
			heard, verified = heard+1, verified || !losses[i].Restarted
		}
	}
	f.PairUnheard, f.PairUnverified = heard == 0, heard == 1 && !verified
}

// lostTo returns the force that cost the cell what a store has set aside. The next pair of a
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
	return forces[i], keptOf(forces, forces[i]).Less(loss.Last)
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

// force finds or adds a force. A sign-off covers all of a cell's forces so far.
func (l *Losses) force(s *admin.Status, id cell.ID, force cell.Force) *Force {
	i := slices.IndexFunc(l.Forces, func(f Force) bool { return f.Cell == id && f.Force == force })
	if i < 0 {
		i = len(l.Forces)
		c := s.Cells[id]
		f := Force{Cell: id, Force: force, SignedOff: c.Force == nil, Stores: []string{}, Writes: []audit.LostWrite{}, listed: []audit.Run{{Last: force.Kept.Position}}}
		for _, g := range c.GivenUp {
			if g.Force == force {
				f.end, f.PairUnheard, f.SignedOff = g.Reached, true, g.SignedOff
			}
		}
		l.Forces = append(l.Forces, f)
	}
	return &l.Forces[i]
}

// KeptKnown reports whether the force's record says what it kept. Those that the first release stored do not.
func (f Force) KeptKnown() bool { return f.Kept != cell.Mark{} }

// add takes a store's writes after kept.
func (f *Force) add(store string, loss audit.Loss, kept cell.Mark) {
	if !slices.Contains(f.Stores, store) {
		f.Stores = append(f.Stores, store)
	}
	if loss.Unlisted > 0 && !slices.Contains(f.trimmed, store) {
		f.trimmed = append(f.trimmed, store)
	}
	f.end, f.Missed = max(f.end, loss.Last.Position), loss.Missed
	for _, run := range loss.Rowless {
		f.rowless = append(f.rowless, audit.Run{After: max(run.After, kept.Position), Last: run.Last})
	}
	f.listed = append(append(f.listed, audit.Run{Last: kept.Position}), loss.Runs()...)
	for _, w := range loss.Writes {
		if mark, err := w.Mark(); err != nil || kept.Less(mark) {
			f.Writes = append(f.Writes, w)
		}
	}
}

// count counts the lost entries that the list does not show.
func (f *Force) count() {
	f.Unlisted, f.Rowless = uint64(f.end)-covered(f.listed, f.end), covered(f.rowless, f.end)
}

// covered counts the positions up to end that are in any run.
func covered(runs []audit.Run, end cell.Position) (n uint64) {
	slices.SortFunc(runs, func(a, b audit.Run) int { return cmp.Compare(a.After, b.After) })
	var through cell.Position
	for _, run := range runs {
		if after, last := max(through, run.After), min(run.Last, end); after < last {
			n, through = n+uint64(last-after), last
		}
	}
	return n
}

// dropRepeats leaves one of each write, as most are held by two stores, in the order of their entries.
func (f *Force) dropRepeats() {
	seen := map[string]bool{}
	f.Writes = slices.DeleteFunc(f.Writes, func(w audit.LostWrite) bool {
		text := fmt.Sprintf("%s", w)
		again := seen[text]
		seen[text] = true
		return again
	})
	slices.SortStableFunc(f.Writes, func(a, b audit.LostWrite) int {
		x, _ := a.Mark() // One whose entry was trimmed comes first.
		y, _ := b.Mark()
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Position, y.Position))
	})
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
