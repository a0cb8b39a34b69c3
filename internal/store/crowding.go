package store

import (
	"context"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// Where other programs leave a store less than a core, its loops only take turns on that. Each then finishes its
// job later than one alone would have finished them all, and with a colder cache. See journal/starved-stores.md.

const (
	// Cores that are busy for crowdedLoad of the time have none to spare. That is measured once in crowdingPeriod.
	crowdedLoad, crowdingPeriod = 0.9, 250 * time.Millisecond
	// A further loop may then work for each coresPerLoop that the store has had. So their number grows for as long as that wins more.
	coresPerLoop = 0.25
	// A loop whose turn has not moved for stuckTurn is taken to be waiting for the disk, and is not counted.
	stuckTurn = 100 * time.Millisecond
)

// usefulLoops is how many loops should work at once, given how busy the store's cores are, and how many it has had.
func usefulLoops(load, coresHad float64) int {
	if load < crowdedLoad {
		return math.MaxInt32
	}
	return 1 + int(coresHad/coresPerLoop)
}

// followCrowding keeps needlessLoops up to date until ctx ends.
func (s *store) followCrowding(ctx context.Context) {
	if fewCores() {
		return
	}
	meter, then, used := pace.NewMeter(), clock.Now(), threads.CPUTime()
	for range clock.Every(ctx, crowdingPeriod) {
		now, total := clock.Now(), threads.CPUTime()
		useful := usefulLoops(meter.Load(), float64(total-used)/float64(now-then))
		s.useLoops(useful)
		threads.NoteLoops(useful)
		then, used = now, total
	}
}

// loopCount is how many loops the store runs. On a large machine that is fewer than its cores.
func (s *store) loopCount() int { return min(threads.Most, len(s.workers)) }

func (s *store) useLoops(useful int) { s.needlessLoops.Store(int64(max(s.loopCount()-useful, 0))) }

func (s *store) hasOneLoop() bool { return int(s.needlessLoops.Load()) == s.loopCount()-1 }

// loopsToRest is how many loops should be left asleep, whatever work there is.
func (s *store) loopsToRest(now time.Duration) int {
	n := int(s.needlessLoops.Load())
	for _, w := range s.workers {
		if n > 0 && w.stall(now) >= stuckTurn {
			n--
		}
	}
	return n
}
