package storage

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// rot changes what a read of a file gives, from an offset.
type rot func(read []byte, offset int) (int, error)

func flippedAt(at int) rot {
	return func(read []byte, offset int) (int, error) {
		if offset <= at && at < offset+len(read) {
			read[at-offset] ^= 0x10
		}
		return len(read), nil
	}
}

func zeroedFrom(at int) rot {
	return func(read []byte, offset int) (int, error) {
		clear(read[min(len(read), max(0, at-offset)):])
		return len(read), nil
	}
}

func unreadableAt(at int) rot {
	return func(read []byte, offset int) (int, error) {
		if offset <= at && at < offset+len(read) {
			return 0, syscall.EIO
		}
		return len(read), nil
	}
}

// cutAt also shortens the length that the file reports.
func cutAt(at int) rot {
	return func(read []byte, offset int) (int, error) { return max(0, min(len(read), at-offset)), nil }
}

// unopenable is a bad sector where the file system describes the file. It can harm an empty one.
func unopenable([]byte, int) (int, error) { return 0, syscall.EIO }

// cachedFS is a disk whose files rot beneath a cache. Until a reboot, only a read past the cache sees that.
type cachedFS struct {
	*vfs.MemFS
	rotten   sync.Map
	rebooted bool
}

func (c *cachedFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.MemFS.Open(path)
	if err != nil || !c.rebooted && !slices.Contains(opts, vfs.OpenOption(files.PastCache{})) {
		return file, err
	}
	return c.fromDisk(file, path)
}

func (c *cachedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.MemFS.OpenReadWrite(path, category)
	if err != nil || !c.rebooted {
		return file, err
	}
	return c.fromDisk(file, path)
}

func (c *cachedFS) fromDisk(file vfs.File, path string) (vfs.File, error) {
	if r, rotten := c.rotten.Load(path); rotten {
		if _, err := r.(rot)(nil, 0); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return &rottenFile{File: file, fs: c, path: path}, nil
}

func (c *cachedFS) Link(from, to string) error {
	if r, rotten := c.rotten.Load(from); rotten {
		c.rotten.Store(to, r)
	}
	return c.MemFS.Link(from, to)
}

func (c *cachedFS) Rename(from, to string) error {
	c.rotten.Delete(to)
	if r, rotten := c.rotten.LoadAndDelete(from); rotten {
		c.rotten.Store(to, r)
	}
	return c.MemFS.Rename(from, to)
}

type rottenFile struct {
	vfs.File
	fs   *cachedFS
	path string
	next int64
}

func (f *rottenFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.next)
	f.next += int64(n)
	return n, err
}

func (f *rottenFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if r, rotten := f.fs.rotten.Load(f.path); rotten {
		if left, failure := r.(rot)(p[:n], int(offset)); failure != nil || left < n {
			return left, cmp.Or(failure, io.EOF)
		}
	}
	return n, err
}

func (f *rottenFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if r, rotten := f.fs.rotten.Load(f.path); rotten && err == nil {
		if left, failure := r.(rot)(make([]byte, info.Size()), 0); failure == nil {
			return resized{info, int64(left)}, nil
		}
	}
	return info, err
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

func noRest() error { return nil }

// verifyAll does a store's part of `verify --all`, for cell 1.
func verifyAll(e *Engine) error {
	v, err := e.States().View(1)
	if err != nil {
		return err
	}
	return errors.Join(v.CheckFiles(noRest), v.Close(), e.Check(noRest))
}

// openFilled returns an engine with files of every kind for cell 1, and all their paths.
func openFilled(t *testing.T) (*Engine, *cachedFS, []string) {
	disk := &cachedFS{MemFS: vfs.NewMem()}
	e := open(t, Options{FS: disk, Schema: keySchema, MemoryBytes: 1 << 10})
	for range 3 {
		write(t, e, 1, 20)
		flush(t, e, 1)
		synctest.Wait()
	}
	e.copies[1].SaveDoubts(replica.Doubts{Suspect: []byte("key")})
	paths := find(t, disk, dataDir, "")
	slices.Sort(paths)
	return e, disk, paths
}

func reboot(t *testing.T, e *Engine, disk *cachedFS) *Engine {
	must(t, e.Close())
	disk.rebooted = true
	return open(t, Options{FS: disk, Schema: keySchema, BadSectors: true})
}

func TestTheLogIsMendedInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, mended := &cachedFS{MemFS: vfs.NewMem()}, make(chan error, 9)
		e, err := Open(dataDir, Options{FS: disk, Mended: func(err error) { mended <- err }})
		must(t, err)
		write(t, e, 1, 5) // Its copy never lets this be trimmed.
		write(t, e, 1, 5)
		disk.rotten.Store(find(t, disk, dataDir, "1.log")[0], flippedAt(100))
		time.Sleep(2 * scrubInterval)
		e = reboot(t, e, disk)
		defer e.Close()
		if entries, err := e.copies[1].Entries(1, 2, 1000); len(entries) != 2 || len(mended) != 1 || e.DamagedAtStart() > 0 {
			t.Errorf("after %d reports it starts with %d entries, %v, and %d copies damaged", len(mended), len(entries), err, e.DamagedAtStart())
		}
		if len(find(t, disk, disk.PathJoin(dataDir, damagedLogDir), ".log")) != 1 {
			t.Error("the damaged file was not kept")
		}
	})
}

// In a history, w is a write, f a flush and r a new record. The capital is the write that is damaged.
func TestAStartKeepsWhatADamagedLogStillProves(t *testing.T) {
	for history, want := range map[string]cell.Position{"Wfwr": 2, "wWfww": 4, "wfWw": 1, "wfwW": 2, "wfwWr": 1} {
		bubble(t, history, func(t *testing.T) {
			disk := &cachedFS{MemFS: vfs.NewMem()}
			e := open(t, Options{FS: disk})
			c := &e.copies[1]
			for _, step := range history {
				switch step {
				case 'f':
					flush(t, e, 1)
				case 'r':
					c.SaveRecord(cell.Record{Cell: 1, Epoch: 7})
				default:
					write(t, e, 1, 1)
				}
				if step == 'W' {
					disk.rotten.Store(dataDir+"/log/0000000001.log", flippedAt(int(c.index.chunks[len(c.index.chunks)-1].at.Offset)+12))
				}
			}
			other := write(t, e, 2, 1)
			for range 2 {
				e = reboot(t, e, disk)
				_, saved := e.Copy(1)
				if saved.Log.Last().Position != want || !saved.Log.Contains(saved.Applied) || (saved.Record.Epoch == 7) != strings.Contains(history, "r") {
					t.Errorf("it starts with %+v", saved)
				}
				if _, saved := e.Copy(2); saved.Log.Last() != other {
					t.Errorf("another copy starts with %+v", saved)
				}
			}
			must(t, e.Close())
		})
	}
}

func TestABadSectorCostsAStartOnlyItsCopyAndOnlyWhileItLasts(t *testing.T) {
	for _, kind := range []string{"/segment-", "/MANIFEST-", "/index", "/doubts-", "/log/"} {
		bubble(t, kind, func(t *testing.T) {
			e, disk, paths := openFilled(t)
			want, other := mustDump(t, &e.copies[1]), write(t, e, 2, 1)
			path := paths[slices.IndexFunc(paths, func(p string) bool { return strings.Contains(p, kind) })]
			info, err := disk.Stat(path)
			must(t, err)
			disk.rotten.Store(path, unreadableAt(int(info.Size())-1))
			e = reboot(t, e, disk)
			defer e.Close()
			if c, saved := e.Copy(2); saved.Log.Last() != other || !c.Sound() {
				t.Errorf("another copy starts with %+v", saved)
			}
			c, saved := e.Copy(1)
			if got, err := dump(c, "", "\xff"); saved.Unsound != (err != nil) || err == nil && got != want {
				t.Errorf("its copy starts with %+v, and a scan gives %v", saved, err)
			}
			disk.rotten.Clear()
			if time.Sleep(2 * time.Second); !c.Sound() || mustDump(t, c) != want {
				t.Error("the copy is not back once the sector can be read")
			}
		})
	}
}

func TestACopyThatCannotReadItsSnapshotStandsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, disk, _ := openFilled(t)
		e = reboot(t, e, disk)
		defer e.Close()
		synctest.Wait()
		disk.rotten.Store(find(t, disk, dataDir, "segment-")[0], unreadableAt(100))
		x, err := e.States().Export(1)
		must(t, err)
		defer x.Close()
		if _, err := io.ReadAll(iotest.OneByteReader(io.NewSectionReader(x, 0, x.Size()))); err == nil || e.copies[1].Sound() {
			t.Errorf("the snapshot gave %v, and the copy is sound: %t", err, e.copies[1].Sound())
		}
	})
}

func TestAStartGivesUpOnlyTheDamagedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, harmed := newSealer(t, Options{}), newSealer(t, Options{})
		source.pay(6000, 500, 0)
		harmed.pay(6000, 500, 0)
		rewrite(t, harmed.fs.MemFS, harmed.segmentFiles()[0], func(b []byte) []byte { return b[:len(b)-1] })
		harmed.restart()
		if received := harmed.catchUp(source.holder, false); received > source.size()/4 {
			t.Errorf("of %d bytes it fetched %d", source.size(), received)
		}
	})
}
