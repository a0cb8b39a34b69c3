package storage

import (
	"context"
	"fmt"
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
	"github.com/ferrowise/cellgate/kv"
)

func isColdFile(name string) bool {
	return coldindex.IsFile(name) || strings.HasPrefix(name, "directories-")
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

func (a *ager) lookUpNewKey() {
	if value, err := a.copies[1].Get(append(a.rowsKey('k', a.pick()), a.newKey()...)); value != nil || err != nil {
		a.Fatalf("a new key has %q, %v", value, err)
	}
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

// restart returns how long it took until a new key had been looked up.
func (a *ager) restart() time.Duration {
	must(a, a.Close())
	began := time.Now()
	var err error
	a.Engine, err = Open(a.dir, a.opts)
	must(a, err)
	a.lookUpNewKey()
	return time.Since(began)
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
// It prints its figures with none, 1, 10 and 100 periods cold, and one local. Use -benchtime=1x -v.
func BenchmarkColdHistory(b *testing.B) {
	disk := &meter{FS: vfs.Default}
	a := newAger(b, 6700, 50_000, Options{FS: disk, MemoryBytes: 32 << 20, AccessHints: kv.AccessHints{Resident: "ac"}})
	var logged uint64
	for _, volumes := range []int{0, 1, 10, 100} {
		a.age(volumes)
		time.Sleep(3 * time.Second) // For the index to be compacted.
		logged += a.Stats().LogWrittenBytes
		written := fmt.Sprintf("written for a transfer: log %d", int(logged)/a.written)
		for _, purpose := range purposes[1:] {
			written += fmt.Sprintf(", %s %d", purpose, disk.bytes[purpose]/a.written)
		}
		restarts := timesOf(15, a.restart)
		a.States().Expect(1, state.ReadNow)
		time.Sleep(3 * time.Second)
		fmt.Printf("%d cold payments at %.2f local bytes each; %s\n  a restart %v; %s\n  %s\n  %s\n", volumes*a.each, float64(a.coldBytes())/float64(max(1, volumes*a.each)),
			written, restarts[len(restarts)/2], a.measureProcess(), a.measureNewKeys(b), a.measureOldPages())
	}
}

func (a *ager) measureProcess() string {
	for range 5000 {
		a.lookUpNewKey()
	}
	runtime.GC()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	open, err := os.ReadDir("/proc/self/fd")
	must(a, err)
	return fmt.Sprintf("heap %d KiB; %d open files", memory.HeapAlloc>>10, len(open))
}

func (a *ager) measureNewKeys(b *testing.B) string {
	const count, uncachedCount = 100_000, 300
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var cached []time.Duration
	reads := readCalls(a, func() { cached = timesOf(count, timed(a.lookUpNewKey)) })
	uncached := timesOf(uncachedCount, func() time.Duration {
		dropCaches(b, a.dir)
		return timed(a.lookUpNewKey)()
	})
	return fmt.Sprintf("a new key: %.3f reads, median %v, p99 %v; from the disk %v, p99 %v", float64(reads)/count, cached[count/2], cached[count*99/100], uncached[uncachedCount/2], uncached[uncachedCount*99/100])
}

// measureOldPages restarts before each, so that nothing is cached.
func (a *ager) measureOldPages() string {
	const count = 400
	var mostReads int64
	a.place.delay.Store(int64(30 * time.Millisecond))
	defer a.place.delay.Store(0)
	times := timesOf(count, func() time.Duration {
		a.restart()
		i, before := a.pick(), a.place.reads.Load()
		took := timed(func() { a.readPage(a, &a.copies[1], i, a.rng.Uint64N(a.versions[i]+1)) })()
		mostReads = max(mostReads, a.place.reads.Load()-before)
		return took
	})
	return fmt.Sprintf("any page: at most %d reads of a place, median %v, p99 %v", mostReads, times[count/2], times[count*99/100])
}
