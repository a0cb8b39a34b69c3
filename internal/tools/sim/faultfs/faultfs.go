// Package faultfs is a file system in memory that can lose power or fail between
// any two operations, whichever goroutine makes them, and whose files can be damaged.
package faultfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Disk is one machine's files and faults, which outlive its processes.
type Disk struct {
	mu    sync.Mutex
	rand  *rand.Rand
	files *vfs.MemFS
	trap  Trap
	// failingReads is the share of reads that fail, among those of paths that contain readsOf.
	failingReads float64
	readsOf      string
}

// Trap is a fault that waits for a write. The zero Trap is none.
type Trap struct {
	// It springs at the Countdown-th write to a path that contains Path.
	Path      string
	Countdown int
	// Err is what that write returns. If it is nil, the power fails just before it.
	Err error
}

// New returns an empty disk.
func New(seed uint64) *Disk {
	return &Disk{rand: rand.New(rand.NewPCG(seed, 0)), files: vfs.NewCrashableMem()}
}

// SetTrap replaces the trap.
func (d *Disk) SetTrap(t Trap) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trap = t
}

// FailReads makes a share of the reads of some paths fail with EIO, until the next call.
func (d *Disk) FailReads(path string, share float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readsOf, d.failingReads = path, share
}

// Mount is the disk as one process sees it. After a crash it goes on working, so
// that the process can be closed in good order, but the disk no longer sees that.
type Mount struct {
	vfs.FS
	disk *Disk
	// These are guarded by the disk's mu. failed counts the operations that were made to fail.
	crashed bool
	failed  int
}

// Mount gives the disk to a new process. The last one must have crashed.
func (d *Disk) Mount() *Mount {
	d.mu.Lock()
	defer d.mu.Unlock()
	m := &Mount{disk: d}
	m.FS = errorfs.Wrap(guarded{d.files, &d.mu}, errorfs.InjectorFunc(m.inject))
	return m
}

// Unfaulted returns the files themselves, with no fault in the way.
func (d *Disk) Unfaulted() vfs.FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	return guarded{d.files, &d.mu}
}

// Crash leaves on the disk what was synced, and none, some or all of the rest.
func (m *Mount) Crash() {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	m.crashLocked()
}

func (m *Mount) crashLocked() {
	if d := m.disk; !m.crashed {
		m.crashed = true
		d.files = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.rand.IntN(3), RNG: d.rand})
	}
}

// State reports whether the process has crashed, and how many of its operations have been failed.
func (m *Mount) State() (crashed bool, failed int) {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	return m.crashed, m.failed
}

func (m *Mount) inject(op errorfs.Op) error {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.crashed {
		return nil
	}
	switch fault, hit := m.disk.faultLocked(op); {
	case !hit:
	case fault.Err == nil || endsPebble(op):
		m.crashLocked()
	default:
		m.failed++
		return &fault
	}
	return nil
}

func (d *Disk) faultLocked(op errorfs.Op) (fault fs.PathError, hit bool) {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		hit = d.failingReads > 0 && strings.Contains(op.Path, d.readsOf) && d.rand.Float64() < d.failingReads
		return fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}, hit
	}
	if d.trap.Countdown > 0 && strings.Contains(op.Path, d.trap.Path) {
		d.trap.Countdown--
		hit = d.trap.Countdown == 0
	}
	return fs.PathError{Op: "write", Path: op.Path, Err: d.trap.Err}, hit
}

// databaseFolder matches the folder of a Pebble database, and manifestFile the files that say what is in it.
var databaseFolder, manifestFile = regexp.MustCompile(`/\d+-\d+$`), regexp.MustCompile(`/(MANIFEST-|marker\.)[^/]*$`)

// endsPebble reports whether Pebble may answer a failure by ending the process on
// the spot, with its locks held. A crash stands in for that.
func endsPebble(op errorfs.Op) bool {
	if op.Kind == errorfs.OpOpenDir || op.Kind == errorfs.OpFileSync && !manifestFile.MatchString(op.Path) {
		return databaseFolder.MatchString(op.Path)
	}
	return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && manifestFile.MatchString(op.Path)
}

// guarded keeps a crash out of two calls in which MemFS takes its locks in the
// wrong order, and would deadlock with CrashClone.
type guarded struct {
	vfs.FS
	crashing *sync.Mutex
}

func (g guarded) Link(from, to string) error {
	g.crashing.Lock()
	defer g.crashing.Unlock()
	return g.FS.Link(from, to)
}

func (g guarded) Lock(name string) (io.Closer, error) {
	g.crashing.Lock()
	defer g.crashing.Unlock()
	return g.FS.Lock(name)
}
