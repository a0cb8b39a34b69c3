package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestALongTurnIsAStallOnlyIfItIsStuck(t *testing.T) {
	const now = time.Minute
	for name, tc := range map[string]struct{ began, moved, want time.Duration }{
		"idle":             {0, time.Second, 0},
		"short":            {now - time.Millisecond, time.Second, time.Millisecond},
		"long and moving":  {now - 8*time.Second, now - time.Millisecond, msg.BusyStall},
		"stuck throughout": {now - 8*time.Second, time.Second, 8 * time.Second},
		"stuck midway":     {now - 8*time.Second, now - 3*time.Second, 3 * time.Second},
	} {
		var w worker
		w.busySince.Store(int64(tc.began))
		w.movedAt.Store(int64(tc.moved))
		if got := w.stall(now); got != tc.want {
			t.Errorf("%s: the stall is %v, want %v", name, got, tc.want)
		}
	}
}

func TestNoWorkerHasMoreThanACoresShareOfEvenlySpacedHomes(t *testing.T) {
	for _, cores := range []int{2, 4, 8} {
		for _, stores := range []int{3, 5, 6, 10, 12, 15, 20} {
			homes := make([]int, workersPerCore*cores)
			for id := 0; id < cell.Count; id += stores {
				homes[workerIndex(cell.ID(id), len(homes))]++
			}
			if slices.Max(homes) > cell.Count/stores/cores+1 {
				t.Errorf("%d stores of %d cores: one's workers have %v homes", stores, cores, homes)
			}
		}
	}
}

func TestChoresThatFindNoGapAreDoneInATurn(t *testing.T) {
	const began = time.Hour
	for usual, want := range map[time.Duration]time.Duration{0: maxChoreDelay, maxRound: maxRound, longTurn: 0} {
		w := newWorker(&store{pacer: newPacer()})
		w.pacer.manyCores, w.usual, w.group = true, usual, replica.NewGroup(began, cell.Proc{}, w, nil)
		w.pacer.noteWork(busyWork)
		w.inbox.put([]arrival{{m: &msg.OutboxBatch{}}}, 1<<20)
		var waited time.Duration
		for waited < time.Second && w.putsOffChores(began+waited) {
			waited += time.Millisecond
		}
		if waited != want {
			t.Errorf("with turns of %v, a batch waited %v, want %v", usual, waited, want)
		}
	}
}
