package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func (w *world) tenureOf(i int) *tenure {
	c := w.members[i]
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress.tenure
}

// oldestOver runs the world, and returns the greatest age of its backup.
func (w *world) oldestOver(d time.Duration) (seconds float64) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		w.run(time.Millisecond)
		seconds = max(seconds, w.status().AgeSeconds)
	}
	return seconds
}

func TestTheKeeperIsNeverTheLeaderAndOutlastsAnElection(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		keeper, usual := w.keeper(), w.oldestOver(3*time.Second)
		first := w.tenureOf(keeper)
		if keeper == w.leader || first == nil || w.tenureOf(w.leader) != nil || !w.status().Audited {
			w.Fatalf("member %d leads, and the status is %+v", w.leader, w.status())
		}
		w.change(func() { w.leader = worldMembers - w.leader - keeper })
		if age := w.oldestOver(5 * time.Second); age > usual || w.tenureOf(keeper) != first {
			w.Errorf("an election has made the backup %v s old, or has begun its reading again", age)
		}
		w.change(func() { w.leader = keeper })
		if age := w.oldestOver(5 * time.Second); age > usual+1 || w.tenureOf(keeper) != nil || !w.status().Audited {
			w.Errorf("since the keeper was elected, the backup has been %v s old: %+v", age, w.status())
		}
		w.restoreAll()
	})
}

func TestAKeeperThatIsCutOffIsReplacedAndStops(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, usual := w.keeper(), w.oldestOver(3*time.Second)
		w.change(func() { w.cutOff = cell.Member(cell.Site(old)) })
		if age := w.oldestOver(namingLife + time.Second); age > usual+2 || w.keeper() == old || w.tenureOf(old) != nil {
			w.Errorf("the backup has been %v s old, and its keeper is %d", age, w.keeper())
		}
		cut := w.status().Cut
		if w.run(3 * failover.MinRetain); w.restore(cut) == nil {
			w.Errorf("cut %d does not expire: %+v", cut, w.status())
		}
		w.restoreAll()
	})
}

func TestMembersThatCannotUseTheArchiveCostNoElection(t *testing.T) {
	for name, lacking := range map[string][]int{"the leader": {0}, "the keeper": {1}, "all but the leader": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				for _, i := range lacking {
					p, _ := w.members[i].current()
					w.unmount(p.place)
				}
				if w.staysFresh(); w.leader != 0 {
					w.Error("the leader is", w.leader)
				}
				w.healthy()
			})
		})
	}
}

func TestOnlyTheNamedKeeperOfATrueLeaderIsConfirmed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		ask := func(i int) (Cluster, error) {
			return w.members[i].confirm(w.Context(), nil)
		}
		keeper := w.keeper()
		if s, err := ask(keeper); err != nil || s.Retain != time.Hour || s.Terms[255] != 1 || s.History != w.history {
			w.Errorf("the keeper gets %+v, %v", s.Backup, err)
		}
		other := worldMembers - w.leader - keeper
		if _, err := ask(other); !errors.Is(err, errUnconfirmed) {
			w.Error("another member gets", err)
		}
		old, misled := w.look(w.leader), w.look(keeper)
		w.change(func() { w.believes[w.leader], w.believes[keeper], w.leader = old, misled, other })
		if _, err := ask(keeper); !errors.Is(err, errUnconfirmed) {
			w.Error("the keeper of a deposed leader gets", err)
		}
	})
}
