package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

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
	must(t, Seed(dir, 1, keySchema, func(put func(key, value []byte) error) (err error) {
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
