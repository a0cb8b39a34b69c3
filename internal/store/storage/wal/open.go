package wal

import (
	"errors"
	"fmt"
	"io"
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
// If the error is ErrDamaged, Open has changed no segment, and has visited every
// record that it could still read: some between them are missing. A read that
// fails is files.ErrUnreadable, and is never taken for damage.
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
	numbers, err := l.list()
	if err != nil || len(numbers) == 0 {
		return err
	}
	var damage error
	var buf []byte
	for i, number := range numbers {
		last := i == len(numbers)-1
		closed, err := l.replay(number, last, &buf, visit)
		if err == nil && !last && (!closed || numbers[i+1] != number+1) {
			err = fmt.Errorf("%w: its end, or the next segment, is missing", ErrDamaged)
		}
		if err == nil {
			continue
		}
		err = fmt.Errorf("%s: %w", l.path(number), err)
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		damage = err
	}
	if damage == nil && l.mu.oldest != 0 && l.mu.oldest < numbers[0] {
		damage = fmt.Errorf("%w: %s is missing", ErrDamaged, l.path(l.mu.oldest))
	}
	if damage != nil {
		return damage
	}
	// This also syncs what a killed process left in the page cache. On a
	// segment that is already closed, the second kindEnd is never read.
	tail := l.tailLocked()
	return errors.Join(writeSynced(tail.file, tail.salt.appendFrame(nil, kindEnd, nil), tail.size), l.dir.Sync())
}

// list returns the segments' numbers in order, and removes spares.
func (l *Log) list() ([]uint32, error) {
	names, err := l.FS.List(l.Dir)
	if err != nil {
		return nil, files.Unreadable(err)
	}
	var numbers []uint32
	for _, name := range names {
		var number uint32
		if strings.HasSuffix(name, spareSuffix) {
			err = errors.Join(err, l.FS.Remove(l.FS.PathJoin(l.Dir, name)))
		} else if _, bad := fmt.Sscanf(name, segmentPattern, &number); bad == nil && name == fmt.Sprintf(segmentPattern, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// replay reads one segment through buf and adds it to the log.
func (l *Log) replay(number uint32, last bool, buf *[]byte, visit func(Addr, []byte) error) (closed bool, err error) {
	file, err := l.FS.OpenReadWrite(l.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, files.Unreadable(err)
	}
	s := &segment{number: number, path: l.path(number), file: file, closed: time.Now()}
	l.mu.segments = append(l.mu.segments, s)
	// Only the last write can have failed, so only its segment may differ from the disk.
	if last {
		if err := errors.Join(file.SyncData(), files.DropCache(file)); err != nil {
			return false, err
		}
	}
	info, err := file.Stat()
	s.id, err = files.Identify(info, err)
	if err == nil {
		// A start must not make a segment young again, or a store that often restarts would never trim.
		s.closed = s.closed.Add(-max(0, time.Since(info.ModTime())))
		*buf, err = readAll(file, *buf)
	}
	if err != nil {
		return false, files.Unreadable(err)
	}
	s.salt, err = parseHeader(*buf)
	if err != nil {
		return false, err
	}
	found, err := s.salt.scanFrames(*buf, func(offset int, record []byte) error {
		return visit(Addr{Segment: number, Offset: uint32(offset)}, record)
	})
	s.size, l.mu.oldest = found.end, max(l.mu.oldest, found.oldest)
	if err != nil {
		return false, err
	}
	return found.closed, found.damage
}

func readAll(file vfs.File, buf []byte) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), buf)
	return buf, err
}
