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
	// Unlisted counts the log entries that none of them could list.
	Unlisted uint64 `json:"unlisted"`
	// Writes are in the order of a log, and may include some that were never acknowledged.
	Writes []audit.LostWrite `json:"writes"`
	// Unsure has the stores' writes instead, if the record does not say where the force cut the log. They may have been kept.
	Unsure []audit.LostWrite `json:"unsure,omitempty"`

	// end is as far as the stores' logs went, and listed what they could read of that.
	end    cell.Position
	listed []audit.Run
}

// Losses is what forces have lost, as far as the stores that answered know.
type Losses struct {
	Forces []Force `json:"forces"`
	// Unasked has the stores that did not answer, and why. They may hold more.
	Unasked map[string]string `json:"unasked"`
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
	l := &Losses{Forces: []Force{}, Unasked: map[string]string{}}
	for _, f := range unsigned(status) {
		l.force(status, f.Cell, f.Force)
	}
	for i, store := range status.Stores {
		if errs[i] != nil && (store.Alive || store.Mode != failover.ModeRetired) {
			l.Unasked[store.Name] = errs[i].Error()
		}
		for _, loss := range held[i] {
			forces := status.Cells[loss.Cell].Forces
			if force, ok := lostTo(forces, loss); ok {
				l.force(status, loss.Cell, force).add(store.Name, loss, keptOf(forces, force))
			}
		}
	}
	for i := range l.Forces {
		f := &l.Forces[i]
		f.dropRepeats()
		if f.KeptKnown() {
			f.countUnlisted()
		} else {
			f.Writes, f.Unsure = []audit.LostWrite{}, f.Writes
		}
	}
	slices.SortFunc(l.Forces, func(a, b Force) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Epoch, b.Epoch)) })
	return l
}

// lostTo returns the force that cost the cell what a store has set aside, given the cell's latest. The next pair of a
// forced plan sets entries aside before it is promoted. If it never is, only a later force can lose them.
func lostTo(forces []cell.Force, loss audit.Loss) (cell.Force, bool) {
	if forces == nil || len(forces) == 2 && loss.Epoch < forces[0].Epoch {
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
		var report audit.Report
		err := cluster.AskStore(ctx, memberFor(cluster, s, store), store.Name, audit.Order{Version: audit.Version, Lost: page}, &report)
		switch {
		case err != nil:
			return parts, err
		case report.Refusal != "":
			return parts, fmt.Errorf("refused: %s", report.Refusal)
		case report.Loss == nil:
			return parts, nil
		}
		parts, page = append(parts, *report.Loss), &report.Next
	}
}

// force finds or adds a force. A sign-off covers all of a cell's forces so far.
func (l *Losses) force(s *admin.Status, id cell.ID, force cell.Force) *Force {
	i := slices.IndexFunc(l.Forces, func(f Force) bool { return f.Cell == id && f.Force == force })
	if i < 0 {
		i = len(l.Forces)
		l.Forces = append(l.Forces, Force{Cell: id, Force: force, SignedOff: s.Cells[id].Force == nil, Stores: []string{}, Writes: []audit.LostWrite{}})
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
	f.end = max(f.end, loss.Last.Position)
	f.listed = append(append(f.listed, audit.Run{Last: kept.Position}), loss.Runs()...)
	for _, w := range loss.Writes {
		if mark, err := w.Mark(); err != nil || kept.Less(mark) {
			f.Writes = append(f.Writes, w)
		}
	}
}

// countUnlisted counts the positions that some store's log reached, and that none has listed.
func (f *Force) countUnlisted() {
	slices.SortFunc(f.listed, func(a, b audit.Run) int { return cmp.Compare(a.After, b.After) })
	var through cell.Position
	for _, run := range append(f.listed, audit.Run{After: f.end}) {
		if gap := min(run.After, f.end); gap > through {
			f.Unlisted += uint64(gap - through)
		}
		through = max(through, run.After, run.Last)
	}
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
		x, _ := a.Mark() // One that cannot be read comes first.
		y, _ := b.Mark()
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Position, y.Position))
	})
}

// Unsigned is a cell's latest force, which no operator has signed off.
type Unsigned struct {
	Cell cell.ID `json:"cell"`
	cell.Force
}

func unsigned(s *admin.Status) []Unsigned {
	forces := []Unsigned{}
	for _, c := range s.Cells {
		if c.Force != nil {
			forces = append(forces, Unsigned{c.Cell, *c.Force})
		}
	}
	return forces
}
