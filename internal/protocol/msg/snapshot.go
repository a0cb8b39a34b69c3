package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// SnapshotQuery asks a store for one chunk of a snapshot of a cell.
type SnapshotQuery struct {
	Cell cell.ID
	// Fetch is the asker's name for one attempt at a whole snapshot.
	Fetch uint64
	// Snapshot is the source's name for it. Zero asks for one to be taken, at
	// or above Least, and if Small is set only if it would be small.
	Snapshot uint64
	Least    cell.Position
	Small    bool
	Chunk    uint64
	// Done says that the asker needs no more of it, and has no answer.
	Done bool
	// Base and BaseStamp name an older state that the asker holds, if Base is not
	// zero. The snapshot may then be only the difference from there.
	Base      cell.Position
	BaseStamp uint64
	// Urgent says that the cell has only one whole copy in its pair until this ends.
	Urgent bool
	// Has has a bit for each 8 KiB piece of the chunk that the asker holds, the lowest for the first.
	Has uint64
}

// SnapshotStatus says what a SnapshotPart holds.
type SnapshotStatus uint8

// A source that cannot take a snapshot yet does not answer.
const (
	// SnapshotChunk holds the chunk asked for, or a piece of it.
	SnapshotChunk SnapshotStatus = iota
	// SnapshotLarge refuses a query that set Small.
	SnapshotLarge
	// SnapshotGone means that the source no longer has the snapshot.
	SnapshotGone
	// SnapshotLog answers no query. Its chunks make up an encoded Append of old log for a spare, which Fetch names.
	SnapshotLog
)

// SnapshotPart answers the SnapshotQuery with the same Fetch.
type SnapshotPart struct {
	Cell     cell.ID
	Fetch    uint64
	Status   SnapshotStatus
	Snapshot uint64
	// Chunks is the number in the whole snapshot.
	Chunk, Chunks uint64
	// Sum is the xxHash of Data.
	Sum  uint64
	Data []byte
	// Offset and Rest are the bytes of the chunk before and after Data.
	Offset, Rest uint64
	// Serial asks for a SnapshotAck, and is zero in a refusal. It counts the parts sent to this store,
	// of every fetch. A part that has nothing else is a probe.
	Serial uint64
}

// SnapshotAck says that the SnapshotPart with this Serial has arrived.
type SnapshotAck struct {
	Serial uint64
	// Busy says that the store's callers are waiting, so it should be sent little that it has not asked for.
	Busy bool
}

func (*SnapshotQuery) kind() kind { return kindSnapshotQuery }
func (*SnapshotPart) kind() kind  { return kindSnapshotPart }
func (*SnapshotAck) kind() kind   { return kindSnapshotAck }

func (m *SnapshotQuery) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Fetch)
	codec.Uint(c, &m.Snapshot)
	codec.Uint(c, &m.Least)
	codec.Bool(c, &m.Small)
	codec.Uint(c, &m.Chunk)
	codec.Bool(c, &m.Done)
	codec.Uint(c, &m.Base)
	codec.Uint(c, &m.BaseStamp)
	codec.Bool(c, &m.Urgent)
	codec.Uint(c, &m.Has)
}

func (m *SnapshotPart) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Fetch)
	codec.Uint(c, &m.Status)
	codec.Uint(c, &m.Snapshot)
	codec.Uint(c, &m.Chunk)
	codec.Uint(c, &m.Chunks)
	codec.Uint(c, &m.Sum)
	codec.Bytes(c, &m.Data)
	codec.Uint(c, &m.Offset)
	codec.Uint(c, &m.Rest)
	codec.Uint(c, &m.Serial)
}

func (m *SnapshotAck) code(c *codec.Coder) {
	codec.Uint(c, &m.Serial)
	codec.Bool(c, &m.Busy)
}
