package store

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

type heldMiss chan struct{}

func (m heldMiss) Fetch() error { <-m; return nil }

func TestAStuckDiskShowsAsAStallAndCostsQueriesBeforeWrites(t *testing.T) {
	w, disk := newWorker(&store{pump: new(wire.Pump)}), make(heldMiss)
	for range maxReaders {
		w.StartRead(replica.DiskRead{Miss: disk, Urgent: true})
	}
	w.StartRead(replica.DiskRead{Miss: disk})
	w.StartRead(replica.DiskRead{Miss: disk, Urgent: true})
	time.Sleep(2 * maxReadWait)
	if stall := w.readers.stall(clock.Now()); stall < 2*maxReadWait {
		t.Errorf("the stall is %v", stall)
	}
	close(disk)
	w.readers.running.Wait()
	done := w.doneReads.take()
	for _, r := range done {
		if errors.Is(r.err, replica.ErrDiskBusy) == r.Urgent {
			t.Errorf("a read with Urgent %v ended with %v", r.Urgent, r.err)
		}
	}
	if stall := w.readers.stall(clock.Now()); len(done) != maxReaders+2 || stall != 0 || !w.due.Load() {
		t.Errorf("%d reads ended, the stall is %v, and the worker's due %v", len(done), stall, w.due.Load())
	}
}

func TestQueriesLeaveASlowDisksQueueShortForWrites(t *testing.T) {
	w, disk, done := newWorker(&store{pump: new(wire.Pump)}), make(heldMiss), make(heldMiss)
	for range 10 * maxReaders {
		w.StartRead(replica.DiskRead{Miss: disk, Urgent: true, Query: true})
	}
	w.StartRead(replica.DiskRead{Miss: done, Urgent: true})
	done <- struct{}{} // The write is at the disk, though no query has ended.
	w.readers.mu.Lock()
	if w.readers.queries > minQueries {
		t.Errorf("%d queries are at the disk", w.readers.queries)
	}
	w.readers.mu.Unlock()
	close(disk)
	w.readers.running.Wait()
	if ended := len(w.doneReads.take()); ended != 10*maxReaders+1 {
		t.Errorf("%d reads ended", ended)
	}
}

func TestOneHungReadShowsAsAStallThoughOthersEnd(t *testing.T) {
	w, hung, quick := newWorker(&store{pump: new(wire.Pump)}), make(heldMiss), make(heldMiss)
	w.StartRead(replica.DiskRead{Miss: twiceHeldMiss{hung}, Urgent: true, Query: true})
	hung <- struct{}{}
	began := clock.Now()
	for range 3 { // Only one of them at a time is at the disk, so the first has ended by the last.
		w.StartRead(replica.DiskRead{Miss: quick, Urgent: true, Query: true})
		quick <- struct{}{}
	}
	if stall := w.readers.stall(began + time.Minute); stall < time.Minute {
		t.Errorf("after a minute, the stall is %v", stall)
	}
	close(hung)
	w.readers.running.Wait()
	if stall := w.readers.stall(clock.Now()); stall != 0 {
		t.Errorf("once it has ended, the stall is %v", stall)
	}
}

// twiceHeldMiss lets a test see that its fetch has begun.
type twiceHeldMiss struct{ held heldMiss }

func (m twiceHeldMiss) Fetch() error { return errors.Join(m.held.Fetch(), m.held.Fetch()) }
