package files

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ShareDirs returns a file system on which all who have a folder open share one descriptor. Pebble keeps five for a database's.
// No folder may be replaced while it is open.
func ShareDirs(inner vfs.FS) vfs.FS { return &sharingFS{FS: inner, open: map[string]*sharedDir{}} }

type sharingFS struct {
	vfs.FS
	// mu guards open, and the count in each.
	mu   sync.Mutex
	open map[string]*sharedDir
}

type sharedDir struct {
	vfs.File
	holders int
}

// heldDir is one holder's use of a sharedDir.
type heldDir struct {
	vfs.File
	release func() error
}

func (d heldDir) Close() error { return d.release() }

func (s *sharingFS) OpenDir(path string) (vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[path] == nil {
		dir, err := s.FS.OpenDir(path)
		if err != nil {
			return nil, err
		}
		s.open[path] = &sharedDir{File: dir}
	}
	s.open[path].holders++
	return &heldDir{s.open[path].File, sync.OnceValue(func() error { return s.release(path) })}, nil
}

func (s *sharingFS) release(path string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	dir := s.open[path]
	dir.holders--
	if dir.holders > 0 {
		return nil
	}
	delete(s.open, path)
	return dir.Close()
}
