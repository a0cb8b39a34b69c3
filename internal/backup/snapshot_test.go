package backup

import (
	"cmp"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// digests says how a history's audits go. The zero one passes.
type digests struct {
	provisional bool
	verdict     error
}

func (v memoryView) Provisional() bool { return v.provisional }

func (memoryView) SealedDigest() uint64 { return 0 }

func (memoryView) Unindexed() bool { return false }

func (memoryView) Cold() *cold.History { return nil }

func (memoryView) Segments() []*segment.Segment { return nil }

func (memoryView) AuditSegment(*segment.Segment, func(key, value []byte), func() error) error {
	return errors.ErrUnsupported
}

func (v memoryView) AuditHot(visit func(key, value []byte), rest func() error) (err error) {
	must(0, v.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		visit(key, value)
		err = rest()
		return err == nil
	}))
	return cmp.Or(err, v.verdict)
}

// rounds runs so many, a second apart, and returns the number of snapshots in the head.
func (b *bench) rounds(n int) int {
	for range n {
		b.round()
		time.Sleep(time.Second)
	}
	return len(b.head.Snapshots)
}

// withoutSnapshot has a cell whose log was trimmed before it was uploaded.
func withoutSnapshot(t *testing.T, d digests) *bench {
	b := newBench(t)
	b.put("second", "2")
	b.digests, b.trimmed = d, b.Applied().Position
	return b
}

// The next home has the right value.
func TestAStateIsArchivedOnlyIfItAddsUpToTheLogsDigests(t *testing.T) {
	for name, d := range map[string]digests{"wrong": {verdict: integrity.ErrWrong}, "provisional": {provisional: true}} {
		synctest.Test(t, func(t *testing.T) {
			b := withoutSnapshot(t, d)
			right := b.entries[0].Changes
			b.entries[0].Changes = kv.Changes{}.Add([]byte("first"), []byte("wrong"))
			if b.rounds(20) != 0 {
				t.Errorf("a %s state is in %+v", name, b.head.Snapshots)
			}
			b.newHome()
			b.entries[0].Changes, b.digests = right, digests{}
			if b.rounds(3) == 0 {
				t.Fatal("the cell is not backed up")
			}
			m, _ := archive.ManifestOf([]msg.Head{b.head})
			reader := must(b.archive.Read(m))
			defer reader.Close()
			must(0, reader.Keys(t.Context(), 0, "", false, func(key, value []byte) error {
				if string(value) == "wrong" {
					t.Errorf("the archive has the wrong value of %q", key)
				}
				return nil
			}))
		})
	}
}

func TestOnlyFirstSnapshotsTakeAnIdleStoresCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.uploader.IdleCores = func() int { return 3 }
		rested := func() time.Duration {
			began := time.Now()
			_ = b.uploader.rests(t.Context(), b.uploader.current(), new(uploaded))(time.Millisecond)
			return time.Since(began)
		}
		if spare, rest := b.uploader.spareCores(), rested(); spare != 0 || rest == 0 {
			t.Errorf("with a snapshot of every cell, %d cores are spare and a step earns a rest of %v", spare, rest)
		}
		b.uploader.Hear(&msg.BackupOrder{Archive: b.archive.ID, URL: b.archive.URL, Cut: b.cut, Heads: []msg.Head{{Cell: 1}}})
		if spare, rest := b.uploader.spareCores(), rested(); spare != 3 || rest != 0 {
			t.Errorf("while a cell has none, %d cores are spare and a step earns a rest of %v", spare, rest)
		}
	})
}

func TestSnapshotsGiveWayToCallersAndStillEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		rested := func(slowdown time.Duration) time.Duration {
			b.uploader.Slowdown = func() time.Duration { return slowdown }
			began := time.Now()
			_ = b.uploader.rests(t.Context(), b.uploader.current(), new(uploaded))(time.Millisecond)
			return time.Since(began)
		}
		if calm, full := rested(1), rested(8); calm != firstRest*time.Millisecond || full != 8*calm {
			t.Errorf("a step earns a rest of %v on a calm store, and %v on a full one", calm, full)
		}
		b.head = msg.Head{}
		b.newHome()
		b.uploader.Slowdown = func() time.Duration { return 8 }
		b.round()
		b.round()
		if len(b.head.Snapshots) == 0 {
			t.Error("a full store takes no snapshot")
		}
	})
}
