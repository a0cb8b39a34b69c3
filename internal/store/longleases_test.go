package store

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

// slowFolder gains its mark at the end of a write, and loses it at the start of one.
type slowFolder struct {
	marked atomic.Bool
	fault  error
}

func (f *slowFolder) LongLeasesMarked() bool { return f.marked.Load() }

func (f *slowFolder) MarkLongLeases(out bool) error {
	f.marked.Store(false)
	time.Sleep(300 * time.Millisecond)
	f.marked.Store(out && f.fault == nil)
	return f.fault
}

// leaseWatch fails its test at any moment at which a kill would leave a long lease out, and no mark.
type leaseWatch struct {
	*testing.T
	longLeases
	folder   slowFolder
	outUntil time.Time
}

func (w *leaseWatch) begin() (end func()) { return w.start(&w.folder, slog.New(slog.DiscardHandler)) }

func (w *leaseWatch) pass(d time.Duration, asking bool) (granted bool) {
	for until := time.Now().Add(d); time.Now().Before(until) && !w.Failed(); time.Sleep(time.Millisecond) {
		if asking && w.ask() {
			granted, w.outUntil = true, time.Now().Add(replica.MaxLease)
		}
		if left := time.Until(w.outUntil); left > 0 && !w.folder.marked.Load() {
			w.Errorf("a long lease has %v left, and the folder has no mark", left)
		}
	}
	return granted
}

func TestAFolderIsMarkedWhileALongLeaseIsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &leaseWatch{T: t}
		end := w.begin()
		w.pass(100*time.Millisecond, true)
		w.pass(2*time.Second, false)
		if w.folder.marked.Load() {
			t.Error("one slow answer has marked the folder")
		}
		for _, after := range []string{"the overload", "a stop"} {
			granted := w.pass(2*time.Second, true)
			if !granted {
				t.Error("an overload got no long lease")
			}
			rest := 13 * time.Second
			if after == "a stop" {
				rest = 2 * time.Second
				go end()
			}
			w.pass(rest, after == "a stop")
			if w.folder.marked.Load() {
				t.Errorf("the mark is left after %s", after)
			}
		}
	})
}

func TestAKilledStoresMarkGoesOnceItsLeasesHaveRunOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &leaseWatch{T: t, outUntil: time.Now().Add(replica.MaxLease)}
		w.folder.marked.Store(true)
		go w.begin()() // This start fails at once.
		w.pass(2*time.Second, false)
		if w.folder.marked.Load() {
			t.Error("the mark is left")
		}
	})
}

func TestAFolderThatCannotBeMarkedAllowsNoLongLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &leaseWatch{T: t}
		w.folder.fault = syscall.ENOSPC
		defer w.begin()()
		granted := w.pass(5*time.Second, true)
		if granted {
			t.Error("one was granted")
		}
	})
}
