package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

func TestLoopsAreAddedForAsLongAsTheyWinCores(t *testing.T) {
	const most = 16
	for name, tc := range map[string]struct {
		// Each loop would get perLoop of a core, and all of them together at most whole.
		load, perLoop, whole float64
		want                 int
	}{
		"an eighth of a full core":      {1, 0.125, 0.125, 1},
		"half of each of many":          {1, 0.5, most, most},
		"all of them":                   {1, 1, most, most},
		"little of cores that are idle": {0.5, 0.01, 0.01, most},
	} {
		loops := 1
		for range 4 {
			loops = min(usefulLoops(tc.load, min(float64(loops)*tc.perLoop, tc.whole)), most)
		}
		if loops != tc.want {
			t.Errorf("with %s, %d loops work, want %d", name, loops, tc.want)
		}
	}
}

func TestAStuckTurnLeavesACrowdedStoreAnotherLoop(t *testing.T) {
	s, now := &store{}, clock.Now()+time.Hour
	s.workers = []*worker{newWorker(s), newWorker(s)}
	s.needlessLoops.Store(3)
	s.workers[0].busySince.Store(int64(now - stuckTurn))
	s.workers[1].busySince.Store(int64(now - time.Millisecond))
	if n := s.loopsToRest(now); n != 2 {
		t.Errorf("%d loops are to rest, want 2", n)
	}
}

func TestACrowdedStoreOfAnySizeKeepsALoopAwake(t *testing.T) {
	defer func(before int) { threads.Most = before }(threads.Most)
	for _, cores := range []int{2, maxWorkers, maxWorkers + 1, 96, 512} {
		threads.Most = cores
		s := &store{workers: make([]*worker, workerCount())}
		s.useLoops(usefulLoops(1, 0))
		if awake := min(cores, maxWorkers) - int(s.needlessLoops.Load()); awake != 1 || !s.hasOneLoop() {
			t.Errorf("with %d cores, %d loops are awake, and hasOneLoop is %v", cores, awake, s.hasOneLoop())
		}
	}
}
