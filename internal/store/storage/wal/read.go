package wal

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

const (
	// readAheadBytes is enough to read most records with one system call.
	readAheadBytes = 512
	// fetchBytes are brought into memory together. Whoever needs an old record soon needs the next, for this cell and the others.
	fetchBytes = 1 << 20
)

var errGone = errors.New("read log: the record's segment has been dropped, or is not yet written")

// Read returns a durable record, for the caller to keep. It fails if the segment has been dropped.
func (l *Log) Read(at Addr) ([]byte, error) { return l.read(at, vfs.File.ReadAt) }

// TryRead is like Read, but gives files.ErrMiss where that would wait for the disk.
func (l *Log) TryRead(at Addr) ([]byte, error) { return l.read(at, files.TryReadAt) }

// Fetch brings a record into the kernel's cache, with those that follow it.
func (l *Log) Fetch(at Addr) error {
	_, err := l.read(at, func(file vfs.File, buf []byte, offset int64) (int, error) {
		_ = file.Prefetch(offset, fetchBytes) // It is only a hint.
		return file.ReadAt(buf, offset)
	})
	return err
}

// beginRead counts one more of a segment's readers, and returns it, unless it has no file.
func (l *Log) beginRead(number uint32) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.mu.segments[0].number
	if number < oldest || !l.mu.segments[number-oldest].exists {
		return nil
	}
	s := l.mu.segments[number-oldest]
	s.readers.Add(1)
	return s
}

func (l *Log) read(at Addr, readAt func(vfs.File, []byte, int64) (int, error)) ([]byte, error) {
	s := l.beginRead(at.Segment)
	if s == nil {
		return nil, errGone
	}
	defer s.readers.Done()
	if s.staysOpen {
		return s.readRecord(s.file, at, readAt)
	}
	file, err := l.FS.Open(s.path)
	if err != nil {
		return nil, fmt.Errorf("read log: %w", files.Unreadable(err))
	}
	defer func() { _ = file.Close() }() // It was only read.
	return s.readRecord(file, at, readAt)
}

func (s *segment) readRecord(file vfs.File, at Addr, readAt func(vfs.File, []byte, int64) (int, error)) ([]byte, error) {
	buf := make([]byte, readAheadBytes)
	n, err := readAt(file, buf, int64(at.Offset))
	if size, ok := frameBytes(buf[:n]); ok && size > n {
		buf = make([]byte, size)
		n, err = readAt(file, buf, int64(at.Offset))
	}
	missed := errors.Is(err, files.ErrMiss)
	if err != nil && !missed && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read log: %w", files.Unreadable(err))
	}
	switch k, record, ok := s.salt.parseFrame(buf[:n]); {
	case ok && k == kindRecord:
		return record, nil
	case missed:
		return nil, err
	}
	return nil, fmt.Errorf("%w: bad frame in %s at offset %d", ErrDamaged, s.path, at.Offset)
}
