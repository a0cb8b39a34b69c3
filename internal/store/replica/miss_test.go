package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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

func (appender) Preload(tx kv.Tx, _ replica.Stamp, _ []byte) { tx.Put([]byte("k"), []byte("dry")) }

func (appender) PreloadBatch(kv.Tx, replica.Stamp, cell.ID, []byte) {}

func (a appender) PreloadAck(tx kv.Tx, at replica.Stamp, _ cell.ID, _ []byte) { a.Preload(tx, at, nil) }

func (appender) PreloadTimer(kv.Tx, replica.Stamp, time.Duration, []byte) {}

func (s alarmStore) PreloadTimer(tx kv.Tx, _ replica.Stamp, _ time.Duration, name []byte) {
	if slices.Contains(s.cell.cold, string(name)) {
		s.missNext(1)
	}
	if string(name) == "panic" {
		panic("a bug")
	}
	tx.Delete(name)
}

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

func TestTimersWaitForTheirRowsTogetherAndKeepTheirOrder(t *testing.T) {
	a := newAlarms(t)
	for _, name := range []string{"t1", "t2", "t3", "t4"} {
		a.write(name + " 1s")
	}
	a.play("run 990ms")
	home := a.home()
	home.missNext(0)
	a.cold = []string{"t2", "t4"}
	if a.play("run 1s"); a.fires != 1 || len(home.reads) != 2 {
		t.Fatalf("%d timers have fired, and %d reads begun", a.fires, len(home.reads))
	}
	a.cold = nil
	home.endReads(nil)
	if a.expectFires("t4", 0, a.script.now+calmDelay); a.fires != 4 {
		t.Errorf("%d timers have fired", a.fires)
	}
}

// settler counts its settlements.
type settler struct {
	*store
	appender
	settled *int
}

func (s settler) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return s, nil }

func (s settler) Settle(kv.Tx, replica.Stamp, cell.ID, []byte) error { *s.settled++; return nil }

func TestAnAcknowledgementWaitsForItsRows(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a, settled := s.named("a"), 0
	a.group = replica.NewGroup(s.now, a.self, settler{store: a, settled: &settled}, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	a.missNext(1)
	a.group.Step(s.now, msg.To(s.named("c").self.Store), &msg.OutboxAck{Cell: theCell, From: theCell + 1})
	if got := s.play(t, "write a y\nrun 200ms"); got != "write a y: done y\n" || settled != 0 {
		t.Errorf("during the read, %d were settled, and a write gave %q", settled, got)
	}
	a.endReads(nil)
	if s.play(t, "run 200ms"); settled != 1 {
		t.Errorf("after the read, %d were settled", settled)
	}
}

func TestOldLogIsFetchedWhileWritesGoOn(t *testing.T) {
	s := idleCell(t)
	a, spare := s.named("a"), s.named("c")
	s.play(t, "cut c\nwrite a y\nrun 3s")
	a.missNext(1)
	s.play(t, "heal c\nrun 2s")
	if got := s.play(t, "write a z\nrun 1s"); got != "write a z: done xyz\n" || len(a.reads) != 1 || spare.report.Last == a.report.Last {
		t.Fatalf("with %d reads under way, a write gave %q, and the spare is at %v", len(a.reads), got, spare.report.Last)
	}
	a.endReads(nil)
	if s.play(t, "run 2s"); spare.report.Last != a.report.Last {
		t.Errorf("the spare is at %v, and the home at %v", spare.report.Last, a.report.Last)
	}
}

func TestAStandbyReadsForAllItsWaitingAppendsAtOnce(t *testing.T) {
	s := idleCell(t)
	b := s.named("b")
	b.disk.Copy(theCell).Misses = func() bool { return true }
	s.play(t, "write a y!\nrun 5ms\nwrite a z!\nrun 60ms")
	first := len(b.reads)
	b.endReads(nil)
	if s.play(t, "run 10ms"); first < 2 || len(b.reads) != first {
		t.Errorf("the Appends began with %d reads, and went on with %d", first, len(b.reads))
	}
	for _, r := range b.reads {
		if r.For != replica.ForAccepted {
			t.Errorf("a standby's read has class %d", r.For)
		}
	}
}

// payees has a batch read a row for each of its bytes, and counts its runs.
type payees struct {
	*store
	appender
	dryRuns, runs int
}

func (p *payees) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return p, nil }

func (*payees) OfCommand(keys kv.Changes, _ []byte) kv.Changes { return keys }

func (*payees) OfBatch(keys kv.Changes, batch []byte) kv.Changes {
	for _, payee := range batch {
		keys = keys.Add([]byte{'p', payee}, nil)
	}
	return keys
}

func (p *payees) PreloadBatch(tx kv.Tx, _ replica.Stamp, _ cell.ID, batch []byte) {
	p.dryRuns++
	_ = p.OfBatch(nil, batch).Each(func(key, _ []byte) { _, _ = tx.Get(key) })
}

func (p *payees) Receive(kv.Tx, replica.Stamp, cell.ID, []byte) ([]byte, error) {
	p.runs++
	return nil, nil
}

// coldDisk has a row in memory once a read that missed it has ended.
type coldDisk struct {
	replica.Disk
	warm   map[string]bool
	trying bool
	miss   replica.Miss
}

type coldRow struct {
	disk *coldDisk
	key  string
}

func (r coldRow) Fetch() error { r.disk.warm[r.key] = true; return nil }

func (d *coldDisk) MayMiss() bool        { return true }
func (d *coldDisk) BeginTry()            { d.trying, d.miss = true, nil }
func (d *coldDisk) EndTry() replica.Miss { d.trying = false; return d.miss }

func (d *coldDisk) Get(key []byte) ([]byte, error) {
	if d.trying && d.miss == nil && key[0] == 'p' && !d.warm[string(key)] {
		d.miss = coldRow{d, string(key)}
	}
	if d.trying && d.miss != nil {
		return nil, errors.New("not in memory")
	}
	return d.Disk.Get(key)
}

func TestABatchForManyColdRowsIsNotRunAgainForEach(t *testing.T) {
	const rows = 200
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a := s.named("a")
	app, stored := &payees{store: a}, a.disk.Stored(theCell)
	stored.Disk, stored.Guesser = &coldDisk{Disk: stored.Disk, warm: map[string]bool{}}, app
	a.group = replica.NewGroup(s.now, a.self, app, []replica.Stored{stored})
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	batch := &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: theCell + 1}
	for payee := range byte(rows) {
		batch.Body = append(batch.Body, payee)
	}
	a.group.Step(s.now, msg.To(s.named("c").self.Store), batch)
	waits, fetched := 0, 0
	for s.play(t, "run 10ms"); len(a.reads) > 0; s.play(t, "run 10ms") {
		waits, fetched = waits+1, fetched+len(a.reads)
		for _, r := range a.reads {
			_ = r.Fetch()
		}
		a.endReads(nil)
	}
	if app.runs != 1 || app.dryRuns > 3 || waits > rows/10 || fetched != rows {
		t.Errorf("it ran %d times, after %d dry runs and %d waits for %d rows", app.runs, app.dryRuns, waits, fetched)
	}
}
