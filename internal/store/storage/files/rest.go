package files

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// workTime is how long the writers of tables may work between two rests.
const workTime = 2 * time.Millisecond

// Resting returns a file system on which all who write tables rest together, for as
// long as rest says, after every workTime. Go lets a goroutine run for 10 ms and only
// then looks at the sockets, so on one thread each flush and compaction that is under
// way would add that much to every step of a request.
func Resting(inner vfs.FS, rest func() time.Duration) vfs.FS {
	return &restingFS{FS: inner, rest: rest}
}

type restingFS struct {
	vfs.FS
	rest func() time.Duration

	// mu is held through a rest, which keeps the other writers waiting.
	mu     sync.Mutex
	rested time.Time
}

func (r *restingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	if name := r.PathBase(path); err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, "incoming-") {
		return file, err
	}
	return restingFile{file, r}, nil
}

func (r *restingFS) Unwrap() vfs.FS { return r.FS }

func (r *restingFS) maybeRest() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.rested) > workTime {
		time.Sleep(r.rest())
		r.rested = time.Now()
	}
}

type restingFile struct {
	vfs.File
	fs *restingFS
}

func (f restingFile) Write(p []byte) (int, error) {
	f.fs.maybeRest()
	return f.File.Write(p)
}

// Rest lets long work that writes nothing share the rests of a Resting file system. On any other it does nothing.
func Rest(fs vfs.FS) {
	for ; fs != nil; fs = fs.Unwrap() {
		if r, ok := fs.(*restingFS); ok {
			r.maybeRest()
		}
	}
}
