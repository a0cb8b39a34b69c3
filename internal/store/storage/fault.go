package storage

import (
	"errors"
	"fmt"
	"math"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
)

// ErrUnreadable marks the error of a read that the system failed. It proves no
// damage: Open may be tried again, and a Copy is Sound again once the read works.
var ErrUnreadable = files.ErrUnreadable

// Sound implements replica.Disk.
func (c *Copy) Sound() bool {
	c.installSalvaged()
	return !c.logIsBad() && c.state().Sound() && c.flushBeneathLog()
}

// flushBeneathLog reports whether all that is applied and no longer in the log has been flushed, and
// asks for that if not. Until then a crash would leave a gap, so the copy must not pass for complete.
func (c *Copy) flushBeneathLog() (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.state()
	done = s.Flushed().Position >= min(c.index.span.Beneath.Position, s.Applied().Position)
	if !done {
		s.FlushSoon()
	}
	return done
}

func (c *Copy) logIsBad() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bad != nil
}

// DamagedAtStart returns how many copies Open found damaged, in their states or in the log.
func (e *Engine) DamagedAtStart() (copies int) {
	for id := range e.copies {
		if e.copies[id].damagedAtStart {
			copies++
		}
	}
	if e.logWasDamaged {
		return max(copies, 1) // The log may have been all that told of them.
	}
	return copies
}

// noteBadLocked remembers a chunk that could not be read, and returns the error for it.
func (c *Copy) noteBadLocked(i int, err error) error {
	again := c.bad != nil && *c.bad == c.index.chunks[i]
	c.bad = new(c.index.chunks[i])
	needed := !c.state().Sound() || c.index.last(i) > c.state().Applied().Position
	if again && needed && errors.Is(err, wal.ErrDamaged) {
		return fmt.Errorf("%w: %w", replica.ErrLogLost, err)
	}
	return err
}

// recheckLog reads again the entries that a copy failed to read. If they are
// damaged, it drops them as soon as the state has no need of them.
func (c *Copy) recheckLog() {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, held := c.badChunkLocked()
	if !held {
		return
	}
	switch _, err := c.readChunk(&c.index, c.engine.log.Read, i); {
	case err == nil:
		c.bad = nil
	case errors.Is(err, wal.ErrDamaged):
		c.state().FlushSoon()
		c.dropBadLocked()
	}
}

// badChunkLocked finds the chunk that could not be read, and forgets it if it has left the log.
func (c *Copy) badChunkLocked() (i int, held bool) {
	if c.bad == nil {
		return 0, false
	}
	i = c.index.find(c.bad.first)
	if i < 0 || c.index.chunks[i] != *c.bad {
		c.bad = nil
	}
	return i, c.bad != nil
}

// dropBadLocked trims the log through the chunk that could not be read, if the
// flushed state covers it.
func (c *Copy) dropBadLocked() {
	i, held := c.badChunkLocked()
	if s := c.state(); held && s.Sound() && c.index.last(i) <= s.Flushed().Position {
		c.index.trim(c.index.last(i), math.MaxUint32)
		c.bad = nil
		c.rewrites++
	}
}

// checkPlace returns an error if a restart would not find the log, or the folder of states.
func (e *Engine) checkPlace() error {
	if err := e.states.CheckPlace(); errors.Is(err, files.ErrDisplaced) {
		return err
	}
	return e.log.Check()
}
