package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/", AsideDir: "/aside", Skipped: func() {}, SegmentBytes: 256, QueuedBytes: 64 << 20, Synced: func(uint64) {}, Failed: func(error) {}}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replay opens and closes a log, and returns its records.
func replay(fs vfs.FS) ([]string, error) {
	var records []string
	l, err := Open(config(fs), func(_ Addr, record []byte) error {
		records = append(records, string(record))
		return nil
	})
	if err != nil {
		return records, err
	}
	return records, errors.Join(l.Fault(), l.Close())
}

// written returns a log of three segments whose records were each synced alone.
func written(t testing.TB) (fs *vfs.MemFS, records []string, last Addr) {
	fs = vfs.NewCrashableMem()
	l, err := Open(config(fs), nil)
	must(t, err)
	for i := range 15 {
		records = append(records, fmt.Sprintf("record %d", i))
		last, _ = l.Append([]byte(records[i]))
		must(t, l.Sync())
	}
	must(t, l.Close())
	if last.Segment != 3 {
		t.Fatalf("the log has %d segments", last.Segment)
	}
	return fs, records, last
}

func contents(t testing.TB, fs *vfs.MemFS, segment uint32) []byte {
	data, err := fs.UnsafeGetFileDataBuffer(fmt.Sprintf(segmentPattern, segment))
	must(t, err)
	return data
}

func TestEveryFlippedByteIsDamageExceptInTheLastBatch(t *testing.T) {
	original, records, last := written(t)
	lastBatch := int(last.Offset) - frameHeaderBytes - len(salt{})
	end := int(last.Offset) + frameHeaderBytes + len(records[len(records)-1])
	for segment := uint32(1); segment <= last.Segment; segment++ {
		for offset := range contents(t, original, segment) {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			contents(t, fs, segment)[offset] ^= 0x10
			got, err := replay(fs)
			if segment < last.Segment || offset < lastBatch {
				if !errors.Is(err, ErrDamaged) {
					t.Fatalf("byte %d of segment %d: got %v", offset, segment, err)
				}
				continue
			}
			want := records[:len(records)-1]
			if offset >= end {
				want = records // These bytes were written ahead, and hold nothing.
			}
			again, errAgain := replay(fs)
			if err != nil || errAgain != nil || !slices.Equal(got, want) || !slices.Equal(again, want) {
				t.Fatalf("torn at byte %d: got %q, %v, then %q, %v", offset, got, err, again, errAgain)
			}
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	fs, _, _ := written(t)
	must(t, fs.Remove(fmt.Sprintf(segmentPattern, 2)))
	if _, err := replay(fs); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestMissingFirstSegmentIsDamageUnlessItWasDropped(t *testing.T) {
	for dropped := range uint32(3) {
		fs, _, _ := written(t)
		if dropped > 0 {
			l, err := Open(config(fs), func(Addr, []byte) error { return nil })
			must(t, err)
			must(t, errors.Join(l.Drop(dropped), l.Close()))
		}
		_, err := replay(fs)
		must(t, err)
		must(t, fs.Remove(fmt.Sprintf(segmentPattern, dropped+1)))
		if _, err := replay(fs); !errors.Is(err, ErrDamaged) {
			t.Errorf("with %d dropped: got %v", dropped, err)
		}
	}
}

func TestAnotherVersionIsRefusedAndNotCalledDamage(t *testing.T) {
	fs, _, _ := written(t)
	header := contents(t, fs, 1)[:headerBytes]
	header[len(magic)]++
	binary.LittleEndian.PutUint32(header[headerBytes-4:], crc32.Checksum(header[:headerBytes-4], castagnoli))
	if _, err := replay(fs); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestFailedSyncIsNeverRetriedOrAcknowledged(t *testing.T) {
	var syncs, synced atomic.Uint64
	failed := make(chan error, 1)
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && syncs.Add(1) == 2 {
			return errorfs.ErrInjected
		}
		return nil
	})))
	cfg.Synced, cfg.Failed = synced.Store, func(err error) { failed <- err }
	l, err := Open(cfg, nil)
	must(t, err)
	for _, want := range []error{nil, ErrStopped, ErrStopped} {
		l.Append([]byte("record"))
		if err := l.Sync(); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	if err := l.Close(); !errors.Is(err, ErrStopped) || !errors.Is(<-failed, errorfs.ErrInjected) {
		t.Fatalf("Close returned %v", err)
	}
	if synced.Load() != 1 || syncs.Load() != 2 {
		t.Fatalf("acknowledged ticket %d after %d syncs", synced.Load(), syncs.Load())
	}
}

func TestStalledDiskShowsAndThenSyncsAllAtOnce(t *testing.T) {
	entered, release := make(chan struct{}, 2), make(chan struct{})
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			entered <- struct{}{}
			<-release
		}
		return nil
	})))
	cfg.SegmentBytes = 1 << 20
	l, err := Open(cfg, nil)
	must(t, err)
	l.Append([]byte("first"))
	l.Submit()
	<-entered
	for range 1000 {
		l.Append([]byte("queued"))
		l.Submit()
	}
	if l.Stall() <= 0 {
		t.Error("no stall is reported")
	}
	close(release)
	must(t, l.Close())
	if _, _, syncs := l.Stats(); syncs != 2 || l.Stall() != 0 {
		t.Errorf("%d syncs, and a stall of %v", syncs, l.Stall())
	}
}

// A disk that is a segment behind once let Prepare replace the file that the
// writer was filling, which then named the empty one as the segment.
func TestPrepareLeavesASegmentInTheMakingAlone(t *testing.T) {
	var holdAt atomic.Pointer[string]
	entered, release := make(chan struct{}), make(chan struct{})
	fs := vfs.NewMem()
	l, err := Open(config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if at := holdAt.Load(); at != nil && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, *at) && holdAt.CompareAndSwap(at, nil) {
			entered <- struct{}{}
			<-release
		}
		return nil
	}))), nil)
	must(t, err)
	want := []string{strings.Repeat("a", 150), strings.Repeat("b", 150)}
	holdAt.Store(new("1.log"))
	l.Append([]byte(want[0]))
	l.Submit()
	<-entered
	l.Append([]byte(want[1]))
	l.Submit()
	must(t, l.Prepare())
	holdAt.Store(new("2.log"))
	release <- struct{}{}
	<-entered
	must(t, l.Prepare())
	release <- struct{}{}
	must(t, l.Close())
	if got, err := replay(fs); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d of 2 synced records, and %v", len(got), err)
	}
}

func FuzzScanFrames(f *testing.F) {
	fs, _, _ := written(f)
	f.Add(contents(f, fs, 1))
	f.Add(contents(f, fs, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := parseHeader(data)
		if err != nil {
			return
		}
		found, err := s.scanFrames(data, func() {}, func(offset int, record []byte) error {
			if !bytes.HasPrefix(data[offset:], s.appendFrame(nil, kindRecord, record)) {
				t.Fatalf("the record at %d is not as it would be written", offset)
			}
			return nil
		})
		if err != nil || found.end > len(data) {
			t.Fatalf("got %+v, %v", found, err)
		}
	})
}

func TestMostSyncsDoNotLengthenTheFile(t *testing.T) {
	fs := vfs.NewMem()
	cfg := config(fs)
	cfg.SegmentBytes = 4 * aheadBytes
	l, err := Open(cfg, nil)
	must(t, err)
	const records = 400
	lengths := map[int]bool{}
	for range records {
		l.Append(bytes.Repeat([]byte{1}, 1000))
		must(t, l.Sync())
		lengths[len(contents(t, fs, 1))] = true
	}
	must(t, l.Close())
	if got, err := replay(fs); len(lengths) != 4 || len(got) != records || err != nil {
		t.Errorf("the file had %d lengths, and gave back %d records, %v", len(lengths), len(got), err)
	}
}

func TestALostFirstSectorCostsNoRecordAndBringsBackNone(t *testing.T) {
	for _, want := range [][]string{nil, {"one"}, {"one", "two", "three"}} {
		fs := vfs.NewMem()
		cfg := config(fs)
		cfg.SegmentBytes = 64 << 10
		l, err := Open(cfg, nil)
		must(t, err)
		// The third segment gets the first one's file, which is full of sound frames.
		for at := (Addr{}); at.Segment < 2; must(t, l.Sync()) {
			at, _ = l.Append([]byte("of an earlier life"))
		}
		must(t, l.Drop(1))
		l.mu.Lock()
		l.endSegmentLocked()
		l.mu.Unlock()
		for _, record := range want {
			l.Append([]byte(record))
			must(t, l.Sync())
		}
		must(t, l.Close())
		clear(contents(t, fs, 3)[:pageBytes])

		var got []string
		l, err = Open(cfg, func(at Addr, record []byte) error {
			if at.Segment == 3 {
				got = append(got, string(record))
			}
			return nil
		})
		must(t, err)
		if !slices.Equal(got, want) || !errors.Is(l.Fault(), ErrDamaged) {
			t.Errorf("of %q it has kept %q, with the fault %v", want, got, l.Fault())
		}
		must(t, l.Close())
	}
}
