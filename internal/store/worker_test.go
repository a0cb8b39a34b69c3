package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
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

func TestChoresThatFindNoGapGoAheadOfTheNextRound(t *testing.T) {
	s := &store{pacer: newPacer()}
	s.pacer.manyCores = true
	l, w := &loop{store: s, agenda: &s.agenda}, newWorker(s)
	began := clock.Now() - maxChoreDelay
	w.usual, w.group = maxChoreDelay, replica.NewGroup(began, cell.Proc{}, w, nil)
	w.inbox.put([]arrival{{m: &msg.OutboxBatch{}}}, 1<<20)
	if !w.putsOffChores(began) || w.choresOverdue(began+maxChoreDelay-1) {
		t.Fatal("a batch should wait for the round's packets")
	}
	w.more, w.missedRound = true, true
	l.release(w)
	if !slices.Equal(l.chores, []*worker{w}) || len(l.turns) > 0 || l.roundDue() {
		t.Errorf("after %v the batch should be next, whatever else has come", maxChoreDelay)
	}
	s.syncEnded.Store(true)
	if !l.roundDue() {
		t.Error("what waited for a sync should not wait for chores too")
	}
}

// replyHost keeps a worker's replies, and drops all else that its copies say.
type replyHost struct {
	replica.Host
	replies []msg.Status
}

func (*replyHost) Learned(cell.Record) {}
func (*replyHost) Report(msg.Report)   {}

func (h *replyHost) Send(_ msg.Addr, m msg.Message) {
	if r, ok := m.(*msg.Reply); ok {
		h.replies = append(h.replies, r.Status)
	}
}

// A store that took requests first would keep its accepted writes waiting behind them.
func TestPeersAreServedBeforeCallers(t *testing.T) {
	w, host := newWorker(&store{pacer: newPacer(), engine: runningStore(t, 2).engine}), &replyHost{}
	w.group = replica.NewGroup(clock.Now(), cell.Proc{}, host, []replica.Stored{new(memdisk.Disk).Stored(0)})
	// The request would wait for its epoch, but the peer's later record makes it stale.
	w.inbox.put([]arrival{
		{m: &msg.Request{Epoch: 1, Timeout: time.Hour}, at: clock.Now()},
		{m: &msg.Notice{Record: cell.Record{Epoch: 2, State: cell.Isolated}}, at: clock.Now()},
	}, 1<<20)
	w.due.Store(true)
	w.turn(nil)
	if !slices.Equal(host.replies, []msg.Status{msg.Stale}) {
		t.Errorf("the replies are %v, want one that says stale", host.replies)
	}
}

func TestAReplyNamesItsStoresSite(t *testing.T) {
	w, reply := newWorker(&store{pacer: newPacer(), site: 2}), &msg.Reply{}
	w.poked = make(chan struct{}, 1)
	w.Send(msg.To(w.self.Store), reply)
	if reply.SiteNumber != 3 {
		t.Errorf("a store at the third site gives the number %d", reply.SiteNumber)
	}
}
