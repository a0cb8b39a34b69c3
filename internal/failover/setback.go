package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/failover/detect"
)

// setbackFor is how long a setback counts in full, before its probation begins.
// It outlasts several plans, so that those try something else each time.
const setbackFor = 20 * time.Second

// setback is a leader's memory that two stores failed to work together.
type setback struct {
	detect.Trust
	// lagged says that they were given up for lag. Unlike a plan that took too
	// long, that is no symptom of overload.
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
	d.setbacks[pairOf(a, b)], d.culprits = setback{Trust: t}, nil
}

// noteLag is like noteSetback for a path that is seen to lag. It counts from now.
func (d *round) noteLag(a, b cell.NodeID) {
	d.noteSetback(a, b)
	t := d.setbacks[pairOf(a, b)]
	if !t.lagged {
		t.lagged, d.culprits = true, nil
	}
	t.Prolong(d.clock + setbackFor)
	d.setbacks[pairOf(a, b)] = t
}

func (d *round) setBack(a, b cell.NodeID) bool {
	t := d.setbacks[pairOf(a, b)]
	return t.Wait(d.clock) > 0
}

// culprit has the sites with whose stores one store has failed: all of them, those
// for which it takes the blame, and those that lagged and for which it takes it alone.
type culprit struct{ failed, blamed, lagged siteSet }

// culpritOf shares the blame out, once for each change of the setbacks. Of two stores
// it goes to the one that has failed with more sites, or else to both.
func (d *round) culpritOf(s *store) culprit {
	if d.culprits != nil || len(d.setbacks) == 0 {
		return d.culprits[s.ID]
	}
	d.culprits = make(map[cell.NodeID]culprit)
	// The map's order does not matter, as each visit only adds to sets.
	eachEnd := func(visit func(own *culprit, other *store, t setback)) {
		for pair, t := range d.setbacks {
			for i := 0; i < 2 && pair[0] != pair[1] && t.Wait(d.clock) > 0; i++ {
				own := d.culprits[pair[i]]
				visit(&own, d.store(pair[1-i]), t)
				d.culprits[pair[i]] = own
			}
		}
	}
	eachEnd(func(own *culprit, other *store, _ setback) { own.failed.add(other.Site) })
	eachEnd(func(own *culprit, other *store, t setback) {
		if theirs := d.culprits[other.ID].failed; own.failed.count() >= theirs.count() {
			own.blamed.add(other.Site)
			own.lagged[other.Site] = own.lagged[other.Site] || t.lagged && own.failed.count() > theirs.count()
		}
	})
	return d.culprits[s.ID]
}

// atFault reports whether a store has failed alone, or is to blame with two sites.
// Otherwise one that reaches no other store would be tried with each of them in turn.
func (d *round) atFault(s *store) bool {
	c := d.culpritOf(s)
	return c.blamed.count() >= 2 || d.setBack(s.ID, s.ID) || d.badlyLinked(s)
}

// badlyLinked reports whether a store is to blame for lag with two sites, or is out of
// reach of three. Gateways then fare no better, so even those of its cells whose pairs
// look well must leave.
func (d *round) badlyLinked(s *store) bool { return d.lagsWidely(s) || d.unreached(s) }

func (d *round) lagsWidely(s *store) bool {
	c := d.culpritOf(s)
	return c.lagged.count() >= 2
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
