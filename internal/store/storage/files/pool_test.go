package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAPoolClosesNoFileUnderItsReaders(t *testing.T) {
	const most, readers = 3, 8
	var open atomic.Int64
	var all [20]*Pooled
	pool, dir := NewPool(most), t.TempDir()
	for i := range all {
		path := filepath.Join(dir, fmt.Sprint(i))
		reopen := func() (vfs.File, error) {
			n := open.Add(1)
			if n > most+2*readers {
				t.Errorf("%d files are open", n)
			}
			file, err := vfs.Default.Open(path)
			return countedFile{file, &open}, err
		}
		written := os.WriteFile(path, []byte{byte(i)}, 0o600)
		file, err := reopen()
		if err := errors.Join(written, err); err != nil {
			t.Fatal(err)
		}
		all[i] = NewPooled(file)
		all[i].Join(pool, reopen)
	}
	var reading sync.WaitGroup
	for r := range readers {
		reading.Go(func() {
			for n := range 2000 {
				i, got := n*(r+1)%len(all), []byte{0}
				if _, err := all[i].ReadAt(got, 0); err != nil || got[0] != byte(i) {
					t.Errorf("file %d gives %d, %v", i, got[0], err)
				}
			}
		})
	}
	reading.Wait()
	for _, f := range all {
		f.Close()
	}
	if n := open.Load(); n != 0 {
		t.Errorf("%d files are left open", n)
	}
}

func TestAReadOfAClosedFileIsNoFaultOfTheDisk(t *testing.T) {
	disk := WatchReads(vfs.Default, func(_ string, err error) { t.Errorf("reported: %v", err) })
	file, err := disk.Open("pool.go")
	if err != nil {
		t.Fatal(err)
	}
	miss := &Miss{file: &probedFile{File: file}, length: 1}
	if err := errors.Join(file.Close(), miss.Fetch()); err != nil {
		t.Error(err)
	}
}
