package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// Scrub reads the durable records from the disk, as a start would. A running store reads few of them, and those
// from the kernel's cache. A segment that fails is ended, and is Due from then on.
// Scrub calls rest after each segment, and gives up with that function's error. Otherwise it returns a fault that
// the log had at the call, or that it has found.
func (l *Log) Scrub(rest func() error) error {
	fault := l.Fault()
	l.mu.Lock()
	first, last := l.mu.segments[0].number, l.tailLocked().number
	l.mu.Unlock()
	var buf []byte
	for number := first; number <= last; number = max(number+1, l.Oldest()) {
		err := l.scrubSegment(number, &buf)
		if err != nil {
			err = l.scrubSegment(number, &buf) // Reading twice tells a wrong file from a wrong read.
		}
		if err != nil && number >= l.Oldest() { // The file of one that has been dropped may be gone.
			fault = fmt.Errorf("%s: %w", l.path(number), err)
			l.condemn(number, fault)
		}
		if err := rest(); err != nil {
			return err
		}
	}
	return fault
}

// Fault returns what is wrong with the oldest segment that has failed, until all such have been dropped.
func (l *Log) Fault() (fault error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.mu.segments {
		fault = cmp.Or(fault, s.fault)
	}
	return fault
}

func (l *Log) scrubSegment(number uint32, buf *[]byte) error {
	s := l.beginRead(number)
	if s == nil {
		return nil
	}
	s.scrubbers.Add(1)
	defer s.scrubbers.Add(-1)
	s.readers.Done()
	l.mu.Lock()
	durable := s.durable
	l.mu.Unlock()
	file, err := files.OpenDirect(l.FS, s.path)
	if err != nil {
		return files.Unreadable(err)
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return files.Unreadable(err)
	}
	*buf = slices.Grow((*buf)[:0], int(info.Size()))[:info.Size()] // A start also reads what follows the records.
	if err := readFull(file, *buf, 0); err != nil {
		return err
	}
	data := (*buf)[:min(len(*buf), durable)]
	if salt, err := parseHeader(data); err != nil || salt != s.salt {
		return errHeader
	}
	found, _ := s.salt.scanFrames(data, func() {}, func(int, []byte) error { return nil }) // Only visit can fail.
	if found.end < durable {
		return badFrame(found.end)
	}
	return found.damage
}

// condemn gives a segment its fault, unless it has been dropped meanwhile.
func (l *Log) condemn(number uint32, fault error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.mu.segments[0].number
	if number < oldest || l.mu.stopped {
		return
	}
	l.mu.segments[number-oldest].fault = fault
	if number == l.tailLocked().number {
		l.endSegmentLocked()
	}
}

// setAside takes a segment with a fault out of the log. Its blocks are not written again.
func (l *Log) setAside(s *segment) error {
	if !s.exists {
		return nil
	}
	if err := errors.Join(s.closeFile(), l.FS.RemoveAll(l.AsideDir), l.FS.MkdirAll(l.AsideDir, 0o700)); err != nil {
		return err
	}
	if err := l.FS.Rename(s.path, l.FS.PathJoin(l.AsideDir, l.FS.PathBase(s.path))); err != nil {
		return err
	}
	// The new name is made durable before the loss of the old one.
	return errors.Join(files.SyncDir(l.FS, l.AsideDir), files.SyncDir(l.FS, l.FS.PathDir(l.AsideDir)), l.dir.Sync())
}
