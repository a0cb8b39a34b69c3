package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// Open visits the records of a log in order, drops a torn tail, and starts a new
// segment. All that it visited is then durable. A record is valid only during
// its visit.
//
// Damage is no error: Open visits every record that it can still read, and Fault tells
// of the rest. A read that fails is files.ErrUnreadable.
func Open(cfg Config, visit func(at Addr, record []byte) error) (*Log, error) {
	dir, err := cfg.FS.OpenDir(cfg.Dir)
	if err != nil {
		return nil, files.Unreadable(err)
	}
	l := &Log{Config: cfg, dir: dir, spares: make(chan string, maxSpares), wake: make(chan struct{}, 1)}
	l.mu.progress.L = &l.mu
	if err := l.recover(visit); err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	next := uint32(1)
	if len(l.mu.segments) > 0 {
		next = l.tailLocked().number + 1
	}
	l.startSegmentLocked(next)
	l.mu.oldest = max(l.mu.oldest, l.mu.segments[0].number)
	l.writer.Go(l.write)
	return l, nil
}

func (l *Log) recover(visit func(Addr, []byte) error) error {
	numbers, spares, err := l.list()
	for _, spare := range spares {
		err = errors.Join(err, l.FS.Remove(spare))
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	last := numbers[len(numbers)-1]
	err = l.replayAll(numbers, visit, func(number uint32) (vfs.File, error) {
		file, err := l.FS.OpenReadWrite(l.path(number), vfs.WriteCategoryUnspecified)
		if err != nil || number != last {
			return file, files.Unreadable(err)
		}
		// Only the last write can have failed, so only its segment may differ from the disk.
		if err := errors.Join(file.SyncData(), files.DropCache(file)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	})
	if err != nil {
		return err
	}
	// On a segment that is already closed, the second kindEnd is never read.
	if tail := l.tailLocked(); tail.fault == nil {
		err = writeSynced(tail.file, tail.salt.appendFrame(nil, kindEnd, nil), tail.size)
		if !tail.ended {
			tail.durable += frameHeaderBytes
		}
	}
	return errors.Join(err, l.dir.Sync())
}

// Inspect visits the records that Open would, and changes nothing.
func Inspect(cfg Config, visit func(at Addr, record []byte) error) error {
	l := &Log{Config: cfg}
	numbers, _, err := l.list()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	err = l.replayAll(numbers, visit, func(number uint32) (vfs.File, error) { return l.FS.Open(l.path(number)) })
	return errors.Join(err, l.closeSegments())
}

// replayAll adds the segments to the log, with one that has no file in place of each that is missing.
func (l *Log) replayAll(numbers []uint32, visit func(Addr, []byte) error, open func(uint32) (vfs.File, error)) (err error) {
	var buf []byte
	first, last := numbers[0], numbers[len(numbers)-1]
	for number := first; number <= last; number++ {
		s := &segment{number: number, path: l.path(number), closed: time.Now()}
		l.addSegmentLocked(s)
		_, s.exists = slices.BinarySearch(numbers, number)
		if s.exists {
			s.file, err = open(number)
			if err == nil {
				err = l.replay(s, &buf, visit)
			}
			if !s.staysOpen && number < last { // The last is still to be ended.
				err = errors.Join(err, s.closeFile())
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		if !s.ended && number < last {
			s.noteFault(fmt.Errorf("%w: its end, or all of it, is missing", ErrDamaged))
			l.Skipped()
		}
	}
	if l.mu.oldest != 0 && l.mu.oldest < first {
		l.mu.segments[0].noteFault(fmt.Errorf("%w: the segment before it is missing", ErrDamaged))
	}
	return nil
}

// noteFault keeps the first that Open finds. It may be given nil.
func (s *segment) noteFault(err error) {
	if err != nil && s.fault == nil {
		s.fault = fmt.Errorf("%s: %w", s.path, err)
	}
}

// list returns the segments' numbers in order, and the paths of spares.
func (l *Log) list() (numbers []uint32, spares []string, _ error) {
	names, err := l.FS.List(l.Dir)
	for _, name := range names {
		var number uint32
		if strings.HasSuffix(name, spareSuffix) {
			spares = append(spares, l.FS.PathJoin(l.Dir, name))
		} else if _, bad := fmt.Sscanf(name, segmentPattern, &number); bad == nil && name == fmt.Sprintf(segmentPattern, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, spares, files.Unreadable(err)
}

// replay reads one segment through buf.
func (l *Log) replay(s *segment, buf *[]byte, visit func(Addr, []byte) error) error {
	info, err := s.file.Stat()
	s.id, err = files.Identify(info, err)
	if err != nil {
		return files.Unreadable(err)
	}
	// A start must not make a segment young again, or a store that often restarts would never trim.
	s.closed = s.closed.Add(-max(0, time.Since(info.ModTime())))
	*buf = slices.Grow((*buf)[:0], int(info.Size()))[:info.Size()]
	if err := readFull(s.file, *buf, 0); err != nil && l.BadSectors {
		s.noteFault(readAround(s.file, *buf))
	} else if err != nil {
		return err
	}
	s.salt, err = parseHeader(*buf)
	if errors.Is(err, ErrDamaged) {
		s.noteFault(err)
		var known bool
		s.salt, known = otherSalt(*buf)
		if !known {
			return nil
		}
	} else if err != nil {
		return err
	}
	found, err := s.salt.scanFrames(*buf, l.Skipped, func(offset int, record []byte) error {
		return visit(Addr{Segment: s.number, Offset: uint32(offset)}, record)
	})
	s.size, s.durable, s.ended, l.mu.oldest = found.end, found.end, found.closed, max(l.mu.oldest, found.oldest)
	s.noteFault(found.damage)
	return err
}

func readFull(file vfs.File, buf []byte, offset int) error {
	_, err := io.ReadFull(io.NewSectionReader(file, int64(offset), int64(len(buf))), buf)
	return files.Unreadable(err)
}

// readAround reads a file a page at a time. It leaves zeros for each that fails, and returns the first such error.
func readAround(file vfs.File, buf []byte) (failure error) {
	vfs.RandomReadsOption.Apply(file) // Pages that are read ahead fail together.
	for offset := 0; offset < len(buf); offset += pageBytes {
		page := buf[offset:min(offset+pageBytes, len(buf))]
		if err := readFull(file, page, offset); err != nil {
			clear(page)
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}
