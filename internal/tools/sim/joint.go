package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The seeds from UnfinishedPlans on, for the length of a range, lose the controller in the middle of planned moves. They take cuts too.
const UnfinishedPlans = 29 * LargeSites

func (w *world) maybeStrandPlans(s *scenario, seed uint64) {
	if seed/LargeSites == UnfinishedPlans/LargeSites {
		s.firstFault, s.faultTime = faultKind{"unfinished plans", strandPlans}, s.faultTime+10*time.Second
		s.storesPerSite, s.faultGap = pick(w, 1, 1, 2), 2*s.faultGap
	}
}

// strandPlans asks for one move after another, and takes the members away from some or all of the
// stores in each. They may have agreed on its promotion by then, or go on to give it up.
func strandPlans(w *world, _ *node) (string, func()) {
	h := pick(w, w.histories...)
	var stranded cell.Epoch
	var askAt time.Duration
	w.repeat(20*time.Millisecond, func() bool {
		switch r := h.latest; {
		case !w.faults.on:
		case r.State == cell.Serving && w.now >= askAt:
			askAt = w.now + time.Second
			w.askForAnyMove(h)
		case r.State == cell.CatchingUp && r.Epoch != stranded:
			stranded = r.Epoch
			members := w.inRole(cell.RoleController)
			var end func()
			if w.chance(0.5) {
				_, end = w.stopAll(members[:3+w.rand.IntN(3)])
			} else {
				end = w.cut(members, pick(w, w.inRole(cell.RoleStore), []*node{w.node(r.Plan.Home.Store), w.node(r.Plan.Standby.Store)}), pick(w, bothWays, inward, outward))
			}
			end = sync.OnceFunc(end)
			w.faults.ends = append(w.faults.ends, end)
			w.after(time.Second+w.upTo(4*time.Second), end)
		}
		return w.faults.on
	})
	return fmt.Sprint("cell ", h.id), nil
}

// askForAnyMove asks that any two of a cell's stores be its pair, and returns the three.
func (w *world) askForAnyMove(h *history) []cell.NodeID {
	r := h.latest
	stores := []cell.NodeID{r.Home.Store, r.Standby.Store, cmp.Or(r.Second.Store, r.Spare, r.Standby.Store)}
	w.rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	w.ask(func(*failover.State) failover.Request {
		return failover.Request{Op: failover.OpMove, Cell: &h.id, Home: w.name(stores[0]), Standby: w.name(stores[1])}
	})
	return stores
}

// planMarker returns the marker of the plan of an epoch, if it has been appended.
func (h *history) planMarker(epoch cell.Epoch) *entry {
	if i := slices.IndexFunc(h.planMarkers, func(m *entry) bool { return m.Epoch == epoch }); i >= 0 {
		return h.planMarkers[i]
	}
	return nil
}

// servesJointly reports whether the plan of an epoch has committed its marker, which it may do before it is promoted.
func (h *history) servesJointly(epoch cell.Epoch) bool {
	m := h.planMarker(epoch)
	return m != nil && h.isChosen(m)
}

// jointlyHeld reports whether an entry may be committed by a plan that has not been promoted. It and the
// plan's marker must have been on every disk of both the present pair and the plan's.
func (h *history) jointlyHeld(e *entry) bool {
	return slices.ContainsFunc(h.planMarkers, func(top *entry) bool {
		r := h.records[top.Epoch]
		if e.Epoch == top.Epoch {
			top = e
		}
		lacks := func(p cell.Proc) bool { return !top.syncedBy.has(p.Store) }
		return r.Marker == h.pairMarker.Mark && !r.Forcing() && e.under(top) && h.tip().under(e) &&
			!slices.ContainsFunc(slices.Concat(r.Members(), r.Plan.Members()), lacks)
	})
}

// answering returns the record under which a copy may answer a request with a stamp, from an entry.
// For a plan that serves jointly, that is the record which its promotion would lead to.
func (h *history) answering(stamp cell.Epoch, from cell.Mark) cell.Record {
	plan := stamp
	if from.Epoch < stamp {
		plan -= 2
	}
	if r := h.records[stamp]; r.State.Active() || !h.servesJointly(plan) {
		return r
	}
	r := writers(h.records[plan])
	r.State, r.Marker = cell.Open, h.planMarker(r.Epoch).Mark
	return r
}
