package storage

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	coldindex "github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

func isColdFile(name string) bool {
	return coldindex.IsFile(name) || cold.IsLocalFile(name)
}

// slowPlace counts its reads, and adds a delay to each.
type slowPlace struct {
	cold.Place
	delay, reads atomic.Int64
}

func (p *slowPlace) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	p.reads.Add(1)
	time.Sleep(time.Duration(p.delay.Load()))
	return p.Place.Get(ctx, name, offset, length)
}

// ager is one copy on a real disk, whose transfers go cold a period at a time. The last period stays local.
type ager struct {
	testing.TB
	*transfers
	*Engine
	dir   string
	opts  Options
	place *slowPlace
	// each is the transfers of a period, and ended has the rows of those that have ended.
	each     int
	ended    []*period.Period
	rowBytes int
}

func newAger(tb testing.TB, accounts, each int, opts Options) *ager {
	folder, err := archive.NewPlace("file://" + tb.TempDir())
	must(tb, err)
	must(tb, folder.Begin(tb.Context()))
	a := &ager{TB: tb, transfers: newTransfers(accounts, clientKeys), dir: tb.TempDir(), opts: opts, place: &slowPlace{Place: folder}, each: each}
	places := cold.NewPlaces(nil, a.place)
	a.opts.Schema, a.opts.LogBytes, a.opts.History.Places = transferSchema, 32<<20, func(cell.ID) *cold.Places { return places }
	seedState(tb, vfs.Default, a.dir, 1, a.seed)
	a.Engine, err = Open(a.dir, a.opts)
	must(tb, err)
	tb.Cleanup(func() { must(tb, a.Close()) })
	key, value := coldKeying.Row()
	a.logRow(key, nil, value)
	return a
}

func (a *ager) logRow(key, old, value []byte) {
	e := cell.Entry{Epoch: 2}
	a.tally.Reset()
	a.put(&e, key, old, value)
	e.Digest, a.total, a.at = a.tally.AppendDigest(nil, a.total), a.tally.Total(a.total), cell.Mark{Epoch: 2, Position: a.at.Position + 1}
	a.copies[1].Append(a.at.Position, []cell.Entry{e})
	must(a, a.log.Sync())
	must(a, a.copies[1].Apply([]cell.Entry{e}, a.at))
}

// age goes on until so many periods are cold.
func (a *ager) age(volumes int) {
	for len(a.ended) <= volumes {
		for range a.each {
			a.write(a, a.Engine, a.each/10, 16)
		}
		p := &period.Period{Number: uint32(len(a.ended) + 1), End: cell.Mark{Epoch: 2, Position: a.at.Position + 1}, Digests: a.copies[1].Digests()}
		key, value := p.Row()
		a.logRow(key, nil, value)
		a.ended = append(a.ended, p)
		if i := len(a.ended) - 2; i >= 0 {
			a.sendCold(i)
		}
	}
	a.Flush()
}

func (a *ager) sendCold(i int) {
	p := a.ended[i]
	v, err := a.States().BuildVolume(a.Context(), 1, i, p.End)
	must(a, err)
	key, old := p.Row()
	p.Volume = v.Encode()
	_, value := p.Row()
	a.logRow(key, old, value)
	a.rowBytes += len(key) + len(value)
	a.Flush()
	await(a, func() bool { return a.States().History(1).Adopted > i })
}

// coldBytes is all that the copy keeps for its cold rows.
func (a *ager) coldBytes() int64 {
	bytes := int64(a.rowBytes)
	for _, path := range find(a, vfs.Default, a.dir, "") {
		if info, err := os.Stat(path); err == nil && isColdFile(info.Name()) {
			bytes += info.Size()
		}
	}
	return bytes
}

// aged is an ager's state, opened by itself. A start also reads the log, which is as long at any age.
type aged struct {
	*ager
	folder *state.Folder
}

// stopped lends the state while the engine is closed.
func (a *ager) stopped(work func(*aged)) {
	must(a, a.Close())
	s := &aged{ager: a}
	s.restart()
	work(s)
	s.folder.Close()
	var err error
	a.Engine, err = Open(a.dir, a.opts)
	must(a, err)
}

// restart returns how long it took until a new key had been looked up.
func (s *aged) restart() time.Duration {
	if s.folder != nil {
		s.folder.Close()
	}
	return timed(func() {
		var err error
		s.folder, err = state.Open(state.Config{
			FS: vfs.Default, Dir: s.dir + "/" + stateDir, Log: slog.New(slog.DiscardHandler), MemoryBytes: s.opts.MemoryBytes, AccessHints: s.opts.AccessHints,
			Schema: s.opts.Schema, History: s.opts.History, Failed: func(err error) { s.Error(err) }, Damaged: func(_ cell.ID, err error) { s.Error(err) },
		})
		must(s, err)
		s.lookUpNewKey()
	})()
}

func (s *aged) lookUpNewKey() {
	if value, err := s.folder.Current(1).Get(append(s.rowsKey('k', s.pick()), s.newKey()...)); value != nil || err != nil {
		s.Fatalf("a new key has %q, %v", value, err)
	}
}

// readsOfNewKeys counts the reads of files.
func (s *aged) readsOfNewKeys(count int) uint64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return readCalls(s, func() {
		for range count {
			s.lookUpNewKey()
		}
	})
}

func (s *aged) openFiles() (count int) {
	open, err := os.ReadDir("/proc/self/fd")
	must(s, err)
	for _, fd := range open {
		if path, _ := os.Readlink("/proc/self/fd/" + fd.Name()); strings.HasPrefix(path, s.dir) {
			count++
		}
	}
	return count
}

// anyPage returns the reads of a place that it took.
func (s *aged) anyPage() int64 {
	i, before := s.pick(), s.place.reads.Load()
	s.readPage(s, s.folder.Current(1), i, s.rng.Uint64N(s.versions[i]+1))
	return s.place.reads.Load() - before
}

// The local rows are as many at either age. The longer history, as segments, would be over ten times the memory.
func TestAHundredTimesTheColdHistoryCostsNoMoreReads(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("it counts reads, and would take minutes under the race detector")
	}
	const keys = 2000
	a := newAger(t, 100, 1500, Options{MemoryBytes: 2 << 20})
	for _, volumes := range []int{1, 100} {
		a.age(volumes)
		a.stopped(func(s *aged) {
			await(t, func() bool { return s.readsOfNewKeys(keys) < keys*21/20 }) // Until then it is loading filters.
			for range 200 {
				if reads := s.anyPage(); reads > 2 {
					t.Errorf("with %d volumes, a page took %d reads of a place", volumes, reads)
				}
			}
		})
	}
	if bytes := a.coldBytes(); bytes > 12*100*1500 {
		t.Errorf("the cold payments take %d local bytes", bytes)
	}
}

// timesOf returns them sorted.
func timesOf(count int, work func() time.Duration) []time.Duration {
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = work()
	}
	slices.Sort(times)
	return times
}

func timed(work func()) func() time.Duration {
	return func() time.Duration {
		began := time.Now()
		work()
		return time.Since(began)
	}
}

// BenchmarkColdHistory ages a copy by periods of 50,000 transfers, at one transfer in four days for each account if a period is a month.
// It prints its figures with none, 1, 10 and 100 periods cold, and one local. Use -benchtime=1x.
func BenchmarkColdHistory(b *testing.B) {
	disk := &meter{FS: vfs.Default}
	a := newAger(b, 6700, 50_000, Options{FS: disk, MemoryBytes: 32 << 20, AccessHints: kv.AccessHints{Resident: "ac"}})
	var logged uint64
	for _, volumes := range []int{0, 1, 10, 100} {
		a.age(volumes)
		time.Sleep(3 * time.Second) // For the index to be compacted.
		logged += a.Stats().LogWrittenBytes
		a.stopped(func(s *aged) {
			fmt.Printf("%d cold payments, at %.2f local bytes each\n  written for a transfer: log %d", volumes*a.each, float64(a.coldBytes())/float64(max(1, volumes*a.each)), int(logged)/a.written)
			for _, purpose := range purposes[1:] {
				fmt.Printf(", %s %d", purpose, disk.bytes[purpose]/a.written)
			}
			fmt.Printf("\n  a start takes %v\n", timesOf(101, s.restart)[50])
			s.printProcess()
			s.printNewKeys(b)
			s.printPages()
		})
	}
}

func (s *aged) printProcess() {
	heap := func() int64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	s.folder.Close()
	s.folder = nil
	time.Sleep(time.Second) // Timers hold a closed one for a moment.
	before := heap()
	s.restart()
	s.folder.Expect(1, state.ReadNow)
	time.Sleep(3 * time.Second)
	s.readsOfNewKeys(5000)
	fmt.Printf("  it holds %d KiB and %d open files, %d of them segments\n", (heap()-before)>>10, s.openFiles(), s.folder.Stats().Segments)
}

func (s *aged) printNewKeys(b *testing.B) {
	const count, uncachedCount = 100_000, 300
	reads, cached := s.readsOfNewKeys(count), timesOf(count, timed(s.lookUpNewKey))
	uncached := timesOf(uncachedCount, func() time.Duration {
		dropCaches(b, s.dir+"/"+stateDir)
		return timed(s.lookUpNewKey)()
	})
	fmt.Printf("  a new key takes %.3f reads and %v, p99 %v; from the disk %v, p99 %v\n",
		float64(reads)/count, cached[count/2], cached[count*99/100], uncached[uncachedCount/2], uncached[uncachedCount*99/100])
}

// printPages restarts before each, so that no block is cached.
func (s *aged) printPages() {
	const count = 400
	var most int64
	s.place.delay.Store(int64(30 * time.Millisecond))
	defer s.place.delay.Store(0)
	times := timesOf(count, func() time.Duration {
		s.restart()
		return timed(func() { most = max(most, s.anyPage()) })()
	})
	fmt.Printf("  any page takes at most %d reads of a place, and %v, p99 %v\n", most, times[count/2], times[count*99/100])
}
