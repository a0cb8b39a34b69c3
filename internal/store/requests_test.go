package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// On a shared core most of a turn is the wait for that core, whatever the batch. These times are a lab's, on two full cores.
func TestAStoreThatSharesItsCoreKeepsUpWithALoadThatFits(t *testing.T) {
	const fixed, each, apart = 80 * time.Millisecond, 60 * time.Microsecond, time.Second / 2000
	w := newWorker(&store{})
	var next time.Duration
	served := 0
	for now := time.Duration(0); now < 10*time.Second; now += fixed {
		for ; next <= now; next += apart {
			w.queue.Push(next, msg.Addr{}, &msg.Request{Cell: cell.ID(next / apart % cell.Count), Cost: 1, Timeout: time.Minute})
		}
		w.shedder.consult(now, &w.queue, admission.Unanswered{})
		w.queue.Sweep(func(msg.Addr, msg.Message) {})
		began := now
		w.serveBatch(func(run []arrival) time.Duration {
			served, now = served+len(run), now+time.Duration(len(run))*each
			return now - began
		})
	}
	if came := int(next / apart); served != came {
		t.Errorf("%d of %d requests were served, though all would take %d%% of its time", served, came, 100*each/apart)
	}
}

// A request that misses costs little at once, and fifty times that in later turns. A store that took all such
// requests as they came would have no queue to show its overload, and turns that outlast leases.
func TestAStoreShedsASurgeOfRequestsThatMissInMemory(t *testing.T) {
	const fixed, first, later, apart = time.Millisecond, 2 * time.Microsecond, 100 * time.Microsecond, time.Second / 40_000
	w := newWorker(&store{})
	w.readers.readers = maxReaders // So that none starts.
	var next, owed, longest time.Duration
	for now := time.Duration(0); now < 3*time.Second; now, owed = now+fixed+owed, 0 {
		for ; next <= now; next += apart {
			w.queue.Push(next, msg.Addr{}, &msg.Request{Cell: cell.ID(next / apart % cell.Count), Cost: 1, Timeout: 5 * time.Second})
		}
		w.shedder.consult(now, &w.queue, admission.Unanswered{})
		w.queue.Sweep(func(msg.Addr, msg.Message) {})
		began := now
		w.serveBatch(func(run []arrival) time.Duration {
			for range run {
				w.StartRead(replica.DiskRead{For: replica.ForNewQuery})
				now, owed = now+first, owed+later
			}
			return now - began
		})
		longest = max(longest, owed)
	}
	if admitted := w.shedder.admitted(); longest > 20*time.Millisecond || admitted > 0.5 {
		t.Errorf("a turn left %v of work for the next, and %.0f%% of four times the capacity is let in", longest, 100*admitted)
	}
}
