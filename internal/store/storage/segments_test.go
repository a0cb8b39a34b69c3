package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

const sealerAccounts = 50

// sealer is a holder in a synctest bubble whose history goes to segments. No time passes unless the test sleeps.
type sealer struct {
	*holder
	// These count the reads of its segments and its index.
	reads, readBytes atomic.Int64
}

func newSealer(t *testing.T, opts Options) *sealer {
	s := &sealer{holder: newHolder(t)}
	opts.Schema = keySchema
	s.opts = opts.on(meteredFS{s.fs, func(path string, buf []byte) {
		if strings.Contains(path, "segment-") || strings.Contains(path, "draft-") || strings.HasSuffix(path, "index") {
			s.reads.Add(1)
			s.readBytes.Add(int64(len(buf)))
		}
	}})
	s.restart()
	return s
}

func paymentKey(p cell.Position, salt uint64) []byte {
	return fmt.Appendf(nil, "k%d\x00%x", p%sealerAccounts, rand.NewPCG(uint64(p), salt).Uint64())
}

func lineKey(account, version int) []byte {
	return record.Descending.Append(fmt.Appendf(nil, "l%d\x00", account), uint64(version))
}

// pay applies payments, which follow from their positions and a salt, through a position. It flushes after each so many.
func (s *sealer) pay(through cell.Position, flushEach int, salt uint64) {
	for at, _ := s.States().Describe(1); at.Position < through; {
		var entries []cell.Entry
		for total := new(s.copy().Digests()).Total(); len(entries) < flushEach && at.Position < through; {
			at = cell.Mark{Epoch: 2, Position: at.Position + 1}
			key := paymentKey(at.Position, salt)
			line := lineKey(int(at.Position%sealerAccounts), int(at.Position-1)/sealerAccounts+1)
			var tally integrity.Tally
			tally.Change(key, nil, line)
			tally.Change(line, nil, key)
			entries = append(entries, cell.Entry{Epoch: 2, Changes: kv.Changes{}.Add(key, line).Add(line, key), Digest: tally.AppendDigest(nil, total)})
			total = tally.Total(total)
		}
		must(s, s.copy().Apply(entries, at))
		s.Flush()
		synctest.Wait()
	}
}

func (s *sealer) size() int64 {
	_, bytes := s.States().Describe(1)
	return int64(bytes)
}

func (s *sealer) segmentFiles() []string {
	paths := find(s, s.fs, dataDir, "segment-")
	slices.Sort(paths)
	return paths
}

func bubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// The two copies flush at different times, and so have no segment in common but by merging.
func TestAReturnFetchesOnlyWhatItLacksAndReadsTheRestOnce(t *testing.T) {
	long.Test(t)
	for _, age := range []cell.Position{3000, 60_000} {
		bubble(t, fmt.Sprint(age), func(t *testing.T) {
			source, away := newSealer(t, Options{FanIn: 4}), newSealer(t, Options{FanIn: 4})
			source.pay(age+500, 230, 0)
			away.pay(age, 410, 0)
			away.copy().Erase(false)
			away.restart()
			away.readBytes.Store(0)
			source.readBytes.Store(0)
			s, received, err := away.pull(source.holder, diskBytes)
			must(t, err)
			limit := source.size() / int64(age+500) * 4000 // 4,000 payments
			if received > limit || away.readBytes.Load() > source.size()+2*limit || source.readBytes.Load() > 3*limit {
				t.Errorf("of %d bytes it received %d and read %d, and the source read %d", source.size(), received, away.readBytes.Load(), source.readBytes.Load())
			}
			must(t, away.copy().Install(s))
			source.pay(age+3000, 230, 0)
			away.pay(age+3000, 410, 0)
			away.restart()
			if mustDump(t, away.copy()) != mustDump(t, source.copy()) {
				t.Error("the copy differs from its source")
			}
		})
	}
}

// However long the history, the copy must not count as complete before that.
func TestDamageToAKeptStatesSegmentIsFoundAsItIsReused(t *testing.T) {
	long.Test(t)
	for name, memory := range map[string]int64{"short": 64 << 20, "long": 1 << 20} {
		bubble(t, name, func(t *testing.T) {
			source, away := newSealer(t, Options{MemoryBytes: memory}), newSealer(t, Options{MemoryBytes: memory})
			source.pay(3500, 500, 0)
			away.pay(3000, 500, 0)
			away.copy().Erase(false)
			away.restart()
			oldest := slices.Min(find(t, away.fs, dataDir+"/state", "segment-"))
			info, err := away.fs.Stat(oldest)
			must(t, err)
			flip(t, away.fs.MemFS, oldest, int(info.Size()/3))
			_, _, err = away.pull(source.holder, diskBytes)
			if !errors.Is(err, state.ErrDamaged) {
				t.Fatalf("the snapshot ended with %v", err)
			}
			if received := away.catchUp(source.holder, false); received > source.size()*3/4 {
				t.Errorf("of %d bytes it received %d, for a segment of %d", source.size(), received, info.Size())
			}
		})
	}
}

func TestARefillGoesOnFromAnotherSource(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		first, second, empty := newSealer(t, Options{}), newSealer(t, Options{}), newSealer(t, Options{})
		first.pay(40_000, 200, 0)
		second.pay(40_100, 290, 0)
		_, before, err := empty.pull(first.holder, first.size()*3/4)
		must(t, err)
		empty.restart()
		if after := empty.catchUp(second.holder, false); after > second.size()/2 {
			t.Errorf("of %d bytes it fetched %d and then %d", second.size(), before, after)
		}
	})
}

// A force or a restore uses positions again.
func TestSegmentsOfAnotherHistoryAreNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, away := newSealer(t, Options{FanIn: 4}), newSealer(t, Options{FanIn: 4})
		for salt, s := range []*sealer{source, away} {
			s.pay(20_000, 250, 0)
			s.pay(21_000, 250, uint64(salt))
		}
		if received := away.catchUp(source.holder, false); received > source.size()/3 {
			t.Errorf("of %d bytes it fetched %d", source.size(), received)
		}
	})
}

func TestOnlyABadSegmentIsFetchedAgain(t *testing.T) {
	long.Test(t)
	for name, harm := range map[string]func(*sealer){
		"lost":    func(s *sealer) { must(s, s.fs.Remove(s.segmentFiles()[0])) },
		"damaged": func(s *sealer) { flip(s, s.fs.MemFS, s.segmentFiles()[0], 100) },
		"two damaged": func(s *sealer) {
			flip(s, s.fs.MemFS, s.segmentFiles()[0], 100)
			flip(s, s.fs.MemFS, s.segmentFiles()[1], 100)
		},
		"lacking a row": func(s *sealer) { must(s, s.copy().state().Plant(state.WrongRow{Key: paymentKey(7, 0), OnDisk: true})) },
	} {
		bubble(t, name, func(t *testing.T) {
			source, harmed := newSealer(t, Options{}), newSealer(t, Options{})
			source.pay(12_000, 1000, 0)
			harmed.pay(12_000, 1000, 0)
			harm(harmed)
			harmed.size() // Its lock orders the harm before the audit in the background.
			time.Sleep(5 * time.Second)
			if harmed.copy().Sound() {
				t.Fatal("nothing has found the fault")
			}
			s, received, err := harmed.pull(source.holder, diskBytes)
			if name == "two damaged" {
				if !errors.Is(err, state.ErrDamaged) || errors.Is(err, integrity.ErrWrong) {
					t.Fatalf("reusing the other gave %v", err)
				}
				s, received, err = harmed.pull(source.holder, diskBytes)
			}
			must(t, err)
			must(t, harmed.copy().Install(s))
			time.Sleep(5 * time.Second)
			if received > source.size()/4 || !harmed.copy().Sound() || mustDump(t, harmed.copy()) != mustDump(t, source.copy()) {
				t.Errorf("of %d bytes it fetched %d, and is sound: %t", source.size(), received, harmed.copy().Sound())
			}
		})
	}
}

func TestAWrongSegmentIsNeitherInstalledNorMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newSealer(t, Options{FanIn: 4})
		source.pay(200, 100, 0)
		must(t, source.copy().state().Plant(state.WrongRow{Key: paymentKey(7, 0), OnDisk: true}))
		if _, _, err := newSealer(t, Options{}).pull(source.holder, diskBytes); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("its snapshot gave %v", err)
		}
		for p := cell.Position(300); p < 5000 && source.copy().Sound(); p += 100 {
			source.pay(p, 100, 0)
		}
		if _, err := source.copy().Get(paymentKey(7, 0)); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("after the merges the row gives %v", err)
		}
	})
}

func TestReadsOfAHistoryThatIsNotInMemory(t *testing.T) {
	long.Test(t)
	const payments = 30_000
	for _, memory := range []int64{1 << 10, 4 << 20} {
		bubble(t, fmt.Sprint(memory), func(t *testing.T) {
			s := newSealer(t, Options{MemoryBytes: memory})
			s.pay(payments, 300, 0)
			s.restart()
			synctest.Wait()
			for p := cell.Position(1); p <= payments; p += 7 {
				if value, err := s.copy().Get(paymentKey(p, 0)); value == nil {
					t.Fatalf("key %d is absent: %v", p, err)
				}
			}
			s.reads.Store(0)
			for p := range cell.Position(2000) {
				if value, err := s.copy().Get(paymentKey(p, 1)); value != nil || err != nil {
					t.Fatalf("a new key has %q, %v", value, err)
				}
			}
			if want := map[bool]int64{true: 2020, false: 20}[memory < 1<<20]; s.reads.Load() > want {
				t.Errorf("2000 new keys took %d reads, of %d segments", s.reads.Load(), s.Stats().Segments)
			}
			for top := 20; top <= payments/sealerAccounts; top += 7 {
				s.reads.Store(0)
				s.wantPage(top%sealerAccounts, top)
				if s.reads.Load() > 14 { // The page spans up to five flushes, and a cut.
					t.Errorf("the page from %d took %d reads, of %d segments", top, s.reads.Load(), s.Stats().Segments)
				}
			}
		})
	}
}

func (s *sealer) wantPage(account, top int) {
	for next, began := top, 0; next > top-20; {
		if next == began {
			s.Fatalf("account %d lacks version %d", account, next)
		}
		began = next
		must(s, s.copy().ScanOlder(lineKey(account, next), lineKey(account, top-20), func(key, _ []byte) bool {
			if !slices.Equal(key, lineKey(account, next)) {
				s.Fatalf("version %d has the key %q", next, key)
			}
			next--
			return true
		}))
	}
}

func TestADamagedIndexHidesNoKeyAndIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealer(t, Options{MemoryBytes: 1 << 10})
		s.pay(3000, 1000, 0)
		data, err := s.fs.UnsafeGetFileDataBuffer(find(t, s.fs, dataDir, "index")[0])
		must(t, err)
		clear(data[4096:8192])
		failures := 0
		for p := cell.Position(1); p <= 3000; p++ {
			if value, err := s.copy().Get(paymentKey(p, 0)); err != nil {
				failures++
				time.Sleep(3 * time.Second)
			} else if value == nil {
				t.Fatalf("key %d is hidden", p)
			}
		}
		if failures != 1 || !s.copy().Sound() || len(find(t, s.fs, dataDir, "index")) != 1 {
			t.Errorf("%d reads failed, and the copy is sound: %t", failures, s.copy().Sound())
		}
	})
}

// A write that the disk loses or misdirects leaves a page that is sound in itself.
func TestAPageOfAnotherFileHidesNoKey(t *testing.T) {
	const page = 4096
	contents := func(s *sealer, path string) []byte {
		data, err := s.fs.UnsafeGetFileDataBuffer(path)
		must(s, err)
		return data
	}
	// The last whole page of a file is one of its hash table.
	lastPage := func(data []byte) []byte { return data[(len(data)/page-1)*page:][:page] }
	for name, spoil := range map[string]func(*testing.T) *sealer{
		"another segment": func(t *testing.T) *sealer {
			s := newSealer(t, Options{})
			s.pay(100, 50, 0)
			paths := find(t, s.fs, dataDir, "segment-")
			copy(lastPage(contents(s, paths[0])), lastPage(contents(s, paths[1])))
			s.restart()
			return s
		},
		"the index before": func(t *testing.T) *sealer {
			s := newSealer(t, Options{MemoryBytes: 1 << 8})
			s.pay(50, 50, 0)
			before := bytes.Clone(lastPage(contents(s, find(t, s.fs, dataDir, "index")[0])))
			s.pay(100, 50, 0)
			copy(lastPage(contents(s, find(t, s.fs, dataDir, "index")[0])), before)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := spoil(t)
				for p := cell.Position(1); p <= 100; p++ {
					if value, err := s.copy().Get(paymentKey(p, 0)); value == nil && err == nil {
						t.Fatalf("key %d is hidden", p)
					}
				}
			})
		})
	}
}

func TestATableKeepsItsRowsThroughChangesOfSchema(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		for _, schemas := range [][]kv.Schema{{keySchema, {}, {AppendOnly: "l", Numbered: "k"}}, {{}, keySchema}} {
			h, model := newHolder(t), newHolder(t)
			for _, h.opts.Schema = range schemas {
				h.opts.FanIn = 2
				h.restart()
				h.States().Expect(1, state.ReadNow)
				h.age(4)
				model.age(4)
				time.Sleep(3 * time.Second)
				if !h.copy().Sound() || mustDump(t, h.copy()) != mustDump(t, model.copy()) {
					t.Fatalf("with %+v the copy is wrong, or not sound", h.opts.Schema)
				}
				newHolder(t).catchUp(h, false)
			}
		}
	})
}

func TestAKeyThatACachedBlockHasLostIsNotTakenForAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := newSealer(t, Options{}), paymentKey(7, 0)
		s.pay(1000, 1000, 0)
		var first atomic.Pointer[[]byte]
		s.opts.FS = meteredFS{s.fs, func(path string, buf []byte) {
			if strings.Contains(path, "segment-") {
				first.CompareAndSwap(nil, &buf)
			}
		}}
		s.restart()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		first.Store(nil)
		_, err := s.copy().Get(key)
		must(t, err)
		// The first read is of the index of the blocks, which is cached. Its keys now all lead to the first block.
		index := *first.Load()
		for _, at := range regexp.MustCompile(`k\d`).FindAllIndex(index, -1) {
			index[at[0]] = 'z'
		}
		if value, err := s.copy().Get(key); value != nil || err != nil {
			t.Fatalf("the fault hides nothing: %q, %v", value, err)
		}
		if value, err := s.copy().Reread(key); !errors.Is(err, integrity.ErrWrong) {
			t.Errorf("it has %q, %v", value, err)
		}
	})
}

func TestMergesGiveWayToCallersAndStillEnd(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		calm, full := newSealer(t, Options{FanIn: 4}), newSealer(t, Options{FanIn: 4, Slowdown: func() time.Duration { return 8 }})
		calm.pay(30_000, 500, 0)
		full.pay(30_000, 500, 0)
		atOnce := len(full.segmentFiles())
		time.Sleep(time.Second)
		if want, later := len(calm.segmentFiles()), len(full.segmentFiles()); atOnce < 2*want || later != want {
			t.Errorf("a calm store has %d segments, and a full one %d, and %d a second later", want, atOnce, later)
		}
	})
}

// Pebble times each read by the real clock, and takes another path after 5 ms.
func TestASlowReadOfASegmentGivesItsRow(t *testing.T) {
	fs, key := vfs.NewMem(), []byte("k1")
	seedState(t, fs, dataDir, 1, func(put func(key, value []byte) error) error { return put(key, key) })
	e := open(t, Options{Schema: keySchema, FS: meteredFS{fs, func(path string, _ []byte) {
		if strings.Contains(path, "segment-") {
			time.Sleep(6 * time.Millisecond)
		}
	}}})
	defer e.Close()
	if value, err := e.copies[1].Get(key); err != nil || !bytes.Equal(value, key) {
		t.Errorf("it has %q, %v", value, err)
	}
}
