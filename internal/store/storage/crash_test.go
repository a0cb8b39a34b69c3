package storage

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

var crashSeeds = flag.Int("crash-seeds", 6, "how many random histories TestCrashAtAnyPoint runs")

const modelCells = 3

// crashSchema has its append-only rows replaced and deleted like the others, as an old log may.
var crashSchema = kv.Schema{AppendOnly: "b", Numbered: "d"}

// modelCopy is what a copy holds after some write. Its slices are never changed.
type modelCopy struct {
	record  cell.Record
	span    cell.Span
	entries []cell.Entry
}

// modelState is a state that a copy has had.
type modelState struct {
	applied cell.Mark
	values  kv.Memory
}

// image is a disk as a crash left it, and what had been promised by then.
type image struct {
	fs     *vfs.MemFS
	synced replica.Ticket
	// oldest is the first of each copy's states that may still be found.
	oldest [modelCells]int
}

// history drives an engine at random beside a model, and takes images of its disk
// between random file operations, those of the background included.
type history struct {
	*testing.T
	rng    *rand.Rand
	engine *Engine
	now    [modelCells]modelCopy
	// after holds the copies after each of the test's writes.
	after   [][modelCells]modelCopy
	tickets []replica.Ticket
	states  [modelCells][]modelState
	epoch   cell.Epoch
	work    *segmentWork
	// While receiving is set, the link to a segment that takes unlinkable to zero fails.
	receiving  atomic.Bool
	unlinkable atomic.Int64

	mu       sync.Mutex
	promised image
	images   []image
}

// segmentWork counts what all the histories have done.
type segmentWork struct{ merges, indexes atomic.Uint64 }

// guardedFS keeps a crash out of two calls in which MemFS takes its locks in the
// wrong order, and would deadlock with CrashClone.
type guardedFS struct {
	vfs.FS
	crashing *sync.Mutex
}

func (fs guardedFS) Link(from, to string) error {
	fs.crashing.Lock()
	defer fs.crashing.Unlock()
	return fs.FS.Link(from, to)
}

func (fs guardedFS) Lock(name string) (io.Closer, error) {
	fs.crashing.Lock()
	defer fs.crashing.Unlock()
	return fs.FS.Lock(name)
}

func TestCrashAtAnyPoint(t *testing.T) {
	var work segmentWork
	t.Cleanup(func() {
		if !t.Failed() && (work.merges.Load() == 0 || work.indexes.Load() == 0) {
			t.Errorf("segments were merged %d times and indexed %d", work.merges.Load(), work.indexes.Load())
		}
	})
	for seed := range *crashSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{T: t, rng: rand.New(rand.NewPCG(uint64(seed), 0)), epoch: 2, work: &work}
			for id := range h.states {
				h.states[id] = []modelState{{values: kv.Memory{}}}
			}
			// Each life starts from a crash in the one before.
			for fs, life := vfs.NewCrashableMem(), 0; life < 3; life++ {
				fs = h.live(fs)
			}
		})
	}
}

func (h *history) live(fs *vfs.MemFS) *vfs.MemFS {
	h.after, h.tickets, h.images = [][modelCells]modelCopy{h.now}, []replica.Ticket{0}, nil
	h.promised = image{}
	crashes := rand.New(rand.NewPCG(h.rng.Uint64(), 0))
	crash := func(odds int) (latest int) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if crashes.IntN(odds) == 0 {
			im := h.promised
			im.fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashes.IntN(3), RNG: crashes})
			h.images = append(h.images, im)
		}
		return len(h.images) - 1
	}
	h.engine = open(h, Options{
		FS: errorfs.Wrap(guardedFS{fs, &h.mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crash(60)
			}
			if op.Kind == errorfs.OpLink && h.receiving.Load() && strings.Contains(op.Path, "segment-") && h.unlinkable.Add(-1) == 0 {
				return os.ErrNotExist
			}
			return nil
		})),
		Synced:      func(t replica.Ticket) { h.promise(func(im *image) { im.synced = t }) },
		Damaged:     func(id cell.ID, err error) { h.Errorf("cell %d: %v", id, err) },
		AccessHints: kv.AccessHints{Resident: "a"},
		// Too little memory for filters has the segments indexed.
		Schema: crashSchema, FanIn: 2 + h.rng.IntN(2), MemoryBytes: []int64{256, 4 << 20}[h.rng.IntN(2)],
	})
	demands := rand.New(rand.NewPCG(uint64(len(h.states[0])), 1))
	for range 200 {
		h.engine.States().Expect(cell.ID(demands.IntN(modelCells)), state.Demand(demands.IntN(3)))
		h.step(cell.ID(h.rng.IntN(modelCells)))
	}
	last := crash(1)
	stats := h.engine.Stats()
	h.work.merges.Add(stats.Merges)
	h.work.indexes.Add(stats.IndexBuilds)
	must(h, h.engine.Close())
	for i, im := range h.images {
		if i != last {
			h.check(im)
		}
	}
	h.now, h.states = h.check(h.images[last])
	return h.images[last].fs
}

func (h *history) promise(change func(*image)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.promised)
}

func (h *history) wrote(t replica.Ticket) {
	h.after, h.tickets = append(h.after, h.now), append(h.tickets, t)
}

func (h *history) state(id cell.ID) modelState { return h.states[id][len(h.states[id])-1] }

// settled notes that no crash may undo a copy's present state.
func (h *history) settled(id cell.ID) {
	n := len(h.states[id]) - 1
	h.promise(func(im *image) { im.oldest[id] = n })
}

func (h *history) step(id cell.ID) {
	c, m := &h.engine.copies[id], &h.now[id]
	switch n := h.rng.IntN(100); {
	case n < 40:
		h.append(c, m)
	case n < 60:
		h.apply(c, m)
	case n < 68:
		m.record = cell.Record{Cell: id, Epoch: m.record.Epoch + 1}
		h.wrote(c.SaveRecord(m.record))
	case n < 78:
		c.Trim(h.state(id).applied.Position)
	case n < 88:
		must(h, errors.Join(h.engine.shorten(), h.engine.log.Prepare()))
	case n < 93:
		flush(h, h.engine, id)
		h.settled(id)
	case n < 94:
		h.loseSegment(c)
	case n < 96:
		must(h, c.Install(snapshotOf(h, h.engine, id)))
		h.settled(id)
	case n < 98:
		m.span, m.entries = cell.Span{Beneath: h.state(id).applied}, nil
		h.wrote(c.Reset(m.span.Beneath))
	default:
		m.span, m.entries = cell.Span{}, nil
		h.states[id] = append(h.states[id], modelState{values: kv.Memory{}})
		h.wrote(c.Erase(n == 99))
		h.settled(id)
	}
	h.compare(c, h.state(id).values)
}

func (h *history) append(c *Copy, m *modelCopy) {
	keep := m.span.Last().Position
	if floor := max(h.state(c.id).applied.Position, m.span.Beneath.Position); keep > floor && h.rng.IntN(4) == 0 {
		keep -= 1 + cell.Position(h.rng.IntN(int(keep-floor)))
		h.epoch++
	}
	m.span = m.span.Clone()
	m.span.Truncate(keep)
	entries := make([]cell.Entry, 1+h.rng.IntN(4))
	for i := range entries {
		changes := kv.Changes{}
		for range h.rng.IntN(4) {
			changes = changes.Add(h.key(), fmt.Append(nil, h.rng.Uint64())[:h.rng.IntN(8)])
		}
		entries[i] = cell.Entry{Epoch: h.epoch, Changes: changes}
		m.span.Append(h.epoch)
	}
	m.entries = slices.Concat(m.entries[:keep-m.span.Beneath.Position], entries)
	h.wrote(c.Append(keep+1, entries))
}

// loseSegment installs a snapshot, which finds that one of the segments that it would reuse has gone.
func (h *history) loseSegment(c *Copy) {
	h.unlinkable.Store(h.rng.Int64N(3) + 1)
	x, err := h.engine.States().Export(c.id)
	must(h, err)
	h.receiving.Store(true)
	s := receive(h, h.engine, c.id, x)
	h.receiving.Store(false)
	must(h, c.Install(s))
	h.settled(c.id)
}

func (h *history) key() []byte {
	n := h.rng.IntN(120)
	return fmt.Appendf(nil, "%c long shared prefix %d", 'a'+n%4, n)
}

func (h *history) apply(c *Copy, m *modelCopy) {
	s := h.state(c.id)
	if !m.span.Contains(s.applied) || s.applied == m.span.Last() {
		return
	}
	must(h, h.engine.log.Sync())
	entries, err := c.Entries(s.applied.Position+1, m.span.Last().Position, h.rng.IntN(1000))
	must(h, err)
	s.values = maps.Clone(s.values)
	for _, e := range m.entries[s.applied.Position-m.span.Beneath.Position:][:len(entries)] {
		must(h, s.values.Apply(e.Changes))
	}
	s.applied, _ = m.span.At(s.applied.Position + cell.Position(len(entries)))
	h.states[c.id] = append(h.states[c.id], s)
	must(h, c.Apply(entries, s.applied))
}

func (h *history) compare(c *Copy, want kv.Memory) {
	from, to := h.key(), h.key()
	got, err := dump(c, string(from), string(to))
	must(h, err)
	if expected, _ := dump(want, string(from), string(to)); got != expected {
		h.Fatalf("scan of %q to %q gave\n%s\nwant\n%s", from, to, got, expected)
	}
	if value, err := c.Get(from); err != nil || !reflect.DeepEqual(value, want[string(from)]) {
		h.Fatalf("%q is %q, %v; want %q", from, value, err, want[string(from)])
	}
}

// check opens an image. Its logs must be those after one write, no earlier than
// the last one synced, and each state one that the copy had and might still have.
func (h *history) check(im image) (found [modelCells]modelCopy, states [modelCells][]modelState) {
	fs := im.fs.CrashClone(vfs.CrashCloneCfg{})
	var complaints strings.Builder
	e := open(h, Options{FS: fs, Schema: crashSchema, Log: slog.New(slog.NewTextHandler(&complaints, &slog.HandlerOptions{Level: slog.LevelError}))})
	defer func() { must(h, e.Close()) }()
	if complaints.Len() > 0 {
		h.Fatalf("a crash was taken for damage: %s", &complaints)
	}
	for id := range found {
		c, saved := e.Copy(cell.ID(id))
		found[id] = modelCopy{record: saved.Record, span: saved.Log}
		if first := saved.Log.Beneath.Position + 1; first <= saved.Log.Last().Position {
			var err error
			found[id].entries, err = c.Entries(first, saved.Log.Last().Position, 1<<30)
			must(h, err)
		}
		text := mustDump(h, c)
		possible := h.states[id][im.oldest[id]:]
		i := slices.IndexFunc(possible, func(s modelState) bool { return s.applied == saved.Applied && mustDump(h, s.values) == text })
		if i < 0 {
			h.Fatalf("cell %d has a state at %v that it never had, or had durably left", id, saved.Applied)
		}
		states[id] = possible[i : i+1 : i+1]
	}
	for i, copies := range h.after {
		matches := i+1 == len(h.after) || h.tickets[i+1] > im.synced
		for id := range copies {
			matches = matches && found[id].isTrimmed(copies[id], h.states[id], states[id][0].applied)
		}
		if matches {
			return found, states
		}
	}
	h.Fatalf("no write from ticket %d on leaves the logs as %+v", im.synced, found)
	return found, states
}

// isTrimmed reports whether m is whole, less some entries whose Apply is durable.
// An erased state is no evidence against that: a crash in Erase may leave the log.
func (m modelCopy) isTrimmed(whole modelCopy, had []modelState, applied cell.Mark) bool {
	if m.record != whole.record || m.span.Last() != whole.span.Last() {
		return false
	}
	erased := slices.ContainsFunc(had[1:], func(s modelState) bool { return s.applied == cell.Mark{} })
	if m.span.Beneath.Position > max(whole.span.Beneath.Position, applied.Position) && (!erased || applied != cell.Mark{}) {
		return false
	}
	n := min(len(m.entries), len(whole.entries))
	return n == 0 || slices.EqualFunc(m.entries[len(m.entries)-n:], whole.entries[len(whole.entries)-n:], func(a, b cell.Entry) bool {
		return a.Epoch == b.Epoch && bytes.Equal(a.Changes, b.Changes) && bytes.Equal(a.Digest, b.Digest)
	})
}
