package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentPattern = "%010d.log"
	spareSuffix    = ".spare"
	maxSpares      = 4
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
// because they are older than age or keep the log above maxBytes. Zero is none.
func (l *Log) Due(age time.Duration, maxBytes int64) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var held int64
	for i := len(l.mu.segments) - 1; i >= 0; i-- {
		s := l.mu.segments[i]
		held += int64(s.size)
		if !s.closed.IsZero() && (held > maxBytes || time.Since(s.closed) >= age) {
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
	l.mu.issued++
	l.addFrameLocked(kindOldest, l.oldestLocked())
	l.mu.Unlock()
	return l.Sync()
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
		l.mu.Unlock()
		if err := l.recycle(s); err != nil {
			return fmt.Errorf("drop %s: %w", s.path, err)
		}
	}
	return nil
}

// recycle takes one segment out of the log durably, so a crash leaves no gap.
func (l *Log) recycle(s *segment) error {
	s.readers.Wait()
	spare := s.path + spareSuffix
	if err := errors.Join(s.file.Close(), l.rename(s.path, spare)); err != nil {
		return err
	}
	select {
	case l.spares <- spare:
		return nil
	default:
		return l.FS.Remove(spare)
	}
}

// Prepare fills a file for the next segment, if the present one is half used and
// no old one is free. So a store that writes little allocates nothing ahead.
func (l *Log) Prepare() (err error) {
	l.mu.Lock()
	tail := l.tailLocked()
	halfUsed := tail.file != nil && tail.size >= l.SegmentBytes/2
	l.mu.Unlock()
	if len(l.spares) > 0 || !halfUsed {
		return nil
	}
	// No name is used twice: the writer may have taken the last spare, and be filling it.
	l.prepared++
	spare := fmt.Sprintf("%s.next%d%s", tail.path, l.prepared, spareSuffix)
	file, err := l.FS.Create(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("prepare a log segment: %w", err)
	}
	for from := 0; from < l.SegmentBytes && err == nil; from += fillBytes {
		err = writeZeros(file, from, min(from+fillBytes, l.SegmentBytes))
		if err == nil {
			err = file.SyncData()
		}
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return fmt.Errorf("prepare a log segment: %w", err)
	}
	l.spares <- spare
	return nil
}
