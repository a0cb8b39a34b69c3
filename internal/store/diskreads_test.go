package store

import (
	"errors"
	"slices"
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
		w.StartRead(replica.DiskRead{Miss: disk, For: replica.ForAccepted})
	}
	w.StartRead(replica.DiskRead{Miss: disk, For: replica.ForNewQuery})
	w.StartRead(replica.DiskRead{Miss: disk, For: replica.ForAccepted})
	wait := 2 * readRules[replica.ForNewQuery].patience
	time.Sleep(wait)
	if stall := w.readers.stall(clock.Now()); stall < wait {
		t.Errorf("the stall is %v", stall)
	}
	close(disk)
	w.readers.running.Wait()
	done := w.doneReads.take()
	for _, r := range done {
		if errors.Is(r.err, replica.ErrDiskBusy) != (r.For == replica.ForNewQuery) {
			t.Errorf("a read of class %d ended with %v", r.For, r.err)
		}
	}
	if stall := w.readers.stall(clock.Now()); len(done) != maxReaders+2 || stall != 0 || !w.due.Load() {
		t.Errorf("%d reads ended, the stall is %v, and the worker's due %v", len(done), stall, w.due.Load())
	}
}

func TestABusyDiskFinishesAcceptedWorkFirstAndRefusesWhatIsNew(t *testing.T) {
	const ms = time.Millisecond
	type taken struct {
		class replica.ReadClass
		late  bool
	}
	for waited, want := range map[time.Duration][]taken{
		50 * ms:     {{replica.ForAccepted, false}, {replica.ForNewWrite, false}, {replica.ForNewBatch, false}, {replica.ForBegunQuery, false}, {replica.ForNewQuery, false}},
		300 * ms:    {{replica.ForNewWrite, true}, {replica.ForNewQuery, true}, {replica.ForAccepted, false}, {replica.ForNewBatch, false}, {replica.ForBegunQuery, false}},
		time.Minute: {{replica.ForNewWrite, true}, {replica.ForNewBatch, true}, {replica.ForBegunQuery, true}, {replica.ForNewQuery, true}, {replica.ForAccepted, false}},
	} {
		d := &diskReaders{readers: maxReaders, movedAt: waited}
		for _, class := range []replica.ReadClass{replica.ForNewQuery, replica.ForBegunQuery, replica.ForNewWrite, replica.ForNewBatch, replica.ForAccepted} {
			d.start(diskRead{DiskRead: replica.DiskRead{For: class}})
		}
		var got []taken
		for r, late, ok := d.takeLocked(); ok; r, late, ok = d.takeLocked() {
			got = append(got, taken{r.For, late})
		}
		if !slices.Equal(got, want) {
			t.Errorf("after %v: %v, want %v", waited, got, want)
		}
	}
}

func TestQueriesLeaveASlowDisksQueueShortForWrites(t *testing.T) {
	w, disk, done := newWorker(&store{pump: new(wire.Pump)}), make(heldMiss), make(heldMiss)
	for range 10 * maxReaders {
		w.StartRead(replica.DiskRead{Miss: disk, For: replica.ForBegunQuery})
	}
	w.StartRead(replica.DiskRead{Miss: done, For: replica.ForNewWrite})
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
	w.StartRead(replica.DiskRead{Miss: twiceHeldMiss{hung}, For: replica.ForBegunQuery})
	hung <- struct{}{}
	began := clock.Now()
	for range 3 { // Only one of them at a time is at the disk, so the first has ended by the last.
		w.StartRead(replica.DiskRead{Miss: quick, For: replica.ForBegunQuery})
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
