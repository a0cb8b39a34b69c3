package wal

import (
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// checkPlace makes sure that a restart would find a segment. A lookup that fails
// proves nothing, and the next sync asks again.
func (l *Log) checkPlace(s *segment) error {
	if err := files.CheckPlace(l.FS, s.path, s.id); errors.Is(err, files.ErrDisplaced) {
		return err
	}
	return nil
}

// Check returns an error if a segment is no longer in its place, or the newest
// durable record no longer in its segment, as when an older file is copied over
// it. It is for the goroutine that calls Drop.
func (l *Log) Check() error {
	var named []*segment
	l.mu.Lock()
	for _, s := range l.mu.segments {
		if s.exists {
			named = append(named, s)
		}
	}
	newest := l.mu.newest
	l.mu.Unlock()
	for _, s := range named {
		if err := l.checkPlace(s); err != nil {
			return err
		}
	}
	if newest.Segment < l.Oldest() {
		return nil
	}
	// Reading twice tells a wrong file from a wrong read.
	for range 2 {
		if _, err := l.Read(newest); !errors.Is(err, ErrDamaged) {
			return nil
		}
	}
	return fmt.Errorf("%s has lost its newest record: %w", l.path(newest.Segment), files.ErrDisplaced)
}
