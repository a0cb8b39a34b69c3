package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

func TestATriedReadMissesWhatIsNotInMemoryAndSpoilsNothing(t *testing.T) {
	const rows = 50_000
	row := func(i int) (key, value []byte) {
		key = fmt.Appendf(nil, "k%06d", i)
		sum := sha256.Sum256(key)
		return key, sum[:]
	}
	dir := t.TempDir()
	must(t, Seed(t.Context(), dir, 1, keySchema, nil, func(put func(key, value []byte) error) (err error) {
		for i := 0; i < rows && err == nil; i++ {
			err = put(row(i))
		}
		return err
	}))
	e, err := Open(dir, Options{MemoryBytes: 1 << 20})
	must(t, err)
	defer e.Close()
	c, _ := e.Copy(1)
	tables, _ := filepath.Glob(filepath.Join(dir, stateDir, "*", "segment-*.sst"))
	table, err := vfs.Default.Open(tables[0])
	must(t, err)
	defer table.Close()
	if _, err := unix.Preadv2(int(table.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); err == unix.EOPNOTSUPP {
		t.Skip("this file system cannot read without waiting")
	}

	// Another goroutine reads the same files meanwhile, and must never miss.
	view, err := e.States().View(1)
	must(t, err)
	defer view.Close()
	scanned := make(chan error)
	go func() { scanned <- view.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { return true }) }()

	must(t, files.DropCache(table))
	from, _ := row(rows / 2)
	c.BeginTry()
	_ = c.Scan(from, []byte("l"), func(_, _ []byte) bool { return false }) // The other goroutine may have read this already.
	if miss := c.EndTry(); c.MayMiss() {
		t.Errorf("a scan, which missed %v, has every write read its rows twice", miss)
	}

	misses := 0
	for i := rows - 1; i > 0; i -= 499 {
		must(t, files.DropCache(table))
		for key, want := row(i); ; misses++ {
			c.BeginTry()
			got, err := c.Get(key)
			miss := c.EndTry()
			if (miss == nil) != (err == nil) || err == nil && !bytes.Equal(got, want) {
				t.Fatalf("row %d is %q, with error %v and miss %v", i, got, err, miss)
			} else if miss == nil {
				break
			}
			must(t, miss.Fetch())
		}
	}
	must(t, <-scanned)
	if misses < 10 || !c.MayMiss() || !c.Sound() {
		t.Errorf("after %d misses, MayMiss is %v and Sound %v", misses, c.MayMiss(), c.Sound())
	}
	must(t, files.DropCache(table))
	key, want := row(250)
	if got, err := c.Get(key); err != nil || !bytes.Equal(got, want) {
		t.Errorf("a read that may wait gave %q, %v", got, err)
	}
}

func TestATriedReadOfTheLogGivesWhatIsInMemory(t *testing.T) {
	dir := t.TempDir()
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	var last cell.Mark
	for i := range 20 {
		last = write(t, e, 1, 1+i%2*300)
	}
	c, _ := e.Copy(1)
	want, err := c.Entries(1, last.Position, 1<<30)
	must(t, err)
	log, err := vfs.Default.Open(find(t, vfs.Default, filepath.Join(dir, logDir), ".log")[0])
	must(t, err)
	defer log.Close()
	must(t, files.DropCache(log))
	if _, err := files.TryReadAt(log, []byte{0}, 0); err == nil {
		t.Skip("this file system has everything in memory, or cannot tell")
	}

	var got []cell.Entry
	misses := 0
	for evict := true; len(got) < len(want); {
		if evict {
			must(t, files.DropCache(log))
		}
		c.BeginTry()
		entries, err := c.Entries(cell.Position(len(got)+1), last.Position, 10_000)
		miss := c.EndTry()
		if (miss == nil) != (err == nil) || (err == nil) != (len(entries) > 0) {
			t.Fatalf("%d entries, with error %v and miss %v", len(entries), err, miss)
		} else if got, evict = append(got, entries...), miss == nil; !evict {
			misses++
			must(t, miss.Fetch())
		}
	}
	if !reflect.DeepEqual(got, want) || misses == 0 || !c.Sound() || c.MayMiss() {
		t.Errorf("after %d misses, %d entries were read, Sound is %v and MayMiss %v", misses, len(got), c.Sound(), c.MayMiss())
	}
}
