package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// setbackFor is how long a setback counts in full, before its probation begins.
// It outlasts several plans, so that those try something else each time.
const setbackFor = 20 * time.Second

// setback is a leader's memory that two stores failed to work together.
type setback struct {
	detect.Trust
	symptom symptom
}

// symptom is how two stores failed. Each points at their link more surely than the one before.
type symptom int

const (
	// symptomStall is a plan or a copy that took too long, which overload can cause.
	symptomStall symptom = iota
	// symptomDelay is a delay that stands out, and symptomLag one for which the pair was given up.
	symptomDelay
	symptomLag
)

// storePair is two stores, the lower id first.
type storePair [2]cell.NodeID

func pairOf(a, b cell.NodeID) storePair { return storePair{min(a, b), max(a, b)} }

// noteSetback counts one failure for all the cells that meet it together.
func (d *round) noteSetback(a, b cell.NodeID) {
	if d.setBack(a, b) {
		return
	}
	t := d.setbacks[pairOf(a, b)].Trust
	t.Blip(d.clock + setbackFor)
	d.setbacks[pairOf(a, b)], d.verdicts = setback{t, symptomStall}, nil
}

// noteDelay is like noteSetback for a path that is seen to be slow. Lag counts from now.
func (d *round) noteDelay(a, b cell.NodeID, seen symptom) {
	d.noteSetback(a, b)
	t := d.setbacks[pairOf(a, b)]
	if t.symptom < seen {
		t.symptom, d.verdicts = seen, nil
	}
	if seen == symptomLag {
		t.Prolong(d.clock + setbackFor)
	}
	d.setbacks[pairOf(a, b)] = t
}

func (d *round) setBack(a, b cell.NodeID) bool {
	t := d.setbacks[pairOf(a, b)]
	return t.Wait(d.clock) > 0
}

// unreached reports whether homes at three sites get no answer from a sound store as
// their spare. That evidence lasts when its pairs with them have been given up.
func (d *round) unreached(s *store) bool {
	if d.silentTo == nil {
		d.silentTo = make(map[cell.NodeID]siteSet)
		for id := range d.records(d.state) {
			r := &d.state.records[id]
			h := d.homeReport(*r)
			if h == nil || h.Spare.Quiet < quietAlone {
				continue
			}
			// Silence from a time when either was behind with its work may be a queue.
			calmFor := d.now - max(d.store(r.Home.Store).calmSince, d.store(r.Spare).calmSince)
			if min(h.Spare.Quiet, calmFor) >= max(quietAlone, stallFactor*d.norm().delay) {
				sites := d.silentTo[r.Spare]
				sites.add(d.store(r.Home.Store).Site)
				d.silentTo[r.Spare] = sites
			}
		}
	}
	// A store that has just come back has not had time to answer.
	sites := d.silentTo[s.ID]
	return sites.count() >= 3 && s.calm() && !s.strained && s.trust.Wait(d.now) == 0
}
