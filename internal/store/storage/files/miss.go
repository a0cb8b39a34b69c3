package files

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// ErrMiss ends a read that would have had to wait for the disk.
var ErrMiss = errors.New("the bytes are not in memory")

// Miss is a part of a file that was not in the page cache.
type Miss struct {
	file   *probedFile
	offset int64
	length int
	// earlier is another that the same read has missed, or nil.
	earlier *Miss
}

// Fetch brings them all there, side by side, and waits for that. Any goroutine may call it.
func (m *Miss) Fetch() error {
	var all errgroup.Group
	for other := m.earlier; other != nil; other = other.earlier {
		all.Go(other.fetch)
	}
	return errors.Join(m.fetch(), all.Wait())
}

func (m *Miss) fetch() error {
	_, err := m.file.File.ReadAt(make([]byte, m.length), m.offset)
	if errors.Is(err, os.ErrClosed) {
		return nil // The next try will look elsewhere.
	}
	return err
}

// trustAfter reads in a row have been in memory, the next is expected to be.
const trustAfter = 64

// Prober finds the reads of one goroutine that would wait for the disk, while other goroutines read the same files
// as usual. Pebble passes nothing from a caller down to its files, so that goroutine is known by its thread.
// It finds them only on Linux, and on a file system that supports RWF_NOWAIT, as ext4, XFS and Btrfs do.
type Prober struct {
	// thread is zero between reads. The rest belongs to that thread.
	thread atomic.Int64
	reads  uint64
	wait   bool
	miss   *Miss
	// hits counts the reads since the last that missed.
	hits uint64
}

// Run calls read, and returns what that missed, if anything. Unless it may wait, it gets ErrMiss for what is not in memory.
// It may call Run itself.
func (p *Prober) Run(wait bool, read func()) *Miss {
	if p.thread.Load() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		p.reads, p.wait, p.miss = p.reads+1, wait, nil
		p.thread.Store(threadID())
		defer p.thread.Store(0)
	}
	read()
	return p.miss
}

func (p *Prober) isCaller() bool {
	thread := p.thread.Load()
	return thread != 0 && thread == threadID()
}

// Wrap returns a file system on which the Prober has its effect.
func (p *Prober) Wrap(inner vfs.FS) vfs.FS { return &probedFS{inner, p} }

type probedFS struct {
	vfs.FS
	prober *Prober
}

func (fs *probedFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, opts...)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	f := &probedFile{File: file, fd: file.Fd(), prober: fs.prober}
	if f.prober.isCaller() {
		f.openedIn = f.prober.reads
	}
	return f, nil
}

type probedFile struct {
	vfs.File
	fd     uintptr
	prober *Prober
	// openedIn is the Prober's read that opened the file, if any. That one waits, since
	// Pebble gives an error in opening a table to all who want the table just then.
	openedIn uint64
}

func (f *probedFile) ReadAt(buf []byte, offset int64) (int, error) {
	if p := f.prober; p.isCaller() {
		switch err := f.readFromMemory(buf, offset); {
		case err == nil:
			p.hits++
			return len(buf), nil
		case !errors.Is(err, ErrMiss): // The ordinary read will report a fault.
		case p.wait:
			p.hits, p.miss = 0, &Miss{f, offset, len(buf), nil}
		case f.openedIn != p.reads:
			p.hits, p.miss = 0, &Miss{f, offset, len(buf), p.miss}
			return 0, ErrMiss
		}
	}
	return f.File.ReadAt(buf, offset)
}

// Prefetch may wait for room in the disk's queue.
func (f *probedFile) Prefetch(offset, length int64) error {
	if f.prober.isCaller() && !f.prober.wait {
		return nil
	}
	return f.File.Prefetch(offset, length)
}
