package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// A restored state borrows its first volumes from the backup, and fetches them in the background. cold/inherited.go says where to.

const (
	fetchers = 4
	// fetchEvery is how often they look for work, and fetchRetry how long a state waits after a failure.
	fetchEvery, fetchRetry = 250 * time.Millisecond, 2 * time.Second
	// fetchStepBytes take about a mergeStep to hash and write.
	fetchStepBytes = 512 << 10
)

// fetching is a state's progress with that.
type fetching struct {
	// The lock is held during the work, and guards the plain fields. placed says that the last pass had places.
	sync.Mutex
	placed  bool
	retryAt time.Time
	// through is how many inherited volumes a whole pass has seen, and bytes the size of those that are known to have been fetched.
	through, bytes atomic.Int64
	failure        atomic.Pointer[error]
}

// recheck has a fetcher make sure that no kept file has gone.
func (w *fetching) recheck() { w.through.Store(0) }

// Borrowed returns the bytes of the volumes for which a cell's copy may need the backup that it was restored from, and why it
// cannot fetch them. It does not wait.
func (f *Folder) Borrowed(id cell.ID) (bytes int64, failure error) {
	s := f.Current(id)
	bytes = -s.fetching.bytes.Load()
	for _, v := range s.appliedPeriods().borrowed() {
		bytes += v.Bytes
	}
	if err := s.fetching.failure.Load(); err != nil && bytes > 0 {
		failure = *err
	}
	return bytes, failure
}

// borrowed returns the volumes that came from a backup.
func (p *periods) borrowed() []*cold.Volume {
	return slices.DeleteFunc(slices.Clone(p.volumes[:p.inherited]), func(v *cold.Volume) bool { return v.Origin == "" })
}

// Probe is cold.Config.Probe, for an encoded volume.
func (f *Folder) Probe(ctx context.Context, id cell.ID, volume []byte) error {
	v, err := cold.DecodeVolume(volume)
	if err != nil {
		return err
	}
	c, err := f.Current(id).reachingPlaces(noPeriods)
	if err != nil {
		return err
	}
	return c.Probe(ctx, v)
}

// runFetcher waits while any state is being indexed, since callers wait for that.
func (f *Folder) runFetcher() {
	for ; f.ctx.Err() == nil; f.rest(fetchEvery, nil) {
		var due []*State
		for id := range f.current {
			s := f.current[id].Load()
			if p := s.appliedPeriods(); s.segments().Adopted() < p.inherited && s.adoption.failure.Load() == nil && s.Sound() {
				due = nil
				break
			} else if p.inherited > 0 {
				due = append(due, s)
			}
		}
		for _, i := range rand.Perm(len(due)) {
			due[i].maybeFetch()
		}
	}
}

func (s *State) maybeFetch() {
	w := &s.fetching
	if !s.Sound() || !w.TryLock() {
		return
	}
	defer w.Unlock()
	p, places := s.appliedPeriods(), s.folder.Config.History.Places
	placed := places != nil && places(s.name.cell) != nil
	if w.through.Load() == int64(p.inherited) && placed == w.placed || s.segments().Adopted() < p.inherited || time.Now().Before(w.retryAt) || !s.use() {
		return
	}
	defer s.users.Done()
	err := s.fetchAll(p)
	s.measureKept()
	if err == nil {
		w.placed = placed
		w.through.Store(int64(p.inherited))
		w.failure.Store(nil)
		return
	}
	w.retryAt = time.Now().Add(fetchRetry)
	if _, local := errors.AsType[*immutable.Error](err); local {
		_ = s.noteLocal(err) // It is the same error.
	} else if s.checkCurrent() == nil && w.failure.Swap(&err) == nil && !errors.Is(err, cold.ErrUnplaced) {
		s.folder.Log.Warn("a copy cannot fetch its history from the archive yet", "cell", s.name.cell, "error", err)
	}
}

// fetchAll takes the volumes in any order, so that one which fails or is not yet in the places holds back no other for long.
func (s *State) fetchAll(p *periods) (err error) {
	c, _ := s.reachingPlaces(p) // A read that lacks its key says so.
	volumes := p.borrowed()
	s.countFetched(p)
	for _, i := range rand.Perm(len(volumes)) {
		was := c.HasFetched(volumes[i])
		failure := c.Fetch(s.folder.ctx, volumes[i], keeper{s})
		if failure == nil && !was {
			s.fetching.bytes.Add(volumes[i].Bytes)
		}
		if failure != nil && !errors.Is(failure, cold.ErrDamaged) {
			return failure
		}
		err = cmp.Or(err, failure)
	}
	return err
}

// FetchLent does nothing unless a copy has failed to index or fetch its inherited volumes. It may have been down while the
// others fetched theirs, and the archive removed since. So it takes them from one of those, as far as that has them, and returns how many.
func (f *Folder) FetchLent(id cell.ID, lent func(file string) io.Reader) (fetched int) {
	s := f.Current(id)
	p := s.appliedPeriods()
	if !s.failsToIndex() && s.fetching.failure.Load() == nil || !s.Sound() || !s.use() {
		return 0
	}
	defer s.users.Done()
	s.fetching.Lock()
	defer s.fetching.Unlock()
	defer s.measureKept()
	c, _ := s.reachingPlaces(p) // A read that lacks its key says so.
	volumes := slices.DeleteFunc(p.borrowed(), c.HasFetched)
	for _, i := range rand.Perm(len(volumes)) {
		if c.FetchLent(f.ctx, volumes[i], keeper{s}, lent) != nil {
			break // Status has the archive's failure, and the keeper reports the disk's.
		}
		fetched++
	}
	return fetched
}

// countFetched reads the receipts. A state does so as it opens, or each start and refill would seem to need the backup again.
func (s *State) countFetched(p *periods) {
	c, bytes := s.coldConfig(p), int64(0)
	for _, v := range p.borrowed() {
		if c.HasFetched(v) {
			bytes += v.Bytes
		}
	}
	s.fetching.bytes.Store(bytes)
}

// keeper is a state as a cold.Keeper.
type keeper struct{ *State }

func (k keeper) Keep(file string, data []byte) error {
	draft := k.fs.PathJoin(k.path(), immutable.DraftPrefix+file)
	defer func() { _ = k.fs.Remove(draft) }() // It is gone after a success, and a start removes it too.
	return k.noteRefusal(k.folder.withSpareRoom(int64(len(data)), func() error {
		out, err := k.fs.Create(draft, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		out = files.WriteBack(out)
		_, err = out.Write(data)
		if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
			return err
		}
		k.flushing.Lock()
		err = k.fs.Rename(draft, k.fs.PathJoin(k.path(), file))
		k.flushing.Unlock()
		return cmp.Or(err, files.Uncertain(files.SyncDir(k.fs, k.path())))
	}))
}

// Drop syncs the first removal, which is that of the receipt.
func (k keeper) Drop(names []string) error {
	k.flushing.Lock()
	defer k.flushing.Unlock()
	for i, file := range names {
		err := k.fs.Remove(k.fs.PathJoin(k.path(), file))
		if err == nil && i == 0 {
			err = files.SyncDir(k.fs, k.path())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove what the places now have: %w", err)
		}
	}
	return nil
}

func (k keeper) Rest(bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= fetchStepBytes {
		err = k.pause()
	}
	return err
}

// keptFiles lists those of package cold.
func (s *State) keptFiles() []string {
	if s.appliedPeriods().inherited == 0 && !s.IsUnopened() {
		return nil
	}
	return s.listFolder(cold.IsKept)
}

func (s *State) measureKept() {
	var bytes int64
	for _, file := range s.keptFiles() {
		if info, err := s.fs.Stat(s.fs.PathJoin(s.path(), file)); err == nil {
			bytes += info.Size()
		}
	}
	s.keptBytes.Store(bytes)
	s.measure()
}

// scrubKept reads each kept file from the disk.
func (s *State) scrubKept(rest func() error) error {
	for _, file := range s.keptFiles() {
		if err := cold.CheckKept(files.FromDisk(s.fs), s.fs.PathJoin(s.path(), file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := rest(); err != nil {
			return err
		}
	}
	s.fetching.recheck()
	return nil
}

// lostKept reads again the kept files that have failed, or were missing. It returns those that still do, and the first error.
func (s *State) lostKept() (lost []string, first error) {
	for key := range s.suspects.Range {
		if path := key.(string); cold.IsKept(s.fs.PathBase(path)) {
			if err := cold.CheckKept(files.FromDisk(s.fs), path); err != nil {
				lost, first = append(lost, s.fs.PathBase(path)), cmp.Or(first, err)
			}
		}
	}
	return lost, first
}

// RepairKept is for a copy with a fault that gets no snapshot. It gives it each kept file that it has lost, from the first
// of the readers that has that whole, and returns how many. The folder then finds by itself that the fault has ended.
func (f *Folder) RepairKept(id cell.ID, borrow func(file string) []io.Reader) (repaired int) {
	s := f.Current(id)
	if !s.isMendable() || !s.use() {
		return 0
	}
	defer s.users.Done()
	lost, _ := s.lostKept()
	for _, file := range lost {
		for _, lent := range borrow(file) {
			if data, err := cold.ReadKept(file, lent); err == nil && (keeper{s}).Keep(file, data) == nil {
				repaired++
				break
			}
		}
	}
	s.fetching.recheck()
	return repaired
}
