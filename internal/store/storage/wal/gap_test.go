package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// withGaps returns a log whose records were each synced alone.
func withGaps(t *testing.T) (fs *vfs.MemFS, records []string, offsets []int) {
	fs = vfs.NewCrashableMem()
	cfg := config(fs)
	cfg.SegmentBytes = 16 * pageBytes
	l, err := Open(cfg, nil)
	must(t, err)
	for _, size := range []int{100, 100, 3000, 3000, 5000, 100, 100, 3000, 100} {
		records = append(records, strings.Repeat("x", size))
		at, _ := l.Append([]byte(records[len(records)-1]))
		must(t, l.Sync())
		if got, err := l.Read(at); err != nil || len(got) != size {
			t.Fatalf("read %d bytes of %d: %v", len(got), size, err)
		}
		offsets = append(offsets, int(at.Offset))
	}
	must(t, l.Close())
	return fs, records, offsets
}

func TestOnlyABatchThatWouldCrossAPageStartsANewOne(t *testing.T) {
	fs, records, offsets := withGaps(t)
	var pages []int
	for _, offset := range offsets {
		pages = append(pages, offset/pageBytes)
	}
	if want := []int{0, 0, 0, 1, 2, 4, 4, 4, 5}; !slices.Equal(pages, want) {
		t.Errorf("the records start in pages %v, want %v", pages, want)
	}
	if got, err := replay(fs); err != nil || !slices.Equal(got, records) {
		t.Errorf("%d records of %d were replayed: %v", len(got), len(records), err)
	}
}

func TestLostBytesNeverPassForAGap(t *testing.T) {
	original, records, offsets := withGaps(t)
	last := len(records) - 1
	for i := 1; i < last; i++ {
		// The loss is of the record alone, or of its whole batch.
		for _, from := range []int{offsets[i], offsets[i-1] + frameHeaderBytes + len(records[i-1])} {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			clear(contents(t, fs, 1)[from : offsets[i]+frameHeaderBytes+len(records[i])])
			if _, err := replay(fs); !errors.Is(err, ErrDamaged) {
				t.Errorf("with record %d lost from offset %d: %v", i, from, err)
			}
		}
	}
}

func TestATornBatchAfterAGapIsDropped(t *testing.T) {
	original, records, offsets := withGaps(t)
	last := len(records) - 1
	for offset := offsets[last] &^ (pageBytes - 1); offset < offsets[last]+frameHeaderBytes+len(records[last]); offset++ {
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		contents(t, fs, 1)[offset] ^= 0x10
		for range 2 {
			if got, err := replay(fs); err != nil || !slices.Equal(got, records[:last]) {
				t.Fatalf("torn at byte %d, %d records of %d were replayed: %v", offset, len(got), len(records), err)
			}
		}
	}
}

// BenchmarkSync times batches of about some size, in a file that has been written before.
func BenchmarkSync(b *testing.B) {
	for _, size := range []int{1000, 7000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			cfg := config(vfs.Default)
			cfg.Dir, cfg.SegmentBytes = b.TempDir(), 16<<20
			l, err := Open(cfg, nil)
			must(b, err)
			defer l.Close()
			record := make([]byte, 2*size)
			sync := func() uint32 {
				at, _ := l.Append(record[:size/2+rand.IntN(size)])
				if must(b, l.Sync()); at.Segment > l.Oldest() {
					must(b, l.Drop(at.Segment-1))
				}
				return at.Segment
			}
			for segment := uint32(0); segment < 3; {
				segment = sync()
			}
			for b.Loop() {
				sync()
			}
		})
	}
}
