package files

import (
	"container/list"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pool bounds how many of its files are open. It closes those that have not been read lately.
type Pool struct {
	most int

	// mu is taken after a file's. With it held, a file's lock is only tried.
	mu sync.Mutex
	// open has each *Pooled that may be closed, the next to be considered first.
	open list.List
}

// NewPool returns a pool that has more than most files open only while more are being read.
func NewPool(most int) *Pool { return &Pool{most: most} }

// Pooled is a file that is only read. It is safe for concurrent use.
type Pooled struct {
	// used says that it has been read since the pool last considered it.
	used atomic.Bool

	// mu is read-locked through a read.
	mu sync.RWMutex
	// file is nil while it is closed, and reopen unless the pool may close it.
	file   vfs.File
	reopen func() (vfs.File, error)
	pool   *Pool
	// place is in pool.open, and guarded by pool.mu.
	place *list.Element
}

// NewPooled takes over an open file. That stays open until Join.
func NewPooled(file vfs.File) *Pooled { return &Pooled{file: file} }

// Join lets a pool close the file, if the pool is not nil. reopen must return the same file, or fail.
func (f *Pooled) Join(p *Pool, reopen func() (vfs.File, error)) {
	if p == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pool, f.reopen = p, reopen
	p.add(f)
}

// ReadAt implements io.ReaderAt.
func (f *Pooled) ReadAt(buf []byte, offset int64) (int, error) {
	if !f.used.Load() {
		f.used.Store(true)
	}
	f.mu.RLock()
	if f.file != nil {
		defer f.mu.RUnlock()
		return f.file.ReadAt(buf, offset)
	}
	reopen := f.reopen
	if reopen == nil {
		f.mu.RUnlock()
		return 0, os.ErrClosed
	}
	file, err := reopen()
	f.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	defer f.offer(file)
	return file.ReadAt(buf, offset)
}

// offer keeps a file that a read has opened for itself, or closes it. It waits for no other read, since that may be waiting for the disk.
func (f *Pooled) offer(file vfs.File) {
	if f.mu.TryLock() {
		defer f.mu.Unlock()
		if f.file == nil && f.reopen != nil {
			f.file = file
			f.pool.add(f)
			return
		}
	}
	_ = file.Close() // It was only read.
}

// Pin keeps the file open until Close, as it must be if its name is to go to another.
func (f *Pooled) Pin() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil && f.reopen != nil {
		file, err := f.reopen()
		if err != nil {
			return err
		}
		f.file = file
	}
	f.leaveLocked()
	return nil
}

// Close closes the file for good.
func (f *Pooled) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leaveLocked()
	f.closeLocked()
}

func (f *Pooled) closeLocked() {
	if f.file != nil {
		_ = f.file.Close() // It was only read.
		f.file = nil
	}
}

func (f *Pooled) leaveLocked() {
	if p := f.pool; p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.open.Remove(f.place) // It may have been removed before.
		f.pool, f.reopen = nil, nil
	}
}

// add makes room for a file whose lock the caller holds. Each other that has been read lately gets a second chance.
func (p *Pool) add(f *Pooled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for tried, round := 0, p.open.Len(); tried < 2*round && p.open.Len() >= p.most; tried++ {
		old := p.open.Front().Value.(*Pooled)
		used := old.used.Swap(false)
		if used && tried < round {
			p.open.MoveToBack(old.place)
		} else {
			p.evictLocked(old)
		}
	}
	f.place = p.open.PushBack(f)
}

// evictLocked closes a file, unless it is being read.
func (p *Pool) evictLocked(f *Pooled) {
	if !f.mu.TryLock() {
		p.open.MoveToBack(f.place)
		return
	}
	defer f.mu.Unlock()
	p.open.Remove(f.place)
	f.closeLocked()
}
