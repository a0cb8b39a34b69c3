package state

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/kv"
)

const (
	// flushers is two, so that one hot copy does not keep the others waiting.
	flushers = 2
	// maxBufferBytes is the size at which a buffer is flushed even within budget.
	maxBufferBytes = 32 << 20
	// When a segment of the log falls due, every copy may ask for a flush at once.
	// A flusher rests after each of those, but for no longer than maxFlushRest, or maxBusyRest while callers wait.
	maxFlushRest, maxBusyRest = 250 * time.Millisecond, 10 * time.Second
	// maxFlushWait is how long those rests may hold back any one flush.
	maxFlushWait = time.Minute
	// Apply waits, a backlogWait at a time, while the buffers hold backlogFactor
	// times their budget. Only a disk that cannot keep up causes that.
	backlogFactor = 2
	backlogWait   = time.Millisecond
)

// charge accounts for a buffer that has grown to size.
func (f *Folder) charge(size, grown int64) {
	if f.buffered.Add(grown) > f.budget || size >= maxBufferBytes {
		f.wakeFlusher()
	}
	for f.buffered.Load() > backlogFactor*f.budget && f.ctx.Err() == nil && f.flushable() {
		f.wakeFlusher()
		time.Sleep(backlogWait)
	}
}

// flushable reports whether waiting can free anything. A state with a fault keeps
// its buffers until it is replaced, perhaps by the very goroutine that would wait.
func (f *Folder) flushable() bool {
	for id := range f.current {
		if s := f.current[id].Load(); s.claimed.Load() || s.buffered.Load() > 0 && s.mayFlush() {
			return true
		}
	}
	return false
}

func (s *State) wantFlush() {
	s.wantedAt.CompareAndSwap(nil, new(time.Now()))
	s.folder.wakeFlusher()
}

func (f *Folder) wakeFlusher() { signal(f.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (f *Folder) runFlusher() {
	// restUntil holds back only the flushes that can wait.
	var restUntil time.Time
	for f.ctx.Err() == nil {
		s, urgent := f.nextToFlush()
		began := time.Now()
		switch {
		case s == nil:
			select {
			case <-f.wake:
			case <-f.ctx.Done():
			}
		case !urgent && began.Before(restUntil):
			f.rest(restUntil.Sub(began), f.wake)
		case s.tryFlush() && !urgent:
			restUntil = time.Now().Add(f.flushRest(time.Since(began)))
		}
	}
}

// tryFlush flushes the state, unless another flusher has it.
func (s *State) tryFlush() bool {
	if !s.claimed.CompareAndSwap(false, true) {
		return false
	}
	defer s.claimed.Store(false)
	if s.use() {
		defer s.users.Done()
		_ = s.flush() // It reports its own errors.
	}
	return true
}

// AddFlusher starts one more, for as long as some flush is urgent and their number is within a share of openers.
// It is for a goroutine that uses a copy.
//
// A flush is dozens of steps that each wait for the disk, and then for a thread. Where those waits are long, only more
// flushes at once end sooner. Where they are short, each flusher takes a core from callers and from replication.
func (f *Folder) AddFlusher(share func() float64) {
	hasRoom := func(others int32) bool { return float64(others) < min(share(), 1)*(openers-flushers) }
	if n := f.extraFlushers.Load(); !hasRoom(n) || !f.extraFlushers.CompareAndSwap(n, n+1) {
		return
	}
	f.workers.Go(func() {
		defer f.extraFlushers.Add(-1)
		for s, urgent := f.nextToFlush(); urgent && hasRoom(f.extraFlushers.Load()-1) && f.ctx.Err() == nil; s, urgent = f.nextToFlush() {
			s.tryFlush()
		}
	})
}

// AwaitsFlusher reports whether a flush has been asked for, and would begin if a flusher were free.
func (s *State) AwaitsFlusher() bool {
	return s.wantedAt.Load() != nil && !s.claimed.Load() && s.mayFlush() && s.folder.ctx.Err() == nil
}

// flushRest is the time to leave after a flush that took so long. A slow one mostly waited for a core that callers needed.
func (f *Folder) flushRest(took time.Duration) time.Duration {
	rest := restFactor * took
	return min(rest, maxFlushRest) + min(f.giveWay(rest)-rest, maxBusyRest)
}

// nextToFlush prefers the largest buffer, which frees the most memory for the
// least rewriting of the tables beneath it. While memory is not short, flushes go in the order in which they were asked for.
// But writes wait for those that were put off for lack of room, so the largest of those goes first.
func (f *Folder) nextToFlush() (_ *State, urgent bool) {
	var largest, wanted, putOff *State
	var most, mostPutOff int64
	var since time.Time
	for id := range f.current {
		s := f.current[id].Load()
		if s.claimed.Load() || !s.mayFlush() {
			continue
		}
		if size := s.buffered.Load(); size > most {
			largest, most = s, size
		}
		if p := s.putOff.Load(); p != nil && p.bytes >= mostPutOff {
			putOff, mostPutOff = s, p.bytes
		}
		if at := s.wantedAt.Load(); at != nil && (wanted == nil || at.Before(since)) {
			wanted, since = s, *at
		}
	}
	if putOff != nil {
		return putOff, true
	}
	if most >= maxBufferBytes || most > 0 && f.buffered.Load() > f.budget {
		return largest, true
	}
	return wanted, wanted != nil && (time.Since(since) >= maxFlushWait || f.LogOverrun != nil && f.LogOverrun())
}

// Flush flushes every buffer, and waits for that.
func (f *Folder) Flush() {
	var all errgroup.Group
	all.SetLimit(openers)
	for id := range f.current {
		for _, s := range []*State{f.current[id].Load(), f.kept[id].Load()} {
			if s != nil && s.buffered.Load() > 0 && s.use() {
				all.Go(func() error {
					defer s.users.Done()
					return s.flush()
				})
			}
		}
	}
	_ = all.Wait() // A flush reports its own errors.
}

// useFlushed is like use, and has all that is applied put in the database.
func (s *State) useFlushed() error {
	if !s.use() {
		return ErrReplaced
	}
	err := s.flush()
	if err != nil {
		s.users.Done()
	}
	return err
}

// flush makes all that has been applied durable. Afterwards there is a database.
// A read that has failed, and works now, does not stand in its way.
func (s *State) flush() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if fault := s.fault.Load(); fault != nil && isPassing(*fault) {
		s.compacting.Lock()
		s.recheckLocked()
		s.compacting.Unlock()
	}
	s.mu.Lock()
	leftOver := s.mu.frozen != nil
	s.mu.Unlock()
	if leftOver {
		if err := s.flushOneLocked(); err != nil {
			return err
		}
	}
	return s.flushOneLocked()
}

// flushOneLocked flushes the older buffer. The caller holds s.flushing.
func (s *State) flushOneLocked() error {
	b, h, err := s.freeze()
	if b == nil {
		return err
	}
	image := s.resident()
	var resident kv.Changes
	var ends [][]byte
	fill := func(put func(key, stored []byte) error) error {
		return s.sealLocked(b, h, func(key, stored []byte) error {
			if _, err := openRow(key, stored); err != nil {
				return err
			}
			if image != nil && s.folder.isResident(key[0]) {
				resident = resident.Add(key, stored)
			}
			if n := len(ends) - 1; n >= 0 && ends[n][0] == key[0] {
				ends = ends[:n]
			}
			ends = append(ends, key)
			return put(key, stored)
		})
	}
	err = s.folder.withRoom(b.bytes, func() error { return s.ingest(h, &b.trail, fill) })
	if awaitsRoom(err) {
		s.noteNoRoom(b.bytes)
		return err
	} else if err != nil {
		s.report(err)
		return err
	}
	s.putOff.Store(nil)
	s.folder.noteRoom(b.bytes)
	if image != nil {
		image = image.update(resident)
	}
	defer signal(s.folder.remerge)
	defer signal(s.folder.reindex)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropSeekerLocked()
	s.mu.lastKeys = s.mu.lastKeys.with(ends...)
	if s.mu.image != nil { // It may have been dropped meanwhile, but none loaded.
		s.mu.image, s.mu.imageBytes = image, image.bytes()
	}
	s.notePeriodsLocked(h)
	s.mu.frozen, s.mu.flushed, s.mu.flushedTotal, s.mu.ingested = nil, h.applied, h.digests.Total(), true
	s.folder.buffered.Add(-b.bytes)
	s.folder.flushes.Add(1)
	return nil
}

// notePeriodsLocked follows a flush. The caller holds s.flushing and s.mu.
func (s *State) notePeriodsLocked(h *header) {
	if old := s.mu.segments; h.periods.inherited > s.mu.flushedPeriods.inherited {
		s.mu.segments = segmentsAt(old, h.applied.Position, h.periods)
		old.Release()
	}
	if len(h.periods.volumes) > len(s.mu.flushedPeriods.volumes) {
		s.wantAdoption()
	}
	s.mu.flushedPeriods = h.periods
}

// freeze returns the buffer to flush and the header that goes with it, or nil if there is nothing to do.
func (s *State) freeze() (*buffer, *header, error) {
	s.applying.Lock()
	defer s.applying.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.fault.Load(); err != nil {
		return nil, nil, *err
	}
	if s.mu.frozen != nil {
		return s.mu.frozen, s.mu.frozenAt, nil
	}
	if s.mu.active == nil && !s.mu.ingested {
		s.mu.active = s.newBufferLocked()
	}
	s.mu.frozen, s.mu.frozenAt, s.mu.active = s.mu.active, &header{applied: s.mu.applied, digests: s.digests, periods: s.mu.periods}, nil
	s.mu.frozenAt.countSealed(s.mu.segments.Layout)
	s.cutRank = 0
	s.buffered.Store(0)
	s.wantedAt.Store(nil)
	return s.mu.frozen, s.mu.frozenAt, nil
}
