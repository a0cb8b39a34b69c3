package drill

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

const (
	smallDiskBytes = 256 << 20
	// longestStall outlasts any drill, so only mend ends a stall.
	longestStall = 10 * time.Minute
)

// The faults of a data folder. The node must be down.

// backUp copies a node's data folder aside, in place of any earlier copy.
func (r *run) backUp(name string) {
	r.step(func() error { return replaceFolder(r.path("backups", name), r.node(name).DataDir) }, "back up the disk of %s", name)
}

// rollBack gives a node its backup.
func (r *run) rollBack(name string) {
	r.spoils(name)
	r.fault(func() error { return replaceFolder(r.node(name).DataDir, r.path("backups", name)) }, "give %s its old disk", name)
}

func (r *run) wipe(name string) {
	r.spoils(name)
	r.fault(func() error { return os.RemoveAll(r.node(name).DataDir) }, "give %s an empty disk", name)
}

func (r *run) spoils(name string) { r.spoilt = r.spoilt || r.node(name).Role == cell.RoleStore }

func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// damage flips a byte in each of a node's files that match a pattern. The node may run.
func (r *run) damage(name, pattern string) {
	dir := r.node(name).DataDir
	paths, err := fs.Glob(os.DirFS(dir), pattern)
	r.must(err)
	r.demand(len(paths) > 0, "%s has no file %s to damage", name, pattern)
	r.spoils(name)
	r.fault(func() (err error) {
		for _, path := range paths {
			// A running store may have compacted a table away.
			if failure := flipByte(filepath.Join(dir, path), r.random.Float64()); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
		return err
	}, "flip a byte in %d files of %s (%s)", len(paths), name, pattern)
}

// flipByte damages a file at a share of its length, less any padding at its end.
func flipByte(path string, share float64) error {
	data, err := os.ReadFile(path)
	data = bytes.TrimRight(data, "\x00")
	if err != nil || len(data) == 0 {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := int64(share * float64(len(data)))
	_, err = f.WriteAt([]byte{^data[at]}, at)
	return errors.Join(err, f.Close())
}

// The faults of a running node's disk. Each lasts until mend, and the node may exit meanwhile.

// stallDisk makes a node's syncs hang, while the rest of it runs.
func (r *run) stallDisk(name string) {
	r.tamper(name, lab.SyncCalls, lab.Delay(longestStall), "stall the disk of %s")
}

// slowDisk adds a time to each of a node's syncs.
func (r *run) slowDisk(name string, by time.Duration) {
	r.tamper(name, lab.SyncCalls, lab.Delay(by), "slow each sync of %s by "+by.String())
}

func (r *run) failSyncs(name string) {
	r.tamper(name, lab.SyncCalls, "error=EIO", "fail every sync of %s")
}

// failReads fails a node's reads of its tables and its log.
func (r *run) failReads(name string) {
	r.tamper(name, "pread64,preadv2", "error=EIO", "fail the reads of %s")
}

// takeFolder moves a running node's data folder away, as an unmount does.
func (r *run) takeFolder(name string) {
	n := r.node(name)
	r.spoils(name)
	n.mend = func() { r.exits(name) }
	r.fault(func() error { return os.Rename(n.DataDir, n.DataDir+".gone") }, "take the folder of %s away", name)
}

// tamper changes what some of a node's system calls do.
func (r *run) tamper(name, calls, injection, account string) {
	r.demand(r.pids()[name] != 0, "%s is down", name)
	r.fault(func() error {
		mend, err := r.lab.Tamper(r.ctx, name, calls, injection)
		if errors.Is(err, lab.ErrCannotTamper) {
			r.skip("%v", err)
		}
		r.must(err)
		r.atEnd(mend)
		r.node(name).mend = mend
		return nil
	}, account, name)
}

// failWrites makes a node's files unable to grow, or be written beyond their start.
func (r *run) failWrites(name string) {
	n := r.node(name)
	// The limit is on all files, so it leaves the node room to say why it stops.
	const lastWords = 4096
	log, err := os.Stat(n.Log)
	r.must(err)
	pid := r.pids()[name]
	r.fault(func() error {
		if err := limitFiles(pid, uint64(log.Size())+lastWords); err != nil {
			r.skip("limiting the size of a node's files: %v", err)
		}
		// The limit belongs to the process, which cannot go on under it.
		n.mend = func() { r.exits(name) }
		return nil
	}, "fail the writes of %s", name)
}

// smallDisk moves the data of a node that is down to a small file system of its own.
func (r *run) smallDisk(name string) {
	dir := r.node(name).DataDir
	r.backUp(name)
	if err := mountSmall(dir, smallDiskBytes); err != nil {
		r.skip("mounting a small file system needs Linux and root: %v", err)
	}
	r.atEnd(func() { r.must(unmount(dir)) })
	r.must(os.CopyFS(dir, os.DirFS(r.path("backups", name))))
}

// fillDisk leaves so many bytes free on a smallDisk.
func (r *run) fillDisk(name string, free int64) {
	n := r.node(name)
	ballast := filepath.Join(n.DataDir, ".ballast")
	n.mend = func() { r.must(os.Remove(ballast)) }
	r.fault(func() error {
		f, err := os.Create(ballast)
		if err != nil {
			return err
		}
		block, size := make([]byte, 1<<16), int64(0)
		for err == nil && size <= smallDiskBytes {
			var written int
			written, err = f.Write(block)
			size += int64(written)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			return errors.Join(errors.New("the disk did not fill"), err, f.Close())
		}
		return errors.Join(f.Truncate(size-free), f.Close())
	}, "fill the disk of %s, but for %d bytes", name, free)
}

func (r *run) mend(name string) {
	n := r.node(name)
	r.step(func() error {
		n.mend()
		r.sleep(pollEvery) // A node whose sync has just failed is still on its way out.
		r.nobodyCrashed()
		n.mend = nil
		return nil
	}, "mend the disk of %s", name)
}

// exits demands that a node with a failing disk stops.
func (r *run) exits(name string) {
	r.await(check.Bound, name+" to stop", func() error {
		if !r.node(name).down {
			return errors.New("it still runs")
		}
		return nil
	})
}

// logs demands that a node's log comes to hold one of these phrases.
func (r *run) logs(name string, phrases ...string) {
	r.await(patience, fmt.Sprintf("%s to log one of %q", name, phrases), func() error {
		text, err := os.ReadFile(r.node(name).Log)
		if err == nil && !slices.ContainsFunc(phrases, func(p string) bool { return bytes.Contains(text, []byte(p)) }) {
			err = errors.New("it has not")
		}
		return err
	})
}
