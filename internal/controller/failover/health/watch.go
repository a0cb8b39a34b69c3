package health

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxStalls bounds the failed plans that are remembered of one cell.
const maxStalls = 64

// watch follows one cell.
type watch struct {
	// epoch was first seen at since.
	epoch cell.Epoch
	since time.Duration
	// progress last changed at progressAt.
	progress   progress
	progressAt time.Duration
	// open says that the cell is, in term.
	open bool
	term cell.Epoch
	// failed says that this epoch's plan was seen to fail. It counts in replans once the epoch is over.
	failed bool
	// stalledOn is the two stores, or the one, at which it got no further. They then join stalls.
	stalledOn nodePair
	// A plan was first possible in sourceEpoch at sourceAt; see AwaitsSpare.
	sourceEpoch cell.Epoch
	sourceAt    time.Duration
	// chargedTerm is the last whose home was charged with standing down.
	chargedTerm cell.Epoch
	// These are kept until the cell is active again.
	stalls    []nodePair
	replans   int
	unreached []deadEnd
}

func (j *Judge) watch(id cell.ID) *watch { return &j.watches[id] }

// Follow starts a cell's timers afresh if its record is new, and reports whether it is.
func (j *Judge) Follow(r *cell.Record) bool {
	w := j.watch(r.Cell)
	if w.epoch == r.Epoch {
		return false
	}
	if sameFill := w.open && r.State == cell.Open && w.term == r.Term(); !sameFill {
		w.progressAt = j.clock
	}
	w.epoch, w.since, w.open, w.term = r.Epoch, j.clock, r.State == cell.Open, r.Term()
	if w.failed {
		w.failed, w.replans = false, w.replans+1
	}
	if w.stalledOn != (nodePair{}) {
		w.stalls = append(w.stalls[max(len(w.stalls)-maxStalls+1, 0):], w.stalledOn)
		w.stalledOn = nodePair{}
	}
	if r.State.Active() {
		w.stalls, w.replans, w.unreached = nil, 0, nil
	}
	return true
}

// Since returns when Follow first saw a cell's record.
func (j *Judge) Since(id cell.ID) time.Duration { return j.watch(id).since }

// Replanned reports whether a plan has failed since a cell closed.
func (j *Judge) Replanned(id cell.ID) bool { return j.watch(id).failed || j.watch(id).replans > 0 }

// Stalls counts the plans that have stalled between two stores since a cell closed. A store that
// is named twice has those that it failed alone.
func (j *Judge) Stalls(id cell.ID, a, b *facts.Store) (n int) {
	for _, pair := range j.watch(id).stalls {
		if pair == pairOf(a.ID, b.ID) {
			n++
		}
	}
	if j.watch(id).stalledOn == pairOf(a.ID, b.ID) {
		n++
	}
	return n
}

// Pause keeps a time that has just passed from counting in a cell's waits.
func (j *Judge) Pause(id cell.ID, passed time.Duration) {
	w := j.watch(id)
	for _, at := range [...]*time.Duration{&w.since, &w.progressAt, &w.sourceAt} {
		*at = min(*at+passed, j.clock)
	}
}

// sparePatience is how long two restarted members wait for their spare's report.
const sparePatience = time.Second

// AwaitsSpare reports whether a plan should be put off because it rests on
// two restarted members alone, while their spare may be about to show more.
func (j *Judge) AwaitsSpare(r cell.Record) bool {
	_, sealed := j.Fresh(r, r.Spare)
	if sealed || r.Spare == 0 || r.Marker.Epoch == 0 || rules.AnyVerified(j.Moment, r) {
		return false
	}
	w := j.watch(r.Cell)
	if w.sourceEpoch != r.Epoch {
		w.sourceEpoch, w.sourceAt = r.Epoch, j.clock
	}
	return j.clock-w.sourceAt < sparePatience
}
