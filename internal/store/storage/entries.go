package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

const (
	// entryBytes is what an entry counts for beyond its changes, so that a size
	// limit also bounds a run of empty entries.
	entryBytes = 8
	// ReadBetween ends at either of these.
	maxBetweenChunks, maxBetweenBytes = 1024, 256 << 10
)

// Entries implements replica.Disk. In a try it returns only those that are in memory.
func (c *Copy) Entries(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trying {
		return c.entriesLocked(c.engine.log.TryRead, from, to, maxBytes)
	}
	return c.entriesLocked(c.engine.log.Read, from, to, maxBytes)
}

// logMiss is a record that is not in memory.
type logMiss struct {
	log *wal.Log
	at  wal.Addr
}

func (m logMiss) Fetch() error { return m.log.Fetch(m.at) }

type recordReader func(wal.Addr) ([]byte, error)

func (c *Copy) entriesLocked(read recordReader, from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	if from <= c.index.span.Beneath.Position {
		return nil, replica.ErrTrimmed
	}
	to = min(to, c.index.span.Last().Position)
	invariant.Check(from <= to, "the entries asked for are in the log")
	entries, err := c.readEntries(&c.index, read, from, to, maxBytes)
	from += cell.Position(len(entries))
	switch {
	case err == nil:
	case !errors.Is(err, files.ErrMiss):
		return nil, fmt.Errorf("read entry %d of cell %d: %w", from, c.id, c.noteBadLocked(c.index.find(from), err))
	case len(entries) == 0:
		c.missed = logMiss{c.engine.log, c.index.chunks[c.index.find(from)].at}
		return nil, err
	}
	return entries, nil
}

// ReadBetween returns the next few of the durable entries above after and through last. Any goroutine may call it, and
// holds up no other while the disk reads. It returns none if anything is amiss, which Entries would then explain.
func (e *Engine) ReadBetween(id cell.ID, after, last cell.Mark) []cell.Entry {
	c := &e.copies[id]
	c.mu.Lock()
	x := c.index
	if after.Position >= last.Position || !x.span.Contains(after) || !x.span.Contains(last) {
		c.mu.Unlock()
		return nil
	}
	first := x.find(after.Position + 1)
	end := min(x.find(last.Position)+1, first+maxBetweenChunks)
	// Of the span, only its end is needed.
	x = index{span: cell.Span{Beneath: cell.Mark{Position: x.last(end - 1)}}, chunks: slices.Clone(x.chunks[first:end])}
	c.mu.Unlock()
	entries, _ := c.readEntries(&x, e.log.Read, after.Position+1, min(last.Position, x.span.Last().Position), maxBetweenBytes)
	return entries
}

// readEntries returns those before any that it cannot read.
func (c *Copy) readEntries(x *index, read recordReader, from, to cell.Position, maxBytes int) (entries []cell.Entry, _ error) {
	for i := x.find(from); ; i++ {
		held, err := c.readChunk(x, read, i)
		if err != nil {
			return entries, err
		}
		for _, e := range held[from-x.chunks[i].first:] {
			entries = append(entries, e)
			from++
			maxBytes -= len(e.Changes) + len(e.Digest) + entryBytes
			if maxBytes <= 0 || from > to {
				return entries, nil
			}
		}
	}
}

func (c *Copy) readChunk(x *index, read recordReader, i int) ([]cell.Entry, error) {
	k := x.chunks[i]
	data, err := read(k.at)
	if err != nil {
		return nil, err
	}
	o, err := decodeOp(data)
	n := int(x.last(i) - k.first + 1)
	if err != nil || o.cell != c.id || o.prev.Position+1 != k.first || len(o.entries) < n {
		return nil, fmt.Errorf("%w: another record lies in its place", wal.ErrDamaged)
	}
	return o.entries[:n], nil
}
