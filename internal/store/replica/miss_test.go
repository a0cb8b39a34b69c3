package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

func (s *store) StartRead(r replica.DiskRead) bool {
	s.reads = append(s.reads, r)
	return true
}

// missNext has the store's next n tries miss.
func (s *store) missNext(n int) {
	s.disk.Copy(theCell).Misses = func() bool { n--; return n >= 0 }
}

func (s *store) endReads(err error) {
	for _, r := range s.reads {
		s.group.ReadDone(s.now, r, err)
	}
	s.reads = nil
}

func (appender) Preload(state kv.Reader, _ []byte) { _, _ = state.Get([]byte("k")) }

func (appender) PreloadBatch(kv.Reader, cell.ID, []byte) {}

func TestAMessageThatMissesRunsAfresh(t *testing.T) {
	for name, tc := range map[string]struct {
		store  string
		misses int
		lines  string
		// meanwhile is what happens while the disk reads, and afterwards what does once that has ended with err.
		meanwhile  string
		err        error
		afterwards string
	}{
		"a query lets a write pass, and sees it": {"a", 1, "read a\nwrite a y", "write a y: done xy\n", nil, "read a: done xy\n"},
		"a write takes effect once":              {"a", 1, "write a y\nwrite a z", "write a z: done xz\n", nil, "write a y: done xzy\n"},
		"a query needs a lease again":            {"a", 1, "read a\ncut b\nrun 400ms", "", nil, "read a: unavailable\n"},
		"a query needs its epoch again":          {"a", 1, "read a\nisolate\ntell a", "", nil, "read a: stale\n"},
		"a write needs its epoch again":          {"a", 1, "write a y\nisolate\ntell a", "", nil, "write a y: stale\n"},
		"a standby keeps the log's order":        {"b", 1, "write a y\nrun 5ms\nwrite a z", "", nil, "write a y: done xy\nwrite a z: done xyz\n"},
		"a busy disk costs a refusal":            {"a", 1, "read a", "", replica.ErrDiskBusy, "read a: overloaded\n"},
		"so does a read that never ends":         {"a", 2, "read a", "", nil, "read a: overloaded\n"},
		"a read that fails is not tried again":   {"a", 9, "read a", "", errors.New("I/O error"), "read a: done x\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := idleCell(t)
			s.named(tc.store).missNext(tc.misses)
			if got := s.play(t, tc.lines+"\nrun 60ms"); got != tc.meanwhile {
				t.Errorf("during the read: %q, want %q", got, tc.meanwhile)
			}
			s.named(tc.store).endReads(tc.err)
			if got := s.play(t, "run 2s"); got != tc.afterwards {
				t.Errorf("after the read: %q, want %q", got, tc.afterwards)
			}
		})
	}
}

type timedHost struct{ *store }

func (timedHost) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) {
	return timedAppender{}, nil
}

type timedAppender struct{ appender }

func (timedAppender) Fire(kv.Tx, replica.Stamp, time.Duration, []byte) error { return nil }

func (m timedAppender) QueryAt(state kv.Reader, _ time.Duration, query []byte) ([]byte, error) {
	return m.Query(state, query)
}

func TestAMachineWithTimersHasItsWritesPreloaded(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a := s.named("a")
	a.group = replica.NewGroup(s.now, a.self, timedHost{a}, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	a.missNext(1)
	if got := s.play(t, "write a y\nrun 60ms"); got != "" || len(a.reads) != 1 {
		t.Errorf("%d reads were started, and the write gave %q", len(a.reads), got)
	}
}
