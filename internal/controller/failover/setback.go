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
	// lagged says that they were given up for their delay. Otherwise a plan or a copy took too long, which overload can cause.
	lagged bool
}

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
	d.setbacks[pairOf(a, b)], d.verdicts = setback{Trust: t}, nil
}

// noteLag is like noteSetback for a path that is given up for its delay. It counts from now.
func (d *round) noteLag(a, b cell.NodeID) {
	d.noteSetback(a, b)
	t := d.setbacks[pairOf(a, b)]
	if !t.lagged {
		t.lagged, d.verdicts = true, nil
	}
	t.Prolong(d.clock + setbackFor)
	d.setbacks[pairOf(a, b)] = t
}

func (d *round) gaveUp(pair storePair) bool {
	return d.setbacks[pair].lagged && d.setBack(pair[0], pair[1])
}

func (d *round) setBack(a, b cell.NodeID) bool {
	t := d.setbacks[pairOf(a, b)]
	return t.Wait(d.clock) > 0
}
