package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// BenchmarkHistory grows one copy's history by transfers, with the memory that it would have in a full store, and
// then reads it. Use -benchtime=10000000x. It reports, for each transfer:
//
//	worker-ns       CPU of logging and applying its entries, and of making them up
//	background-ns   CPU of writing the log, and of flushes, compactions, merges and indexing
//	written-B       what those write, and each part of that by itself: see meter
//	padding-B       what syncs add, since they write whole pages
//	stored-B        what stays on the disk
//
// It also gives the time to load the state at a start, its memory, and the longest pause of a worker,
// and, for a new key, an account's newest page and any page, the mean and 99th percentile of reads from files.
// Their times are with the kernel's cache full, and with it emptied.
func BenchmarkHistory(b *testing.B) {
	for _, shape := range []struct {
		name                          string
		accounts, flushEach, syncEach int
		memory                        int64
		keys                          keyForm
	}{
		{"peak", 156_000, 15_000, 16, 32 << 20, hexKeys},
		{"calm", 156_000, 1_000, 2, 32 << 20, hexKeys},
		{"tenfold", 1_600_000, 50_000, 64, 256 << 20, hexKeys},
		{"client", 156_000, 15_000, 16, 256 << 20, clientKeys},
		{"load", 156_000, 15_000, 16, 256 << 20, loadKeys},
	} {
		b.Run(shape.name, func(b *testing.B) {
			dir, w, disk := b.TempDir(), newTransfers(shape.accounts, shape.keys), &meter{FS: vfs.Default}
			seedState(b, vfs.Default, dir, 1, w.seed)
			began := time.Now()
			e, err := Open(dir, Options{FS: disk, LogBytes: 256 << 20, MemoryBytes: shape.memory, Schema: transferSchema, AccessHints: kv.AccessHints{Resident: "ac"}})
			must(b, err)
			defer e.Close()
			e.States().Expect(1, state.ReadNow)
			await(b, func() bool { return !e.States().Cold()[1] })
			loading := time.Since(began)
			w.grow(b, e, shape.flushEach, shape.syncEach)
			disk.report(b, e.Stats().LogWrittenBytes)
			b.ReportMetric(float64(loading.Milliseconds()), "load-ms")
			b.ReportMetric(float64(e.Stats().ImageBytes)/float64(shape.accounts), "resident-B/account")
			w.measureReads(b, &e.copies[1], func() { dropCaches(b, dir) })
		})
	}
}

// This is the benchmark's "client" at a tenth of its size. The padding of syncs is not counted.
func TestATransferWritesAtMost2kBOverItsCopies(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `three copies wrote \d{4} bytes`) {
		return
	}
	const count, copies, aim = 150_000, 3, 2000
	w, disk := newTransfers(15_600, clientKeys), &meter{FS: vfs.NewMem()}
	seedState(t, disk.FS, "/data", 1, w.seed)
	e, err := Open("/data", Options{FS: disk, LogBytes: 32 << 20, Schema: transferSchema})
	must(t, err)
	for range count {
		w.write(t, e, 1500, 16)
	}
	await(t, func() bool { return e.Stats().Merges >= 4 })
	logged := e.Stats().LogWrittenBytes
	must(t, e.Close())
	disk.add("log", int(logged))
	if each := copies * disk.total() / count; each > aim {
		t.Errorf("three copies wrote %d bytes for each transfer", each)
	}
}

// Reads of files are what a long history adds to a request. The longer one here is over ten times the memory, and none of it goes cold.
func TestAHistoryAHundredTimesAsLongCostsAFifthMoreAtMost(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `payments and pages took \d+ reads, and then \d+`) {
		return
	}
	const accounts, count = 1560, 1500
	dir, w := t.TempDir(), newTransfers(accounts, clientKeys)
	seedState(t, vfs.Default, dir, 1, w.seed)
	e, err := Open(dir, Options{LogBytes: 32 << 20, MemoryBytes: 1 << 20, Schema: transferSchema})
	must(t, err)
	defer e.Close()
	readsAfter := func(transfers int) uint64 {
		for w.written < transfers {
			w.write(t, e, count, count)
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		return readCalls(t, func() {
			for i := range accounts {
				_, err := e.copies[1].Get(append(w.rowsKey('k', i), w.newKey()...))
				must(t, err)
				w.readPage(t, &e.copies[1], i, w.versions[i])
			}
		})
	}
	if young, old := readsAfter(count), readsAfter(100*count); 5*old > 6*young {
		t.Errorf("payments and pages took %d reads, and then %d", young, old)
	}
}

var transferSchema = kv.Schema{AppendOnly: "k", Numbered: "l"}

// transfers makes entries with the shapes and sizes of the wallet's. Two in ten go to busy accounts, by Zipf's law.
type transfers struct {
	rng      *rand.Rand
	keys     keyForm
	cursors  [cell.Count][]byte
	ids      []string
	versions []uint64
	at       cell.Mark
	total    uint64
	tally    integrity.Tally
	entries  [3]cell.Entry
	// written counts transfers, and the next sync follows number syncAt.
	written, syncAt int
}

// keyForm is a kind of idempotency key: a prefix, and so many letters at random.
type keyForm struct {
	prefix, letters string
	length          int
}

// The last two are like those of package client, and of `cellgate load`.
var (
	hexKeys    = keyForm{"", "0123456789abcdef", 32}
	clientKeys = keyForm{"", "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", 26}
	loadKeys   = keyForm{"hq0c2k9x1s-", "0123456789abcdefghijklmnopqrstuvwxyz", 6}
)

func newTransfers(accounts int, keys keyForm) *transfers {
	w := &transfers{rng: rand.New(rand.NewPCG(1, 2)), keys: keys, versions: make([]uint64, accounts), at: cell.Seeded}
	for i := range accounts {
		w.ids = append(w.ids, "user-"+strconv.Itoa(i*256+w.rng.IntN(256)))
	}
	slices.Sort(w.ids)
	return w
}

func (w *transfers) seed(put func(key, value []byte) error) (err error) {
	for i := 0; i < len(w.ids) && err == nil; i++ {
		err = put(w.account(i))
		w.total += integrity.Hash(w.account(i))
	}
	return err
}

func (w *transfers) pick() int {
	if w.rng.IntN(10) < 2 {
		return int(math.Pow(float64(len(w.ids)), w.rng.Float64())) * 7919 % len(w.ids)
	}
	return w.rng.IntN(len(w.ids))
}

func (w *transfers) account(i int) (key, value []byte) {
	random := rand.NewPCG(uint64(i), w.versions[i]).Uint64()
	return append([]byte("a"), w.ids[i]...), appendNumbers(nil, 1e6+random%1e5, w.versions[i], 1.8e15+random%1e11)
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, n)
	}
	return to
}

func (w *transfers) rowsKey(table byte, i int) []byte {
	return append(append([]byte{table}, w.ids[i]...), 0)
}

func (w *transfers) lineKey(i int, version uint64) []byte {
	return record.Descending.Append(w.rowsKey('l', i), version)
}

func (w *transfers) newKey() []byte {
	key := append(make([]byte, 0, len(w.keys.prefix)+w.keys.length), w.keys.prefix...)
	for range w.keys.length {
		key = append(key, w.keys.letters[w.rng.IntN(len(w.keys.letters))])
	}
	return key
}

func (w *transfers) put(e *cell.Entry, key, old, value []byte) {
	e.Changes = kv.Changes(e.Changes).Add(key, value)
	w.tally.Change(key, old, value)
}

func (w *transfers) post(e *cell.Entry, i, other int, key, message []byte) {
	_, old := w.account(i)
	w.versions[i]++
	id, value := w.account(i)
	w.put(e, id, old, value)
	line := appendNumbers(nil, 3, w.rng.Uint64N(1e4), 1e6+w.rng.Uint64N(1e5), 1.8e15+uint64(w.at.Position)*3001, uint64(len(key)))
	w.put(e, w.lineKey(i, w.versions[i]), nil, slices.Concat(line, key, []byte{13}, []byte(w.ids[other]), message))
}

// next returns the debit, credit and settlement that one transfer brings a cell, on average.
func (w *transfers) next() []cell.Entry {
	payer, payee, key := w.pick(), w.pick(), w.newKey()
	id := record.Ascending.Append([]byte("o\x01\x02"), uint64(w.at.Position))
	message := kv.Changes{}.Add([]byte(w.ids[payer]), []byte(w.ids[payee])).Add(key, id[len(id)-1:]) // The last stands for the amount.
	for i := range w.entries {
		e := &w.entries[i]
		e.Epoch, e.Changes, w.at = 2, e.Changes[:0], cell.Mark{Epoch: 2, Position: w.at.Position + 1}
		w.tally.Reset()
		switch i {
		case 0:
			w.post(e, payer, payee, key, id[2:])
			w.put(e, append(w.rowsKey('k', payer), key...), nil, appendNumbers(nil, w.versions[payer], 0))
			w.put(e, id, nil, message)
		case 1:
			w.post(e, w.pick(), w.pick(), w.newKey(), nil)
			from, cursor := w.rng.IntN(cell.Count), appendNumbers(nil, 2, w.rng.Uint64N(1<<24))
			w.put(e, []byte{'c', byte(from)}, w.cursors[from], cursor)
			w.cursors[from] = cursor
		default:
			w.put(e, id, message, nil)
		}
		e.Digest, w.total = w.tally.AppendDigest(e.Digest[:0], w.total), w.tally.Total(w.total)
	}
	return w.entries[:]
}

// write gives the engine one more transfer, and returns how long that held up the worker.
func (w *transfers) write(t testing.TB, e *Engine, flushEach, syncEach int) time.Duration {
	entries, at := w.next(), time.Now()
	e.copies[1].Append(w.at.Position-2, entries[:1])
	e.copies[1].Append(w.at.Position-1, entries[1:]) // A settlement waits for company.
	must(t, e.copies[1].Apply(entries, w.at))
	took := time.Since(at)
	w.written++
	if w.written >= w.syncAt {
		must(t, e.log.Sync())
		w.syncAt = w.written + syncEach/2 + w.rng.IntN(syncEach+1)
	}
	if w.written%flushEach == 0 {
		e.Flush()
		e.copies[1].Trim(w.at.Position)
	}
	return took
}

func (w *transfers) grow(b *testing.B, e *Engine, flushEach, syncEach int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	background := func() time.Duration { return processorTime(b) - timeOf(b, syscall.RUSAGE_THREAD) - collectorTime() }
	began, worked, stored := background(), timeOf(b, syscall.RUSAGE_THREAD), e.Stats().TableBytes
	var longest time.Duration
	for b.Loop() {
		longest = max(longest, w.write(b, e, flushEach, syncEach))
	}
	e.Flush()
	for last := uint64(0); last != writtenKiB(b); time.Sleep(3 * time.Second) {
		last = writtenKiB(b)
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-apply-ms")
	b.ReportMetric(float64(background()-began)/float64(b.N), "background-ns")
	b.ReportMetric(float64(timeOf(b, syscall.RUSAGE_THREAD)-worked)/float64(b.N), "worker-ns")
	b.ReportMetric(float64(e.Stats().TableBytes-stored)/float64(b.N), "stored-B")
}

// collectorTime is the garbage collector's, nearly all of which is for the benchmark's own garbage.
func collectorTime() time.Duration {
	samples := []metrics.Sample{{Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"}}
	metrics.Read(samples)
	return time.Duration((samples[0].Value.Float64() + samples[1].Value.Float64()) * float64(time.Second))
}

func writtenKiB(b *testing.B) uint64 {
	self, err := procfs.Self()
	must(b, err)
	io, err := self.IO()
	must(b, err)
	return io.WChar >> 10
}

func dropCaches(b *testing.B, dir string) {
	for _, path := range find(b, vfs.Default, dir, "") {
		if file, err := vfs.Default.Open(path); err == nil {
			must(b, errors.Join(files.DropCache(file), file.Close()))
		}
	}
}

func (w *transfers) measureReads(b *testing.B, c *Copy, dropCaches func()) {
	const samples, coldSamples = 5000, 200
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for name, read := range map[string]func(i int){
		"key": func(i int) {
			if value, err := c.Get(append(w.rowsKey('k', i), w.newKey()...)); value != nil || err != nil {
				b.Fatalf("a new key has %q, %v", value, err)
			}
		},
		"page":     func(i int) { w.readPage(b, c, i, w.versions[i]) },
		"old-page": func(i int) { w.readPage(b, c, i, w.rng.Uint64N(w.versions[i]+1)) },
	} {
		counts, total := make([]uint64, samples), uint64(0)
		for n := range counts {
			counts[n] = readCalls(b, func() { read(w.pick()) }) - readCalls(b, func() {})
			total += counts[n]
		}
		began := time.Now()
		for range 10 * samples {
			read(w.pick())
		}
		b.ReportMetric(float64(time.Since(began).Microseconds())/(10*samples), name+"-µs")
		slices.Sort(counts)
		b.ReportMetric(float64(total)/samples, name+"-reads")
		b.ReportMetric(float64(counts[samples*99/100]), name+"-p99-reads")
		defer func() {
			dropCaches()
			began := time.Now()
			for range coldSamples {
				read(w.pick())
			}
			b.ReportMetric(float64(time.Since(began).Microseconds())/coldSamples, name+"-cold-µs")
		}()
	}
}

func (w *transfers) readPage(b testing.TB, c kv.Layered, i int, next uint64) {
	for end, began := next-min(next, 20), uint64(0); next > end; {
		if next == began {
			b.Fatalf("%s lacks version %d", w.ids[i], next)
		}
		began = next
		must(b, fetching(b.Context(), func() error {
			return c.ScanOlder(w.lineKey(i, next), w.lineKey(i, end), func(key, _ []byte) bool {
				if !bytes.Equal(key, w.lineKey(i, next)) {
					b.Errorf("%s has %q for version %d", w.ids[i], key, next)
				}
				next--
				return true
			})
		}))
	}
}

// readCalls counts this thread's calls to read files, during some work and in counting them.
func readCalls(b testing.TB, work func()) uint64 {
	fs, err := procfs.NewDefaultFS()
	must(b, err)
	thread, err := fs.Thread(syscall.Getpid(), syscall.Gettid())
	must(b, err)
	before, err := thread.IO()
	work()
	after, errAfter := thread.IO()
	must(b, errors.Join(err, errAfter))
	return after.SyscR - before.SyscR
}
