package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// steadyFor is how long a store must have been in the leader's reach before a force is bound to know what it holds.
const steadyFor = 1500 * time.Millisecond

// forces is the part of a history that checks what forces keep.
type forces struct {
	// tried is the epoch of the latest forced plan, and forced of the latest that was promoted.
	// Entries from before that may be lost.
	tried, forced cell.Epoch
	// rewound is the epoch of the latest marker that left applied entries behind.
	rewound  cell.Epoch
	promoted []cell.Force
	// named says that the operator chose a store in the latest force.
	named bool
	// logs has those that the stores had as they learnt of a force.
	logs []cell.Span
	// mustKeep, if set, is an acknowledged entry that the next promotion may not lose.
	mustKeep *entry
	// onOldDisks says that both of the pair are, so that what lies above mustKeep may be lost.
	onOldDisks bool
}

// noteForce checks a cell's newest record against the one before.
func (h *history) noteForce(was, r cell.Record) {
	if r.Marker != was.Marker && h.records[r.Marker.Epoch].ForcedPlan() {
		h.forced, h.w.books.lossy = r.Marker.Epoch, true
		h.promoted = append(h.promoted, cell.Force{Epoch: h.forced, Kept: h.records[h.forced].Kept})
		h.w.count("forces promoted")
	}
	if r.LastForce().Epoch != h.forced {
		h.fail("force", "the record names a force in epoch %d, and the last was promoted in %d", r.LastForce().Epoch, h.forced)
	}
	if was.Forcing() && !r.Forcing() && r.Marker != was.Marker && h.forced != r.Marker.Epoch {
		h.w.count("forces overtaken")
	}
	if !r.ForcedPlan() {
		return
	}
	h.tried = r.Epoch
	h.w.count("forced plans")
	if r.Plan.Source != r.Plan.Home {
		h.w.count("forced plans on two copies")
	}
	if e, ok := h.forceEvent(r); ok && e.By == "" {
		h.fail("force", "no operator asked for the forced plan of epoch %d", r.Epoch)
	} else if ok {
		h.named = e.Store != 0
	}
	held := h.heldBy(h.w.steadyStores())
	if kept := h.kept(r); !h.named && !held.under(kept) {
		h.fail("force", "the plan of epoch %d keeps %v, and the stores that are up hold %v between them", r.Epoch, r.Kept, held.Mark)
	}
}

func (h *history) kept(r cell.Record) *entry {
	if r.Kept.Position == 0 {
		return h.chosen[0]
	}
	return h.entries[r.Kept]
}

func (h *history) forceEvent(r cell.Record) (failover.Event, bool) {
	for _, m := range h.w.members {
		if m.core == nil {
			continue
		}
		for _, e := range m.core.State().Events(0) {
			if e.Cell == r.Cell && e.Epoch == r.Epoch {
				return e, true
			}
		}
	}
	return failover.Event{}, false
}

// checkKept checks the log beneath a marker that is being promoted.
func (h *history) checkKept(marker *entry) {
	if r := h.records[marker.Epoch]; r.ForcedPlan() && marker.beneath != h.kept(r) {
		h.fail("force", "the force of epoch %d was to keep %v, and kept %v", r.Epoch, r.Kept, marker.beneath.Mark)
	} else if !r.ForcedPlan() && h.mustKeep != nil && !h.mustKeep.under(marker) {
		h.fail("lost-write", "the spare holds %v, which is not beneath the new marker %v", h.mustKeep.Mark, marker.Mark)
	}
	h.mustKeep = nil
}

// heldBy returns the last applied entry that some stores could rebuild between
// them, from one's sound state and then from any of their logs.
func (h *history) heldBy(stores []*storeHost) *entry {
	best := h.chosen[0]
	inLog := func(e *entry) bool {
		return slices.ContainsFunc(stores, func(s *storeHost) bool {
			c := s.disk.Copy(h.id)
			return c.Span.Contains(e.Mark) && e.Mark != c.Span.Beneath && (!c.Damaged || h.w.logsSurvive)
		})
	}
	for _, s := range stores {
		c := s.disk.Copy(h.id)
		e := h.entries[c.State().Mark]
		if c.Damaged || !h.isChosen(e) {
			continue
		}
		for e != h.tip() && inLog(h.chosen[e.Position+1]) {
			e = h.chosen[e.Position+1]
		}
		if best.Position < e.Position {
			best = e
		}
	}
	return best
}

// watchStores notes when each store was last out of the leader's reach.
func (w *world) watchStores() {
	var leader *memberHost
	lives := make([]int, len(w.stores))
	w.repeat(40*time.Millisecond, func() bool {
		was := leader
		leader = w.leader()
		for i, s := range w.stores {
			if leader != was || lives[i] != s.life || !w.isUpFor(leader, s) {
				s.awayAt = w.now
			}
			lives[i] = s.life
		}
		return true
	})
}

func (w *world) isUpFor(leader *memberHost, s *storeHost) bool {
	return leader != nil && s.up && w.reach(s.node, leader.node) &&
		leader.core.Coordinator().Store(leader.clock(), s.ID).Health == failover.HealthUp
}

// noteDead is for the moment of a proposal, as a store may be taken for dead for less than watchStores waits.
// A deposed leader's verdicts excuse nothing.
func (m *memberHost) noteDead() {
	if m != m.w.leader() {
		return
	}
	for _, s := range m.w.stores {
		if s.awayAt != 0 && m.core.Coordinator().Store(m.clock(), s.ID).Health == failover.HealthDead {
			s.awayAt = m.w.now
		}
	}
}

// steadyStores leaves out one that has failed since watchStores last looked, too.
func (w *world) steadyStores() []*storeHost {
	leader := w.leader()
	return slices.DeleteFunc(slices.Clone(w.stores), func(s *storeHost) bool {
		return !w.isUpFor(leader, s) || s.awayAt == 0 || w.now-s.awayAt < steadyFor
	})
}
