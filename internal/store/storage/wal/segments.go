package wal

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix  = ".log"
	segmentPattern = "%010d" + segmentSuffix
	spareSuffix    = ".spare"
	maxSpares      = 4
	// draftSuffix ends the name of a spare that Prepare is still filling.
	draftSuffix = ".draft" + spareSuffix
	// fillBytes is how much of a new spare is synced at a time, so that the
	// log's own syncs never queue behind much.
	fillBytes = 1 << 20
	// pieceBytes is how much is written at a time. Linux caches a file in units
	// as large as its first writes, and each sync walks the whole of a unit.
	pieceBytes = 16 << 10
	pageBytes  = 4 << 10
	// aheadBytes is how much a segment that had no spare grows by at a time.
	aheadBytes = 128 << 10
)

var zeros [pieceBytes]byte

func writeZeros(file vfs.File, from, to int) (err error) {
	for ; from < to && err == nil; from += pieceBytes {
		_, err = file.WriteAt(zeros[:min(pieceBytes, to-from)], int64(from))
	}
	return err
}

// IsVital reports whether a file is one that the log must write, or else stop.
func IsVital(file string) bool {
	return strings.HasSuffix(file, segmentSuffix) || strings.HasSuffix(file, spareSuffix) && !strings.HasSuffix(file, draftSuffix)
}

func (l *Log) path(number uint32) string {
	return l.FS.PathJoin(l.Dir, fmt.Sprintf(segmentPattern, number))
}

func (l *Log) rename(from, to string) error {
	if err := l.FS.Rename(from, to); err != nil {
		return err
	}
	return l.dir.Sync()
}

// Due returns the newest segment that should go, along with all before it,
// because it is damaged or purged, or they are older than age or keep the log above maxBytes. Zero is none.
func (l *Log) Due(age time.Duration, maxBytes int64) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var held int64
	for i := len(l.mu.segments) - 1; i >= 0; i-- {
		s := l.mu.segments[i]
		held += int64(s.size)
		if !s.closed.IsZero() && (s.fault != nil || s.number <= l.purged || held > maxBytes || time.Since(s.closed) >= age) {
			return s.number
		}
	}
	return 0
}

// Oldest returns the number of the first segment held.
func (l *Log) Oldest() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mu.segments[0].number
}

// Touch writes a frame with no record, and syncs the log. The disk then has a segment of this version.
func (l *Log) Touch() error {
	l.mu.Lock()
	l.touchLocked()
	l.mu.Unlock()
	return l.Sync()
}

func (l *Log) touchLocked() {
	l.mu.issued++
	l.addFrameLocked(kindOldest, l.oldestLocked())
}

// Drop removes the segments through number, which Due has named. It first syncs
// the log, since what makes their records needless may still be queued. Drop and
// Prepare are called by one goroutine.
func (l *Log) Drop(number uint32) error {
	l.mu.Lock()
	l.mu.oldest = max(l.mu.oldest, number+1)
	l.mu.Unlock()
	if err := l.Touch(); err != nil {
		return err
	}
	for l.Oldest() <= number {
		l.mu.Lock()
		s := l.mu.segments[0]
		l.mu.segments = l.mu.segments[1:]
		if s.staysOpen {
			l.mu.stayOpen--
		}
		l.mu.Unlock()
		if err := l.recycle(s); err != nil {
			return fmt.Errorf("drop %s: %w", s.path, err)
		}
	}
	return nil
}

// Purge makes every segment so far Due, and returns the last. Files are used again, so any may hold bytes of
// earlier ones. None does once that segment has been dropped. Purge is for the goroutine that calls Due and Drop.
func (l *Log) Purge() (last uint32, err error) {
	for range len(l.spares) {
		select {
		case spare := <-l.spares:
			err = errors.Join(err, l.FS.Remove(spare))
		default: // The writer has taken it.
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mu.stopped {
		return 0, ErrStopped
	}
	l.purged = l.tailLocked().number
	l.endSegmentLocked()
	return l.purged, err
}

// endSegmentLocked closes the last segment on the disk, though no record follows.
func (l *Log) endSegmentLocked() {
	l.rollLocked()
	l.touchLocked()
	l.submitLocked()
}

// recycle takes one segment out of the log durably, so a crash leaves no gap.
func (l *Log) recycle(s *segment) error {
	s.readers.Wait()
	if s.fault != nil {
		return l.setAside(s)
	}
	spare := s.path + spareSuffix
	if err := errors.Join(s.closeFile(), l.rename(s.path, spare)); err != nil {
		return err
	}
	if s.number <= l.purged || s.scrubbers.Load() > 0 { // Where a read hangs, a write may too.
		return l.FS.Remove(spare)
	}
	select {
	case l.spares <- spare:
		return nil
	default:
		return l.FS.Remove(spare)
	}
}

// preparation is how far Prepare has come.
type preparation struct {
	// path is the file that it is filling, if any, and filled is how much of that has been synced.
	path   string
	filled int
	// files counts those that it has begun, and used is the size of the log's last segment at its last call.
	files, used int
}

// Prepare fills a file for the next segment, unless an old one is free. It keeps a few calls ahead of the present
// segment's growth. So its cost is spread like the writes', and a store that writes little allocates nothing ahead.
func (l *Log) Prepare() error {
	const callsAhead, firstShare = 4, 8
	l.mu.Lock()
	tail := l.tailLocked()
	used, begun := tail.size, tail.exists
	l.mu.Unlock()
	p := &l.preparation
	grown := used - p.used
	if grown < 0 {
		grown += l.SegmentBytes
	}
	p.used = used
	if len(l.spares) > 0 || !begun || used < l.SegmentBytes/firstShare {
		return nil
	}
	due := min(used+callsAhead*grown+l.SegmentBytes/firstShare, l.SegmentBytes)
	if due < min(p.filled+fillBytes, l.SegmentBytes) {
		return nil
	}
	if p.path == "" {
		// No name is used twice: the writer may have taken the last spare, and be filling it.
		p.files++
		p.path = fmt.Sprintf("%s.next%d%s", tail.path, p.files, draftSuffix)
	}
	if err := l.fill(p.path, p.filled, due); err != nil {
		return fmt.Errorf("prepare a log segment: %w", err)
	}
	if due < l.SegmentBytes {
		p.filled = due
		return nil
	}
	spare := strings.TrimSuffix(p.path, draftSuffix) + spareSuffix
	if err := l.FS.Rename(p.path, spare); err != nil {
		return fmt.Errorf("prepare a log segment: %w", err)
	}
	l.spares <- spare
	p.path, p.filled = "", 0
	return nil
}

func (l *Log) fill(path string, from, to int) error {
	file, err := l.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for ; from < to && err == nil; from += fillBytes {
		err = writeZeros(file, from, min(from+fillBytes, to))
		if err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
