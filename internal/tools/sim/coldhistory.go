package sim

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// In the seeds from ColdHistory on, history goes cold within seconds, to places that are slow, fail and hang. Half of them
// run a market, whose refunds, pages and lookups read old rows, and one in four has rows that go wrong.
const ColdHistory = 43 * LargeSites

var errPlaces = errors.New("no place answers")

// places is a run's cold history.
type places struct {
	// local is zero in a run that has none.
	local time.Duration
	// fetchTime and buildTime are the longest that each takes.
	fetchTime, buildTime time.Duration
	// collisions is one in how many new keys the index matches by chance, or zero.
	collisions int
	// outages counts the faults that keep every place from answering.
	outages int
}

func isCold(seed uint64) bool {
	return seed/LargeSites == ColdHistory/LargeSites || hasCards(seed) && seed%3 == 1
}

func (w *world) maybeGoCold(s *scenario, seed uint64) {
	if !isCold(seed) {
		return
	}
	const ms = time.Millisecond
	w.places = places{local: pick(w, 50*ms, 300*ms, time.Second), fetchTime: pick(w, 2*ms, 60*ms), buildTime: pick(w, 20*ms, 2000*ms), collisions: pick(w, 0, 0, 50)}
	s.kinds = append(s.kinds, pick(w, faultKinds...), faultKind{"places down", func(w *world, _ *node) (string, func()) {
		w.places.outages++
		return "all of them", func() { w.places.outages-- }
	}})
}

// startHistory stands in for package history, and for the storage engine's adopting.
func (s *storeHost) startHistory() {
	if s.w.places.local == 0 {
		return
	}
	for _, c := range s.copies {
		if n := s.w.places.collisions; n > 0 {
			c.Collides = func(key []byte) bool { return int(cell.Of(string(key)))%n == 0 }
		}
	}
	s.every(100*time.Millisecond, func() {
		for i := 0; i < len(s.copies) && !s.asleep; i++ {
			s.copies[i].tendHistory()
		}
	})
}

func (c *copyDisk) tendHistory() {
	s, w, id := c.store, c.store.w, c.history.id
	if due := s.group.TendHistory(s.clock(), id, w.places.local, [16]byte{}); due != nil && !c.building {
		c.build(due)
	}
	if w.chance(0.02) {
		c.Forget()
	}
	if w.places.outages > 0 || !w.chance(0.3) {
		return
	}
	c.Flush()
	if adopted, err := c.Adopt(); err != nil {
		s.group.Discard(s.clock(), id, err)
	} else if adopted {
		w.logf("%s adopts volume %d of cell %d", s.Name, c.State().Adopted, id)
		w.count("volumes adopted")
	}
}

// build takes a random time, in which anything may happen to the cell.
func (c *copyDisk) build(p *period.Period) {
	s, w := c.store, c.store.w
	if c.State().Adopted+1 != p.Number || c.Spoilt() { // A real build checks the rows against their digests.
		return
	}
	volume := c.Volume(p.Number)
	c.building = true
	var name func()
	name = func() {
		switch {
		case w.places.outages > 0:
			w.count("builds that failed")
		case s.group.NameVolume(s.clock(), c.history.id, p, volume):
			w.logf("%s names volume %d of cell %d", s.Name, p.Number, c.history.id)
			w.count("volumes named")
			s.later(w.upTo(3*w.places.local), func() { s.group.NameVolume(s.clock(), c.history.id, p, volume) }) // As a second, slower builder would.
		case w.faults.on && w.chance(0.9): // A store keeps it, in case it becomes the home again.
			s.later(500*time.Millisecond, name)
			return
		}
		c.building = false
	}
	s.later(w.upTo(w.places.buildTime), name)
}

// StartHistoryRead takes a random time, in which anything may happen to the copy that waits.
func (s *storeHost) StartHistoryRead(id cell.ID, r replica.HistoryRead) bool {
	w := s.w
	takes, err := w.upTo(w.places.fetchTime), error(nil)
	switch {
	case w.faults.on && w.chance(readTrouble):
		return false
	case w.places.outages > 0, s.copies[id].Unindexed:
		takes, err = pick(w, takes, 2500*time.Millisecond), errPlaces
	}
	w.count("reads of cold history")
	s.later(takes, func() {
		if err == nil {
			r.Miss.(*memdisk.HistoryMiss).Fetch()
		}
		s.group.HistoryReadDone(s.clock(), id, r, err)
	})
	return true
}
