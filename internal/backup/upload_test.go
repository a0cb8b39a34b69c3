package backup

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// history is the committed log of one cell of an application that stores text under keys.
// As a Store it is every cell's.
type history struct {
	entries []cell.Entry
	epoch   cell.Epoch
	trimmed cell.Position
	cut     uint64
	told    *msg.BackupReport
	// ahead is the error of its home's wall clock.
	ahead time.Duration
	// digested gives its entries and views digests, which is slow.
	digested bool
	// origin and inherited are those of a restored cell: its Meta's, and the digest of the rows that are in no entry.
	origin    cell.Mark
	inherited uint64
	digests
}

func (h *history) add(changes kv.Changes) {
	e := cell.Entry{Epoch: h.epoch, Changes: changes}
	if h.digested && len(changes) > 0 {
		var tally integrity.Tally
		before := memoryView{h.state(), h}
		must(0, changes.Each(func(key, value []byte) { tally.Change(key, must(before.Get(key)), value) }))
		e.Digest = tally.AppendDigest(nil, before.Digest())
	}
	h.entries = append(h.entries, e)
}

func (h *history) put(key, value string) { h.add(kv.Changes{}.Add([]byte(key), []byte(value))) }

func (h *history) at(p cell.Position) cell.Mark {
	return cell.Mark{Epoch: h.entries[p-1].Epoch, Position: p}
}

func (h *history) Applied() cell.Mark { return h.at(cell.Position(len(h.entries))) }

func (h *history) state() kv.Memory {
	state := kv.Memory{}
	for _, e := range h.entries {
		must(0, state.Apply(e.Changes))
	}
	return state
}

type memoryView struct {
	kv.Memory
	*history
}

func (v memoryView) Digest() (total uint64) {
	for key, value := range v.Memory {
		if v.digested {
			total += integrity.Hash([]byte(key), value)
		}
	}
	return total + v.inherited
}

func (memoryView) Close() error { return nil }

func (h *history) View(cell.ID) (View, error) { return memoryView{h.state(), h}, nil }

func (h *history) Marks(context.Context) (marks [cell.Count]cell.Mark, _ error) {
	marks[0] = h.Applied()
	return marks, nil
}

func (h *history) Homes(context.Context) ([cell.Count]bool, error) {
	return [cell.Count]bool{true}, nil
}

func (*history) Forces(context.Context) (forced [cell.Count]cell.Epoch, _ error) { return forced, nil }

func (h *history) Entries(_ context.Context, _ cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	switch {
	case after.Position < h.trimmed:
		return nil, replica.ErrTrimmed
	case after.Position >= last.Position || h.at(after.Position) != after:
		return nil, replica.ErrNotInLog
	}
	return h.entries[after.Position : after.Position+1], nil
}

func (h *history) Cut(n uint64) {
	h.add(replica.Meta{Cut: n, Origin: h.origin, At: replica.Stamp{UnixMicro: time.Now().Add(h.ahead).UnixMicro()}}.Changes())
}

func (h *history) Standstill(context.Context, cell.ID) (cell.Mark, uint64, error) {
	return h.Applied(), 0, nil
}

func (h *history) Now() time.Time { return time.Now().Add(h.ahead) }

func (h *history) Tell(m msg.Message) { h.told = m.(*msg.BackupReport) }

// bench runs an Uploader a step at a time, and a feed on what it uploads.
type bench struct {
	*testing.T
	*history
	folder   string
	archive  *archive.Archive
	uploader *Uploader
	head     msg.Head
	feed     cell.Mark
	fed      map[string]string
	notes    int
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, history: &history{epoch: 1}, folder: filepath.Join(t.TempDir(), "archive"), fed: map[string]string{}}
	b.archive = must(archive.Create(t.Context(), "file://"+b.folder, "app"))
	b.newHome()
	b.put("first", "1")
	b.round()
	return b
}

func (b *bench) newHome() { b.uploader = NewUploader(b.history, slog.New(slog.DiscardHandler)) }

// round is a cut, and the uploads that follow it.
func (b *bench) round() {
	b.cut++
	b.uploader.Hear(&msg.BackupOrder{Archive: b.archive.ID, URL: b.archive.URL, Cut: b.cut, Heads: []msg.Head{b.head}})
	j := b.uploader.current()
	b.uploader.uploadBundles(b.Context(), j)
	if b.told.Failure == "" {
		b.uploader.uploadSnapshots(b.Context(), j)
	}
	for _, h := range b.told.Heads {
		b.head = h
	}
}

var textTable = cellgate.Table{Columns: []string{"key", "value"}, Row: func(key, value []byte) ([]any, error) {
	return []any{string(key), string(value)}, nil
}}

// check demands that after one more cut an export, and the feed, give exactly the state at its mark.
func (b *bench) check(snapshots, notes int) {
	b.Helper()
	want := map[string]string{}
	for key, value := range b.state() {
		if replica.IsAppKey([]byte(key)) {
			want[key] = string(value)
		}
	}
	b.round()
	b.put("first", fmt.Sprint("after cut ", b.cut))
	m, _ := archive.ManifestOf([]msg.Head{b.head})
	if m == nil || m.Cut != b.cut {
		b.Fatalf("cut %d cannot be restored from %+v", b.cut, b.head)
	}
	reader := must(b.archive.Read(m))
	defer reader.Close()
	read := func(after cell.Mark, into map[string]string) cell.Mark {
		var out bytes.Buffer
		w := &rowWriter{Export: &Export{Table: textTable, Format: CSV, Out: &out, Note: func(string) { b.notes++ }}}
		end := must(w.writeCell(b.Context(), reader, 0, position{Mark: after}))
		for line := range strings.Lines(out.String() + string(w.chunk)) {
			key, value, _ := strings.Cut(strings.Trim(line, "\"\n"), `","`)
			into[key] = value
		}
		return end.Mark
	}
	whole := map[string]string{}
	read(cell.Mark{}, whole)
	b.feed = read(b.feed, b.fed)
	maps.DeleteFunc(b.fed, func(key, _ string) bool { return want[key] == "" }) // A feed tells of no deletes.
	if !maps.Equal(whole, want) || !maps.Equal(b.fed, want) {
		b.Errorf("the state has %d keys, the export %d and the feed %d, or their values differ", len(want), len(whole), len(b.fed))
	}
	if found := must(filepath.Glob(b.folder + "/*/snapshots/*/*")); len(found) != snapshots || b.notes != notes {
		b.Errorf("%d snapshots were taken, and the feed started again %d times", len(found), b.notes)
	}
}

func TestNewHomeGoesOnFromTheArchive(t *testing.T) {
	b := newBench(t)
	b.put("gone", "soon")
	b.check(1, 0)
	known := b.head
	b.put("gone", "")
	b.round()
	// The old home's last report never came.
	b.head, b.epoch = known, 2
	b.newHome()
	b.put("second", "2")
	b.check(1, 0)
}

func TestOutageIsMadeUpFromTheLogOrElseASnapshot(t *testing.T) {
	b := newBench(t)
	b.check(1, 0)
	outage := func(key string) {
		must(0, os.Rename(b.folder, b.folder+".away"))
		b.put(key, "in the outage")
		if b.round(); b.told.Failure == "" {
			t.Error("the failure is not reported")
		}
		must(0, os.Rename(b.folder+".away", b.folder))
	}
	outage("short")
	b.check(1, 0)
	outage("long")
	b.trimmed = b.Applied().Position
	b.round()
	b.check(2, 1)
}

func TestForceStartsANewSnapshot(t *testing.T) {
	b := newBench(t)
	kept := len(b.entries)
	b.put("lost", "by the force")
	b.check(1, 0)
	b.entries, b.epoch = b.entries[:kept], 5
	b.newHome()
	b.put("second", "2")
	b.round()
	b.check(2, 1)
}

// The clock stands still, or on a slow machine the order would lapse during one round.
func TestLongLogGetsASnapshotAndLaterExpires(t *testing.T) { synctest.Test(t, longLog) }

func longLog(t *testing.T) {
	b := newBench(t)
	b.check(1, 0)
	for i := range minLogBytes>>20 + 1 {
		b.put(fmt.Sprint("large", i), strings.Repeat("x", 1<<20))
	}
	b.round()
	b.round()
	if len(b.head.Snapshots) != 2 || b.head.Snapshots[1].Parts < 2 {
		t.Fatalf("the snapshots are %+v", b.head.Snapshots)
	}
	heads := make([]msg.Head, cell.Count)
	for id := range heads {
		heads[id] = b.head
	}
	m, _ := archive.ManifestOf(heads)
	must(0, b.archive.PutManifest(t.Context(), m))
	must(0, b.archive.PutRetention(t.Context(), archive.Retention{}))
	must(0, b.archive.PutManifest(t.Context(), &archive.Manifest{Cut: 1, Heads: heads}))
	must(0, b.archive.NewExpirer().Expire(t.Context(), archive.Retention{}, m, func() error { return nil }))
	b.check(1, 1)
}

func TestRestoreStartsANewSnapshot(t *testing.T) {
	b := newBench(t)
	b.check(1, 0)
	b.add(replica.Meta{Cut: b.cut, Closed: true}.Changes().Add([]byte("later"), []byte("2")).Add([]byte("sooner"), []byte("1")))
	b.add(replica.Meta{Cut: b.cut}.Changes())
	b.round()
	b.check(2, 1)
}
