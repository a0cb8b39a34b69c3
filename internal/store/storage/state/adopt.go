package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// This is how a period's rows leave the disk. One copy builds their volume, and the log names it. Each copy then adopts
// it by itself, and drops its segments. Names in brackets are the rules of the model in spec/cold.

const (
	// adopters mostly wait for the places, or give way.
	adopters = 8
	// adoptRetry follows a failure, and doubles up to maxAdoptRetry. A cell waits for a copy that is incomplete, so that waits at most maxUrgentRetry.
	adoptRetry, maxUrgentRetry, maxAdoptRetry = 200 * time.Millisecond, time.Second, 30 * time.Second
	// coldStepBytes of rows take about a mergeStep to go into a volume.
	coldStepBytes = 64 << 10
	// An index has about one byte for each indexShare of the volumes.
	indexShare = 16
)

// ErrNotReady means that a copy does not have a period that could be built now.
var ErrNotReady = errors.New("the copy has not adopted the earlier volumes, or has no such period")

// HistoryConfig says where cold history is.
type HistoryConfig struct {
	// Places may be nil, or return nil. Cold rows are then unavailable.
	Places func(cell.ID) *cold.Places
	// Keys is nil, or returns nil, without encryption. Both are asked at each use.
	Keys func() (*keyring.Ring, error)
	// Origins may be nil if no state is ever restored.
	Origins cold.Origins
}

// adoption is a state's progress with its volumes.
type adoption struct {
	// The lock is held to make a further cold.History, and guards the plain fields.
	sync.Mutex
	// due says that there may be work. doubted says that the volumes' local files are to be read, and not only listed.
	due, doubted atomic.Bool
	failure      atomic.Pointer[error]
	retryAt      time.Time
	retry        time.Duration
}

// HistoryStatus is how far a copy's history has gone cold.
type HistoryStatus struct {
	// Periods are as applied. The caller does not change the list.
	Periods []Period
	// Adopted counts the volumes that are in the copy's index, and Bytes is their size in one place.
	Adopted int
	Bytes   int64
	// Incomplete says that an inherited volume is not among them. Until it is, the copy cannot tell that a key is new.
	Incomplete bool
	// Failure is why the last try to adopt one failed, or nil.
	Failure error
}

// History does not wait.
func (f *Folder) History(id cell.ID) HistoryStatus {
	s := f.Current(id)
	s.mu.Lock()
	p, adopted := s.mu.periods, s.mu.segments.Adopted()
	s.mu.Unlock()
	status := HistoryStatus{Periods: p.all, Adopted: adopted, Incomplete: adopted < p.inherited}
	for _, v := range p.volumes[:min(adopted, len(p.volumes))] {
		status.Bytes += v.Bytes
	}
	if failure := s.adoption.failure.Load(); failure != nil {
		status.Failure = *failure
	}
	return status
}

func (s *State) appliedPeriods() *periods {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.periods
}

// holdFlushed returns the segments and the periods of one time. The caller releases the segments.
func (s *State) holdFlushed() (*segment.Set, *periods) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.segments.Hold(), s.mu.flushedPeriods
}

// coldHistory returns the adopted volumes under another configuration, even if there are none. The caller releases it.
func coldHistory(segments *segment.Set, c cold.Config) (*cold.History, error) {
	if h := segments.Cold(); h != nil {
		return h.With(c), nil
	}
	return cold.Open(c, nil)
}

// reachingPlaces is like coldConfig, for work that calls them. If it fails, the result still reads what is not encrypted.
func (s *State) reachingPlaces(p *periods) (c cold.Config, err error) {
	c, history := s.coldConfig(p), s.folder.Config.History
	c.Origins, c.Spoilt = history.Origins, s.report
	if history.Places != nil {
		c.Places = history.Places(s.name.cell)
	}
	if history.Keys != nil {
		c.Keys, err = history.Keys()
	}
	return c, err
}

// readable returns a set's history, which is not nil, ready to call the places. The caller releases it.
func (s *State) readable(segments *segment.Set, p *periods) *cold.History {
	c, _ := s.reachingPlaces(p) // A read that lacks its key says so.
	return segments.Cold().With(c)
}

// BuildVolume puts the rows of a period, counted from zero and with that end, in every place, and reads them back. The log may then name the result.
func (f *Folder) BuildVolume(ctx context.Context, id cell.ID, i int, end cell.Mark) (*cold.Volume, error) {
	s := f.Current(id)
	if err := s.useWithPeriods(); err != nil {
		return nil, err
	}
	defer s.users.Done()
	ctx, stop := f.untilClosed(ctx)
	defer stop()
	segments, p := s.holdFlushed()
	defer segments.Release()
	if i != segments.Adopted() || i < p.inherited || i >= len(p.all) || p.all[i].End != end {
		return nil, ErrNotReady
	}
	c, err := s.reachingPlaces(p)
	if err != nil {
		return nil, err
	}
	h, err := coldHistory(segments, c)
	if err != nil {
		return nil, err
	}
	defer h.Release()
	own, err := s.rowsOf(segments, p, i, func() error { return cmp.Or(ctx.Err(), s.giveWay()) })
	if err != nil {
		return nil, err
	}
	defer own.Release()
	v, err := h.Build(ctx, own.each)
	if isFault(own.fault) {
		s.reportBetweenFlushes(own.fault)
	}
	if err != nil {
		return nil, err
	}
	v.SetDigests(own.LocalDigests())
	return v, nil
}

// useWithPeriods is like use, and has the periods that are applied flushed.
func (s *State) useWithPeriods() error {
	s.mu.Lock()
	flushed := s.mu.periods == s.mu.flushedPeriods
	s.mu.Unlock()
	if !flushed || !s.Sound() {
		return s.useFlushed()
	} else if !s.use() {
		return ErrReplaced
	}
	return nil
}

// untilClosed returns a context that also ends with the folder.
func (f *Folder) untilClosed(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	forget := context.AfterFunc(f.ctx, cancel)
	return ctx, func() { forget(); cancel() }
}

// AcceptsVolume makes sure that a volume can be that of a period, counted from zero, and follow the earlier ones. It does not wait.
func (f *Folder) AcceptsVolume(id cell.ID, i int, v *cold.Volume) error {
	s := f.Current(id)
	p := s.appliedPeriods()
	if i != len(p.volumes) || i >= len(p.all) {
		return ErrNotReady
	}
	c := s.coldConfig(p)
	return c.Accepts(v, p.volumes)
}

// ownRows is a period's segments.
type ownRows struct {
	*segment.Set
	rest func() error
	// fault is their own error, as against one of whatever they were given to.
	fault error
}

// rowsOf takes the first period that has not been adopted. The caller releases the result.
func (s *State) rowsOf(segments *segment.Set, p *periods, i int, rest func() error) (*ownRows, error) {
	end := p.all[i].End.Position
	for _, n := range segments.Names() {
		if n.From < end && end < n.To {
			return nil, fmt.Errorf("%v of cell %d crosses the end of a period", n, s.name.cell)
		}
	}
	return &ownRows{Set: segments.Through(end), rest: rest}, nil
}

// each is a cold.Rows.
func (r *ownRows) each(visit func(key, value []byte) error) error {
	var theirs error
	unrested := 0
	err := r.Changes(func(key, value []byte) error {
		theirs, unrested = visit(key, value), unrested+len(key)+len(value)
		if theirs == nil && unrested >= coldStepBytes {
			theirs, unrested = r.rest(), 0
		}
		return theirs
	})
	if theirs == nil {
		r.fault = cmp.Or(r.fault, err)
	}
	return err
}

func (f *Folder) runAdopter() {
	for f.ctx.Err() == nil {
		worked := false
		for id := range f.current {
			worked = f.current[id].Load().maybeAdopt() || worked
		}
		if !worked {
			f.rest(maxAdoptRetry, f.readopt)
		}
	}
}

func (s *State) wantAdoption() {
	s.adoption.due.Store(true)
	signal(s.folder.readopt)
}

// maybeAdopt reports whether it has taken a step.
func (s *State) maybeAdopt() bool {
	a := &s.adoption
	if !a.due.Load() || !s.Sound() || !a.TryLock() {
		return false
	}
	defer a.Unlock()
	if time.Now().Before(a.retryAt) || !s.use() {
		return false
	}
	defer s.users.Done()
	a.due.Store(false)
	more, err := s.adoptNext()
	if more || err != nil {
		a.due.Store(true)
	}
	if err == nil {
		a.retry = 0
		a.failure.Store(nil)
		return true
	}
	a.retry = min(max(adoptRetry, 2*a.retry), maxAdoptRetry)
	if s.folder.History(s.name.cell).Incomplete {
		a.retry = min(a.retry, maxUrgentRetry)
	}
	a.retryAt = time.Now().Add(a.retry)
	time.AfterFunc(a.retry, s.wantAdoption)
	if s.checkCurrent() == nil && a.failure.Swap(&err) == nil {
		s.folder.Log.Warn("a copy cannot take up its cold history yet, and keeps its rows", "cell", s.name.cell, "error", err)
	}
	return false
}

// adoptNext adopts one volume. Once none is left, it compacts the index. The caller holds s.adoption.
func (s *State) adoptNext() (more bool, err error) {
	segments, p := s.holdFlushed() // [flush-first]
	defer segments.Release()
	if len(p.volumes) == 0 {
		return false, nil
	}
	c, _ := s.reachingPlaces(p) // A read that lacks its key says so.
	h, err := coldHistory(segments, c)
	if err != nil {
		return false, s.noteLocal(err)
	}
	defer h.Release()
	if segments.Adopted() == len(p.volumes) {
		return false, s.settleHistory(h)
	}
	if err := s.syncLoaded(); err != nil {
		return false, s.noteLocal(err)
	}
	err = s.adoptVolume(segments, p, h)
	if err != nil && segments.Adopted() >= max(1, p.inherited) && s.Sound() { // Lookups must not stay slow for as long as the places are down.
		err = errors.Join(err, s.compactHistory(h, s.pause))
	}
	return true, err
}

// syncLoaded makes durable a database that is still as a start found it.
func (s *State) syncLoaded() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	return s.syncManifestsLocked()
}

// adoptVolume takes no fault of the volume's for one of the copy's. Its own rows add up to the log's digests, and all copies would stand down at once.
func (s *State) adoptVolume(segments *segment.Set, p *periods, h *cold.History) error {
	i := segments.Adopted()
	own, err := s.rowsOf(segments, p, i, s.giveWay)
	if err != nil {
		return err
	}
	defer own.Release()
	v, rows, rest := p.volumes[i], cold.Rows(nil), s.checkCurrent
	if i >= p.inherited {
		var added integrity.Digests
		v.AddTo(&added)
		if added != *own.LocalDigests() {
			return fmt.Errorf("cold volume %s does not add up to the copy's own rows", v.Folder())
		}
		rows, rest = own.each, s.giveWay
	}
	var next *cold.History
	err = s.folder.withRoom(v.Bytes/indexShare, func() (err error) {
		next, err = h.Adopt(s.folder.ctx, v, rows, rest)
		return err
	})
	if own.fault != nil {
		return s.noteLocal(own.fault)
	} else if err != nil {
		return s.noteRefusal(err)
	}
	if i+1 == p.inherited { // The cell is about to open, and each new key would take a read for each volume.
		defer next.Release()
		err = s.compactHistory(next, s.checkCurrent)
		if err == nil {
			return nil
		}
		next.Hold()
	}
	s.useHistory(next) // [index-first]
	return err
}

// settleHistory has a lookup take one read of the disk, and a row one read of a place.
func (s *State) settleHistory(h *cold.History) error {
	if err := s.compactHistory(h, s.pause); err != nil || !s.adoption.doubted.Load() && !h.LacksFiles() {
		return err
	}
	err := h.Restock(s.folder.ctx, s.giveWay)
	s.adoption.doubted.Store(err != nil)
	return s.noteRefusal(err)
}

// checkStock has the volumes' local files read, and fetched again if they are damaged.
func (s *State) checkStock() {
	if s.segments().Cold() != nil {
		s.adoption.doubted.Store(true)
		s.wantAdoption()
	}
}

func (s *State) compactHistory(h *cold.History, rest func() error) error {
	f := s.folder
	bytes, _ := h.Index().Usage()
	return s.noteLocal(f.withSpareRoom(bytes, func() error {
		next, err := h.Compact(f.MemoryBytes/coldFilterShare/f.countCopies(), rest)
		if err == nil {
			s.useHistory(next)
		}
		return err
	}))
}

// countCopies counts the states that have files, and is at least one.
func (f *Folder) countCopies() (n int64) {
	for id := range f.current {
		if f.current[id].Load().hasFlushed() {
			n++
		}
	}
	return max(n, 1)
}

// noteLocal takes the result of work on the state's own files.
func (s *State) noteLocal(err error) error {
	if err != nil && !awaitsRoom(err) && !errors.Is(err, s.checkCurrent()) {
		s.reportBetweenFlushes(err)
	}
	return err
}

// noteRefusal takes the result of work that writes new files from what others have sent. Only the system's own refusal is the store's trouble.
func (s *State) noteRefusal(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); (refused || errors.Is(err, files.ErrUncertain)) && !isFault(err) {
		return s.noteLocal(err)
	}
	return err
}

// useHistory takes over a history, and in the same step drops the segments whose rows it has. The caller holds s.adoption.
func (s *State) useHistory(h *cold.History) {
	defer h.Release()
	if len(h.Volumes()) > s.segments().Adopted() {
		s.merging.Lock() // A merge would bring them back.
		defer s.merging.Unlock()
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	old, p := s.holdFlushed()
	defer old.Release()
	next := old.On(p.floor(h))
	for _, g := range old.Segments() {
		if !slices.Contains(next.Segments(), g) {
			g.Remove()
		}
	}
	if old.HasIndex() && !next.HasIndex() {
		s.indexUnused.Store(true)
	}
	s.changeSegments(func(*segment.Set) *segment.Set { return next })
	s.measure()
	signal(s.folder.reindex)
}

// coldCacheBytes is the memory that cold history may take, if any state has some.
func (f *Folder) coldCacheBytes() int64 {
	for id := range f.current {
		if f.current[id].Load().segments().Cold() != nil {
			return f.MemoryBytes/coldBlockShare + f.coldRows.maxBytes + f.MemoryBytes/coldFilterShare
		}
	}
	return 0
}
