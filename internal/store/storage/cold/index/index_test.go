package index

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/bloom"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

const ample = 1 << 30

func noRest() error { return nil }

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// meter counts reads, and the bytes that are written.
type meter struct {
	vfs.FS
	reads, written atomic.Int64
}

type meteredFile struct {
	vfs.File
	*meter
}

func (m *meter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	return meteredFile{file, m}, err
}

func (m *meter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	return meteredFile{file, m}, err
}

func (f meteredFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

// rig is an index, and what it should hold.
type rig struct {
	testing.TB
	*Set
	rng     *rand.Rand
	digests []uint64
	// live has each fingerprint's volumes, oldest first, with repeats.
	live map[Fingerprint][]uint32
}

func newRig(tb testing.TB, fs vfs.FS, seed uint64) *rig {
	must(tb, errors.Join(fs.MkdirAll("cold", 0o700), files.SyncDir(fs, "")))
	s, err := Dir{FS: fs, Path: "cold"}.Open(nil)
	must(tb, err)
	r := &rig{TB: tb, Set: s, rng: rand.New(rand.NewPCG(seed, 1)), live: map[Fingerprint][]uint32{}}
	tb.Cleanup(func() { r.Release() })
	return r
}

func (r *rig) replace(s *Set, err error) {
	r.Helper()
	must(r, err)
	r.Release()
	r.Set = s
}

func (r *rig) fresh(n int) (entries []Entry) {
	for range n {
		entries = append(entries, Entry{Fingerprint: Fingerprint(r.rng.Uint64()), Volume: r.Volumes() + 1})
	}
	return entries
}

func digestOf(entries []Entry) (digest uint64) {
	for _, e := range entries {
		digest += e.Digest()
	}
	return digest
}

func filler(entries []Entry) func(func(Entry) error) error {
	return func(add func(Entry) error) error {
		for _, e := range entries {
			if err := add(e); err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *rig) note(entries []Entry) {
	r.digests = append(r.digests, digestOf(entries))
	for _, e := range entries {
		if volumes := r.live[e.Fingerprint]; e.Removes {
			i := slices.Index(volumes, e.Volume)
			r.live[e.Fingerprint] = slices.Delete(volumes, i, i+1)
		} else {
			r.live[e.Fingerprint] = append(volumes, e.Volume)
		}
	}
}

func (r *rig) add(entries []Entry, limit int) {
	r.Helper()
	r.note(entries)
	r.replace(r.withLimit(limit, digestOf(entries), noRest, filler(entries)))
}

// compare returns the first error of a lookup, and fails the test at a wrong answer.
func (r *rig) compare(s *Set) (failure error) {
	r.Helper()
	for f := range r.live {
		for _, f := range []Fingerprint{f, f + 1, f - 1} {
			want := slices.Compact(slices.DeleteFunc(slices.Clone(r.live[f]), func(v uint32) bool { return v > s.Volumes() }))
			slices.Reverse(want)
			if got, err := s.Find(f); err != nil {
				failure = err
			} else if !slices.Equal(got, want) {
				r.Fatalf("%x is in %v, want %v", f, got, want)
			}
		}
	}
	return failure
}

func TestItFindsWhatWasAddedAndNotRemoved(t *testing.T) {
	for seed := range uint64(3) {
		r := newRig(t, vfs.NewMem(), seed)
		for range 25 {
			entries, next := r.fresh(r.rng.IntN(1<<r.rng.IntN(11))), r.Volumes()+1
			for _, f := range slices.Sorted(maps.Keys(r.live)) {
				if volumes := r.live[f]; len(volumes) > 0 && r.rng.IntN(10) == 0 {
					entries = append(entries, Entry{f, volumes[r.rng.IntN(len(volumes))], true})
				}
				if r.rng.IntN(20) == 0 {
					entries = append(entries, Entry{f, next, false}, Entry{f, next, false})
				}
			}
			entries = append(entries, Entry{0, next, false}, Entry{math.MaxUint64, next, false})
			r.add(entries, 1<<(3+r.rng.IntN(10)))
			if r.rng.IntN(4) == 0 {
				r.replace(r.dir.Open(r.digests))
			}
			if r.rng.IntN(3) > 0 {
				r.replace(r.Compact(int64(r.rng.IntN(2000)), noRest))
			}
			if r.rng.IntN(5) == 0 {
				must(t, r.compare(r.Set))
			}
		}
		must(t, errors.Join(r.compare(r.Set), r.Audit(noRest)))
		if listed, _ := r.dir.FS.List("cold"); len(listed) != len(r.Files()) || int(r.Volumes()) != len(r.digests) {
			t.Fatalf("%d volumes left %v for %v", r.Volumes(), listed, r.Files())
		}
	}
}

func TestCrowdedFingerprintsSpillOverManyPages(t *testing.T) {
	r := newRig(t, vfs.NewMem(), 1)
	entries := r.fresh(300)
	for i := range 1500 {
		entries = append(entries, Entry{1 << 62, 1, false}, Entry{math.MaxUint64 - Fingerprint(i), 1, false})
	}
	r.add(entries, ample)
	must(t, r.compare(r.Set))
}

func TestANewKeyTakesOneReadAndAnEntryIsWrittenAFewTimes(t *testing.T) {
	const volumes, each, keys = 200, 400, 5000
	disk := &meter{FS: vfs.NewMem()}
	r := newRig(t, disk, 1)
	for range volumes {
		r.add(r.fresh(each), ample)
		r.replace(r.Compact(ample, noRest))
		if len(r.runs) > 7 {
			t.Fatalf("it has the runs %v", r.Files())
		}
	}
	size, memory := r.Usage()
	if size > 8*volumes*each || memory == 0 || memory > volumes*each/7 || disk.written.Load() > (growth+6)*size {
		t.Errorf("it has %d bytes and %d of filters, and wrote %d", size, memory, disk.written.Load())
	}
	for _, limit := range []int64{ample, 0} {
		r.replace(r.Compact(limit, noRest))
		disk.reads.Store(0)
		for _, e := range r.fresh(keys) {
			if found, err := r.Find(e.Fingerprint); err != nil || found != nil {
				t.Fatal(found, err)
			}
		}
		if _, memory := r.Usage(); memory > limit || disk.reads.Load() > keys+min(limit, keys/50) {
			t.Errorf("with %d of %d bytes, %d keys took %d reads", memory, limit, keys, disk.reads.Load())
		}
	}
}

func writeFile(tb testing.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(tb, err)
	_, err = file.Write(slices.Clone(data))
	must(tb, errors.Join(err, file.Close()))
}

func TestNoDamageHidesAFingerprint(t *testing.T) {
	fs := vfs.NewMem()
	r, other := newRig(t, fs, 1), newRig(t, vfs.NewMem(), 2)
	r.add(r.fresh(400), ample)
	other.add(other.fresh(400), ample)
	maps.DeleteFunc(r.live, func(f Fingerprint, _ []uint32) bool { return f%64 != 0 }) // A few on each page will do.
	path := r.runs[0].Path
	sound, err := files.ReadFile(fs, path)
	must(t, err)
	foreign, err := files.ReadFile(other.dir.FS, other.runs[0].Path)
	must(t, err)
	try := func(what string, data []byte) {
		writeFile(t, fs, path, data)
		s, err := r.dir.Open(r.digests)
		if err == nil {
			defer s.Release()
			if r.compare(s) == nil {
				t.Fatalf("no lookup failed with %s", what)
			}
			err = s.Audit(noRest)
		}
		if !errors.Is(err, files.ErrDamaged) {
			t.Fatalf("%s gave %v", what, err)
		}
	}
	for i := range sound {
		altered := slices.Clone(sound)
		altered[i] ^= 1 << (i % 8)
		try(fmt.Sprint("a flip in byte ", i), altered)
		try(fmt.Sprint("an end at byte ", i), sound[:i])
	}
	first, second, footer := sound[:pageBytes], sound[pageBytes:2*pageBytes], sound[2*pageBytes:]
	try("swapped pages", slices.Concat(second, first, footer))
	try("a lost page", slices.Concat(first, footer))
	try("a zeroed page", slices.Concat(first, make([]byte, pageBytes), footer))
	try("a page of another file", slices.Concat(foreign[:pageBytes], second, footer))
	try("another file", foreign)
}

func TestBadMemoryHidesNoFingerprint(t *testing.T) {
	r := newRig(t, vfs.NewMem(), 1)
	for _, n := range []int{2000, 50} {
		r.add(r.fresh(n), ample)
		r.replace(r.Compact(ample, noRest))
	}
	filter := *r.runs[1].filter.Load()
	filter[0] = bloom.Line{}
	if err := r.compare(r.Set); !errors.Is(err, integrity.ErrWrong) {
		t.Errorf("a cleared filter gave %v", err)
	}
	r.runs[1].filter.Store(nil)
	r.runs[0].homes--
	if r.compare(r.Set) == nil {
		t.Error("a changed shape went unseen")
	}
}

func TestEntriesThatAreNotTheLogsAreRefused(t *testing.T) {
	for _, limit := range []int{7, ample} {
		r := newRig(t, vfs.NewMem(), 1)
		entries := r.fresh(100)
		if _, err := r.withLimit(limit, digestOf(entries), noRest, filler(entries[1:])); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("a lost entry gave %v", err)
		}
		if listed, _ := r.dir.FS.List("cold"); len(listed) > 0 {
			t.Errorf("that left %v", listed)
		}
		r.add(entries, limit)
		r.digests = append(r.digests, Entry{7, 1, true}.Digest())
		r.replace(r.With(r.digests[1], noRest, filler([]Entry{{7, 1, true}})))
		_, errFind := r.Find(7)
		if _, err := r.Compact(0, noRest); !errors.Is(err, integrity.ErrWrong) || !errors.Is(errFind, integrity.ErrWrong) {
			t.Errorf("a removal of nothing gave %v and %v", errFind, err)
		}
	}
}

func TestARunIsRefusedIfALookupWouldMissAnEntry(t *testing.T) {
	r := newRig(t, vfs.NewMem(), 1)
	low, high := Entry{1, 1, false}, Entry{math.MaxUint64, 1, false}
	for what, fill := range map[string]func(*writer){
		"after its home":  func(w *writer) { w.endPage(false); w.add(low); w.add(high) },
		"before its home": func(w *writer) { w.add(low); w.endPage(true); w.entries = []Entry{high} },
	} {
		_, err := r.dir.write(name{0, 1, low.Digest() + high.Digest()}, 1000, true, noRest, func(w *writer) error { fill(w); return nil })
		if !errors.Is(err, errPage) {
			t.Errorf("an entry %s gave %v", what, err)
		}
	}
}

func TestRunsOfAnotherHistoryAreNotUsed(t *testing.T) {
	r := newRig(t, vfs.NewMem(), 1)
	r.add(r.fresh(10), ample)
	r.add(r.fresh(10), ample)
	r.replace(r.dir.Open([]uint64{r.digests[0], r.digests[1] + 1}))
	must(t, r.Tidy())
	if listed, _ := r.dir.FS.List("cold"); r.Volumes() != 1 || !slices.Equal(listed, r.Files()) {
		t.Errorf("%d volumes are indexed by %v", r.Volumes(), listed)
	}
}

func TestACrashAtAnyStepKeepsWhatWasAdded(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var r *rig
	var added uint32
	crash := func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			if r == nil {
				break
			}
			s, err := Dir{FS: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}), Path: "cold"}.Open(r.digests)
			must(t, err)
			must(t, errors.Join(s.Tidy(), r.compare(s), s.Audit(noRest)))
			if listed, _ := s.dir.FS.List("cold"); s.Volumes() < added || len(listed) != len(s.Files()) {
				t.Fatalf("%d volumes were added, and a crash left %v", added, listed)
			}
			s.Release()
		}
		return nil
	}
	r = newRig(t, errorfs.Wrap(disk, errorfs.InjectorFunc(crash)), 1)
	for _, n := range []int{40, 1, 1, 1} {
		r.add(r.fresh(n), 16)
		added++
		r.replace(r.Compact(ample, noRest))
	}
}

func TestTheFormatStays(t *testing.T) {
	r := newRig(t, vfs.NewMem(), 1)
	r.add(r.fresh(1000), ample)
	data, err := files.ReadFile(r.dir.FS, r.runs[0].Path)
	must(t, err)
	if got := fmt.Sprintf("%s %.8x", r.Files(), sha256.Sum256(data)); got != "[fingerprints-0-1-1212b6fb19b2f48c] d3556c4e774ed0b2" {
		t.Errorf("the same entries now make %s", got)
	}
}

// FuzzPage gives any bytes a right checksum. If an audit takes them, a lookup must find each entry.
func FuzzPage(f *testing.F) {
	s := shapeFor(name{to: 3}, 100)
	var p page
	s.encode(&p, 0, []Entry{{5, 1, false}, {5, 2, true}, {1 << 60, 3, false}}, false)
	f.Add(p[:64], s.lowBits)
	f.Fuzz(func(t *testing.T, body []byte, lowBits uint8) {
		r, p := &run{shape: s, pages: 1}, new(page)
		r.lowBits = lowBits % 64
		copy(p[:], body)
		byteOrder.PutUint64(p[bodyBytes:], r.checksum(p, 0))
		c := cursor{run: r}
		if c.add(p) != nil {
			return
		}
		for _, want := range c.ahead {
			found := false
			_, err := r.decode(p, 0, want.Fingerprint, func(e Entry) bool {
				found = found || e == want
				return e.Fingerprint == want.Fingerprint
			})
			if err != nil || !found {
				t.Fatalf("%+v is not found: %v", want, err)
			}
		}
	})
}

func FuzzFile(f *testing.F) {
	r := newRig(f, vfs.NewMem(), 1)
	r.add(r.fresh(20), ample)
	sound, err := files.ReadFile(r.dir.FS, r.runs[0].Path)
	must(f, err)
	f.Add(sound)
	f.Fuzz(func(t *testing.T, data []byte) {
		r.TB = t
		writeFile(t, r.dir.FS, r.runs[0].Path, data)
		if s, err := r.dir.Open(r.digests); err == nil {
			_ = r.compare(s) // An error is fine.
			s.Release()
		}
	})
}
