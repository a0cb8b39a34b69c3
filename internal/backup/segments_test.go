package backup

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// sealingHome gives a bench's uploader views of a real engine, in which table l is append-only.
type sealingHome struct {
	*bench
	engine    *storage.Engine
	flushEach int
	// place is the folder of its cold history.
	place string
	reads garbledPlace
	// uploaded counts the rows of segments that it has given. At stopAt, the cell moves on.
	uploaded, stopAt int
}

func (b *bench) newSealingHome(flushEach int) *sealingHome {
	h := &sealingHome{bench: b, flushEach: flushEach, place: filepath.Join(b.TempDir(), "history")}
	place := must(archive.NewPlace("file://" + h.place))
	must(0, place.Begin(b.Context()))
	h.reads.Place = place
	places := cold.NewPlaces(nil, &h.reads)
	history := state.HistoryConfig{Places: func(cell.ID) *cold.Places { return places }}
	h.engine = must(storage.Open("/data", storage.Options{FS: vfs.NewMem(), Schema: kv.Schema{AppendOnly: "l"}, FanIn: 4, History: history}))
	b.Cleanup(func() { must(0, h.engine.Close()) })
	b.uploader = NewUploader(h, slog.New(slog.DiscardHandler))
	return h
}

func (h *sealingHome) View(cell.ID) (View, error) {
	c, _ := h.engine.Copy(0)
	for at, _ := h.engine.States().Describe(0); at != h.Applied(); {
		next := h.at(min(at.Position+cell.Position(h.flushEach), h.Applied().Position))
		must(0, c.Apply(h.entries[at.Position:next.Position], next))
		h.engine.Flush()
		synctest.Wait()
		at = next
	}
	return countedView{must(h.engine.States().View(0)), h}, nil
}

type countedView struct {
	*state.View
	home *sealingHome
}

func (countedView) Provisional() bool { return false }

func (v countedView) AuditSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error {
	if v.home.stopAt > 0 && v.home.uploaded >= v.home.stopAt {
		return errOvertaken
	}
	return v.View.AuditSegment(g, func(key, value []byte) { v.home.uploaded++; visit(key, value) }, rest)
}

func (b *bench) post(rows int) {
	for range rows {
		b.put(fmt.Sprint("l", len(b.entries)*7919%100_003), fmt.Sprint("line ", len(b.entries)))
	}
}

// makeDue has the next round take a snapshot.
func (b *bench) makeDue() {
	b.rounds(1)
	b.uploader.current().cells[0].head.LogBytes = 1 << 40
}

// renew has a new snapshot taken, and returns a cut that rests on it, with the one cell in every place.
// That cut must hold the right rows, and give them in order.
func (b *bench) renew() *archive.Manifest {
	b.Helper()
	began := time.Now()
	b.makeDue()
	want := b.state()
	maps.DeleteFunc(want, func(key string, _ []byte) bool { return key[0] != 'l' })
	b.rounds(3)
	m, _ := archive.ManifestOf(slices.Repeat([]msg.Head{b.head}, cell.Count))
	if m == nil || m.Snapshot(0).UnixMicro <= began.UnixMicro() {
		b.Fatalf("it has no new snapshot: %+v, %s", b.head, b.told.Failure)
	}
	reader := must(b.archive.Read(m))
	defer reader.Close()
	restored := kv.Memory{}
	must(0, reader.Changes(b.Context(), 0, 0, func(key, value []byte) error { return restored.Apply(kv.Changes{}.Add(key, value)) }))
	delete(restored, "first")
	if !maps.EqualFunc(restored, want, slices.Equal) {
		b.Fatalf("a restore has %d rows, of %d", len(restored), len(want))
	}
	left := slices.Sorted(maps.Keys(want))
	must(0, reader.Keys(b.Context(), 0, "l", true, func(key, value []byte) error {
		if next := left[len(left)-1]; string(key) != next || !slices.Equal(value, want[next]) {
			return fmt.Errorf("%s=%s comes in place of %s", key, value, next)
		}
		left = left[:len(left)-1]
		return nil
	}))
	if len(left) > 0 {
		b.Fatalf("an export lacks %d rows", len(left))
	}
	return m
}

func (b *bench) segmentObjects() []string {
	return must(filepath.Glob(filepath.Join(b.folder, "*", "segments", "*", "*", "*", "0*")))
}

func TestASnapshotUploadsLittleMoreThanWhatIsNew(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.post(20_000)
		b.newSealingHome(70)
		b.renew()
		// The next home has other segments. An old log replaces one row and deletes another.
		h := b.newSealingHome(110)
		b.put(fmt.Sprint("l", 50*7919%100_003), "replaced")
		b.put(fmt.Sprint("l", 51*7919%100_003), "")
		for range 5 {
			b.post(1000)
			b.renew()
		}
		if h.uploaded > 3*5000 {
			t.Errorf("it uploaded %d rows for 5,000 new ones", h.uploaded)
		}
	})
}

func TestTheNextHomeGoesOnWithASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.post(10_000)
		first := b.newSealingHome(70)
		first.stopAt = 7000
		b.makeDue()
		b.rounds(2)
		next := b.newSealingHome(110)
		b.renew()
		if first.uploaded < first.stopAt || next.uploaded > 5000 {
			t.Errorf("of 10,000 rows they uploaded %d and %d", first.uploaded, next.uploaded)
		}
	})
}

func TestASegmentThatTheArchiveLosesIsFoundAndAloneUploadedAgain(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"missing": os.Remove,
		"damaged": func(path string) error { return os.Truncate(path, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t)
				ctx, checker, h := t.Context(), b.archive.NewChecker(), b.newSealingHome(1000)
				b.post(3000)
				m := b.renew()
				must(0, b.archive.PutManifest(ctx, m))
				inventory, _, err := b.archive.TakeInventory(ctx, time.Time{}, nil)
				watch := b.archive.NewSegmentWatch()
				must(0, watch.Adder()(ctx, m))
				listed := func() bool {
					missing, _, err := watch.Look(ctx, m.Cut, time.Time{})
					return len(must(missing, err)) == 0
				}
				if !must(checker.Listed(ctx, m)) || !listed() || err != nil {
					t.Fatal("a sound cut is not listed:", err)
				}
				must(0, harm(b.segmentObjects()[0]))
				_, shrunk, err := b.archive.TakeInventory(ctx, time.Time{}, inventory)
				if name == "missing" && (listed() || shrunk == "") {
					t.Error("the listings do not show the loss:", err)
				}
				if len(must(checker.Audit(ctx, m, []cell.ID{0}))) == 0 {
					t.Fatal("the audit passes")
				}
				h.uploaded = 0
				if faults := must(checker.Audit(ctx, b.renew(), []cell.ID{0})); len(faults) > 0 || h.uploaded > 2000 {
					t.Errorf("after %d rows more, the audit finds %v", h.uploaded, faults)
				}
			})
		})
	}
}

func TestRetentionKeepsASegmentWhileAnyCutNeedsIt(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.newSealingHome(50)
		ctx, expirer, retention := t.Context(), b.archive.NewExpirer(), archive.Retention{Period: 10 * time.Second, Since: time.Now()}
		must(0, b.archive.PutRetention(ctx, retention))
		var cuts []*archive.Manifest
		removed := 0
		for range 12 {
			b.post(300)
			m := b.renew()
			must(0, b.archive.PutManifest(ctx, m))
			removed += len(b.segmentObjects())
			must(0, expirer.Expire(ctx, retention, m, func() error { return nil }))
			removed -= len(b.segmentObjects())
			cuts = append(cuts[max(0, len(cuts)-2):], m)
			for _, kept := range cuts {
				if faults := must(b.archive.NewChecker().Audit(ctx, kept, []cell.ID{0})); len(faults) > 0 {
					t.Fatalf("cut %d: %v", kept.Cut, faults)
				}
			}
		}
		if removed == 0 {
			t.Error("no segment has expired")
		}
	})
}

// A home that has been replaced leaves the list of a snapshot that no cut has, and it sorts last.
func TestASnapshotReusesNothingThatIsAboutToExpire(t *testing.T) {
	for _, gap := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t)
			b.newSealingHome(50)
			ctx, retention := t.Context(), archive.Retention{Period: time.Second, Since: time.Now()}
			must(0, b.archive.PutRetention(ctx, retention))
			b.post(300)
			first := b.renew()
			abandoned, _, err := b.archive.Reusable(ctx, &first.Heads[0])
			must(0, errors.Join(err, b.archive.PutManifest(ctx, first)))
			var undo []func()
			for _, path := range b.segmentObjects() { // A short listing has them all uploaded again.
				undo = append(undo, harm(path, false))
			}
			second := b.renew()
			for _, putBack := range undo {
				putBack()
			}
			must(0, b.archive.PutManifest(ctx, second))
			must(0, b.archive.PutSegmentList(ctx, &msg.Snapshot{Name: b.archive.NameSnapshot(0, b.head.Seq)}, &archive.SegmentList{Segments: abandoned}))
			b.rounds(5)
			newest, _ := archive.ManifestOf(slices.Repeat([]msg.Head{b.head}, cell.Count))
			must(0, b.archive.PutManifest(ctx, newest))
			if gap {
				b.post(1)
				b.trimmed = b.Applied().Position
				b.rounds(1)
			}
			next := b.renew()
			must(0, b.archive.NewExpirer().Expire(ctx, retention, newest, func() error { return b.archive.PutManifest(ctx, next) }))
			if _, err := os.Stat(filepath.Join(b.folder, abandoned[0].Folder)); err == nil {
				t.Error("the first segments have not expired")
			}
			if faults := must(b.archive.NewChecker().Audit(ctx, next, []cell.ID{0})); len(faults) > 0 {
				t.Errorf("a cut that was announced during an expiry: %v", faults)
			}
		})
	}
}
