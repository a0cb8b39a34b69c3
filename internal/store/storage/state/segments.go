package state

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// This is the work on segments in the background: merging them, indexing them and checking them.

const (
	// mergers is two, so that a long merge does not keep the short ones waiting.
	mergers = 2
	// mergeStep is about how long a merge works between two pauses.
	mergeStep = time.Millisecond
	// Filters have the room that all else leaves, and at least this share of the memory.
	leastFilterShare = 16
)

// runMerger does the merges that are due, after any flush.
func (f *Folder) runMerger() {
	for f.ctx.Err() == nil {
		merged := false
		for id := range f.current {
			merged = f.current[id].Load().maybeMerge() || merged
		}
		if !merged {
			f.rest(time.Minute, f.remerge)
		}
	}
}

// maybeMerge leaves a state alone until it is writable. Before that, its last flush may not be durable.
func (s *State) maybeMerge() (merged bool) {
	if !s.writable.Load() || !s.merging.TryLock() {
		return false
	}
	defer s.merging.Unlock()
	s.mu.Lock()
	flushed, p := s.mu.flushed.Position, s.mu.flushedPeriods
	s.mu.Unlock()
	if flushed == s.mergedThrough {
		return false
	}
	s.workOnSegments(func(segments *segment.Set) error {
		run := segments.NextMerge(segment.GridOf(s.name.cell), flushed, p.ends(segments.Beneath().Volumes), s.folder.FanIn)
		if run == nil {
			s.mergedThrough = flushed
			return nil
		}
		var bytes int64
		for _, g := range run {
			bytes += g.Size()
		}
		return s.folder.withSpareRoom(bytes, func() error {
			g, err := segments.Merge(run, s.pause)
			if err == nil {
				s.replaceSegments(run, g)
				merged = true
			}
			return err
		})
	})
	return merged
}

func (s *State) replaceSegments(run []*segment.Segment, merged *segment.Segment) {
	for _, g := range run {
		g.Remove()
	}
	s.flushing.Lock()
	s.addSegment(merged)
	s.flushing.Unlock()
	s.folder.merges.Add(1)
}

// workOnSegments lends the segments of a sound state, and reports the work's error. It returns whether that succeeded.
func (s *State) workOnSegments(work func(*segment.Set) error) bool {
	if !s.Sound() || !s.use() {
		return false
	}
	defer s.users.Done()
	segments := s.holdSegments()
	defer segments.Release()
	return s.noteLocal(work(segments)) == nil
}

// pause comes between the steps of a merge or of indexing, and ends that once it is of no more use, or the disk is into its reserve.
// It divides the work's pace by the folder's Slowdown. That is bounded, so the work goes on under any load.
func (s *State) pause() error { return cmp.Or(s.giveWay(), s.folder.checkFree(0, Room.Reserve)) }

// giveWay is like pause, for work that makes room.
func (s *State) giveWay() error {
	if rest := s.folder.giveWay(mergeStep) - mergeStep; rest > 0 {
		s.folder.rest(rest, nil)
	}
	files.Rest(s.folder.FS)
	return s.checkCurrent()
}

// runIndexer sees to it that a lookup in the segments of any state reads at most one page of an index. Spares
// are included, since a failover makes them check writes at once.
func (f *Folder) runIndexer() {
	for f.ctx.Err() == nil {
		if !f.indexNext() {
			f.rest(planInterval, f.reindex)
		}
	}
}

// indexNext loads one state's filters, or replaces the largest filters with an index if all would not fit.
func (f *Folder) indexNext() (worked bool) {
	type claim struct {
		*State
		needed, loaded int64
	}
	var claims []claim
	room, needed := f.MemoryBytes-f.budget-f.MemoryBytes/cacheShare-f.coldCacheBytes(), int64(0)
	for id := range f.current {
		c := claim{State: f.current[id].Load()}
		if c.indexUnused.Swap(false) {
			c.workOnSegments(c.removeUnusedIndex)
		}
		c.needed, c.loaded = c.segments().FilterBytes()
		room, needed = room-c.loadedBytes(), needed+c.needed
		if c.database() != nil {
			room -= databaseBytes
		}
		if c.needed > 0 && c.Sound() {
			claims = append(claims, c)
		}
	}
	room = max(room, f.MemoryBytes/leastFilterShare)
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.needed, a.needed) })
	var toIndex, toLoad *State
	for _, c := range claims {
		if needed > room && c.segments().WorthIndexing() {
			toIndex, needed = cmp.Or(toIndex, c.State), needed-c.needed
		} else if c.loaded < c.needed && (toLoad == nil || f.demands[c.name.cell].Load() > f.demands[toLoad.name.cell].Load()) {
			toLoad = c.State
		}
	}
	if toLoad != nil {
		return toLoad.workOnSegments((*segment.Set).LoadFilters)
	}
	return toIndex != nil && toIndex.workOnSegments(func(segments *segment.Set) error {
		return f.withSpareRoom(segments.IndexBytes(), func() error { return toIndex.buildIndex(segments) })
	})
}

// removeUnusedIndex is for the indexer, since no other makes one.
func (s *State) removeUnusedIndex(segments *segment.Set) error {
	if segments.HasIndex() {
		return nil
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	return s.dropSegmentIndex()
}

func (s *State) buildIndex(segments *segment.Set) error {
	index, err := segments.BuildIndex(s.pause)
	if err != nil {
		return err
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.changeSegments(func(old *segment.Set) *segment.Set { return old.WithIndex(index) })
	s.folder.indexBuilds.Add(1)
	return nil
}

// scrubSegments audits each segment as it is on the disk, and checks the indexes. Most of a ledger is never read, and damage
// there would otherwise be found only when the other copies are needed. It begins at any, so that frequent restarts starve none.
func (s *State) scrubSegments(rest func() error) error {
	if !s.use() {
		return nil
	}
	defer s.users.Done()
	// That may take days, so it lets go of the files after each one.
	check := func(work func(*segment.Set, func() error) error) error {
		segments := s.holdSegments()
		defer segments.Release()
		return s.reporting(func(rest func() error) error { return work(segments, rest) }, rest)
	}
	names := s.segments().Names()
	for _, i := range rand.Perm(len(names)) {
		err := check(func(segments *segment.Set, rest func() error) error { return segments.Scrub(names[i], rest) })
		if err := cmp.Or(err, rest()); err != nil {
			return err
		}
	}
	if err := check((*segment.Set).CheckIndex); err != nil {
		return err
	}
	if err := check((*segment.Set).AuditCold); err != nil {
		return err
	}
	return s.reporting(s.scrubKept, rest)
}

// checkSuspectSegmentsLocked reads again from the disk those that have failed. An index of them that has failed is dropped, and will be
// made again. The caller holds s.flushing.
func (s *State) checkSuspectSegmentsLocked() error {
	dir := segment.Dir{FS: files.FromDisk(s.fs), Path: s.path()}
	for _, n := range s.segmentNames() {
		if s.isSuspect(n.String()) {
			if err := dir.CheckBlocks(n); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(s.segments().ColdFiles(), s.isSuspect) {
		if err := s.segments().AuditCold(s.folder.ctx.Err); err != nil {
			return err
		}
	}
	if _, err := s.lostKept(); err != nil || !s.isSuspect(segment.IndexFile) {
		return err
	}
	return s.dropSegmentIndex()
}

func (s *State) dropSegmentIndex() error {
	s.changeSegments(func(old *segment.Set) *segment.Set { return old.WithIndex(nil) })
	return s.fs.RemoveAll(s.fs.PathJoin(s.path(), segment.IndexFile))
}

func (s *State) isSuspect(file string) bool {
	_, failed := s.suspects.Load(s.fs.PathJoin(s.path(), file))
	return failed
}
