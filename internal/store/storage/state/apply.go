package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

// Apply adds the entries that end at last, and checks that they lead to their digests.
func (s *State) Apply(entries []cell.Entry, last cell.Mark) error {
	if err := s.fault.Load(); err != nil {
		return *err
	}
	b := batches.Get().(*batch)
	b.state = s
	size, grown, err := s.applyBatch(b, entries, last)
	if cap(b.rows) <= maxKeptRows {
		clear(b.rows)
		*b = batch{rows: b.rows[:0], stamps: b.stamps[:0]}
		batches.Put(b)
	}
	if grown > 0 {
		s.folder.charge(size, grown)
	}
	return err
}

// applyBatch returns the size of the active buffer, and how much it has grown.
func (s *State) applyBatch(b *batch, entries []cell.Entry, last cell.Mark) (size, grown int64, err error) {
	s.applying.Lock()
	defer s.applying.Unlock()
	err = b.gather(entries, last)
	if err == nil {
		size, grown, err = s.buffer(b, last)
	}
	switch {
	case err == nil:
	case b.readFailed: // The state is as it was, and the read may work later.
		s.digests = *b.before
	default:
		err = fmt.Errorf("apply entries through %v to cell %d: %w: %w", last, s.name.cell, errSpoilt, err)
		s.spoil(err)
	}
	return size, grown, err
}

func (s *State) buffer(b *batch, last cell.Mark) (size, grown int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.active.prefetchSlots(b.rows) // They arrive while the index waits for its own.
	if err := s.mu.index.apply(b.rows, &s.digests); err != nil {
		return 0, 0, err
	}
	if s.mu.active == nil {
		s.mu.active = s.newBufferLocked()
	}
	s.mu.active.addAround(b.rows, b.stamps, b.cuts)
	for _, c := range b.cuts {
		s.cutRank = c.rank
	}
	if b.periods != nil {
		if b.periods.inherited > s.mu.periods.inherited {
			s.wantedAt.Store(new(time.Time)) // As for FlushNow, since a restored cell waits.
			s.folder.AddFlusher(func() float64 { return 1 })
		}
		if len(b.periods.volumes) > len(s.mu.periods.volumes) {
			s.wantFlush() // A volume is adopted only once its name is flushed.
		}
		s.mu.periods = b.periods
	}
	s.mu.applied, s.mu.total = last, s.digests.Total()
	size = s.mu.active.bytes
	return size, size - s.buffered.Swap(size), nil
}

func (s *State) newBufferLocked() *buffer {
	return &buffer{trail: trail{from: pointAt(s.mu.applied, s.mu.total)}}
}

// Digests returns those of the applied state.
func (s *State) Digests() integrity.Digests {
	s.applying.Lock()
	defer s.applying.Unlock()
	return s.digests
}

// batch holds the changes of one Apply until all its entries have been checked. It implements integrity.Rows.
type batch struct {
	state *State
	// rows point into the entries, and stamps has the Point.Stamp after each.
	rows   []change
	stamps []byte
	// cuts has the ends of periods, and before them any better cut than the buffer's. Until they are buffered, their places are in rows.
	cuts []*cut
	// periods is set once an entry has changed them, and malformed if they did not fit.
	periods   *periods
	malformed error

	// The rest is for entries whose digests are worked out from the rows that they replace.
	// latest has the last value of each key in rows[:mapped].
	latest map[string][]byte
	mapped int
	// before has the digests to go back to if a read fails.
	before     *integrity.Digests
	readFailed bool
}

// maxKeptRows bounds a batch that is used again.
const maxKeptRows = 1 << 14

var batches = sync.Pool{New: func() any { return new(batch) }}

// gather takes the state's digests past the entries.
func (b *batch) gather(entries []cell.Entry, last cell.Mark) error {
	digests := &b.state.digests
	reads := digests.Provisional
	for i := range entries {
		if i < groupChanges {
			prefetch.Bytes(entries[i].Changes)
		}
		reads = reads || len(entries[i].Changes) > 0 && len(entries[i].Digest) == 0
	}
	if reads {
		b.before = new(*digests)
	}
	position := last.Position - cell.Position(len(entries))
	grid, best := segment.GridOf(b.state.name.cell), b.state.cutRank
	for i := range entries {
		if err := digests.Apply(entries[i], b); err != nil || b.malformed != nil {
			return cmp.Or(err, b.malformed)
		}
		position++
		b.stamps = byteOrder.AppendUint64(b.stamps, pointAt(cell.Mark{Epoch: entries[i].Epoch, Position: position}, digests.Total()).Stamp)
		if p := b.periods; p != nil && p.start(len(p.all)) == position {
			b.cuts, best = append(b.cuts, &cut{position, periodRank, len(b.rows), *digests}), periodRank
		} else if rank := grid.Rank(position); rank > best {
			b.cuts, best = []*cut{{position, rank, len(b.rows), *digests}}, rank
		}
	}
	return nil
}

func (b *batch) Change(key, value []byte, hash uint64) {
	b.rows = append(b.rows, change{key: key, value: value, checksum: uint32(hash), hash: hashOf(key)})
	if key[0] >= kv.FirstKeyByte || !period.IsKey(key) {
		return
	}
	if b.periods == nil {
		b.periods = b.state.appliedPeriods().clone()
	}
	b.malformed = cmp.Or(b.malformed, b.periods.put(key, value, b.state.folder.Schema))
}

// addRow is like rows.Add, and gives a value its checksum.
func addRow(rows kv.Changes, key, value []byte, hash uint64) kv.Changes {
	if len(value) == 0 {
		return rows.Add(key, nil)
	}
	rows = append(binary.AppendUvarint(rows, uint64(len(key))), key...)
	rows = binary.AppendUvarint(rows, uint64(len(value)+integrity.ChecksumBytes))
	return integrity.AppendChecksum(append(rows, value...), hash)
}

func (b *batch) Get(key []byte) ([]byte, error) {
	if b.latest == nil {
		b.latest = make(map[string][]byte)
	}
	for _, c := range b.rows[b.mapped:] {
		b.latest[string(c.key)] = c.value
	}
	b.mapped = len(b.rows)
	if value, changed := b.latest[string(key)]; changed {
		return value, nil
	}
	b.state.localOnly = true // A cold row is not replaced, and no entry may wait for a place.
	value, err := b.state.Get(key)
	b.state.localOnly = false
	b.readFailed = err != nil
	return value, err
}
