package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// MaxAppendEntries bounds the entries in one Append.
const MaxAppendEntries = 8192

// Notice answers a message of another epoch with the sender's record. A store
// that has a newer one answers with that.
type Notice struct{ Record cell.Record }

// Start says what a follower should do if its log does not meet an Append.
type Start uint8

// The ways to start following.
const (
	// StartNone has the follower reject the Append.
	StartNone Start = iota
	// StartTailIfFar is like StartTail, unless the follower is nearly there.
	StartTailIfFar
	// StartTail has the follower begin a tail above Prev.
	StartTail
	// StartSnapshot has the follower fetch the sender's state first.
	StartSnapshot
)

// Append carries log entries to a follower. With or without entries it is also
// a probe: the standby's answer confirms that the home is still the home.
type Append struct {
	Cell  cell.ID
	Epoch cell.Epoch
	// Record is that of Epoch, sent until the follower has answered in it.
	Record *cell.Record
	// Seq rises with each Append of a copy.
	Seq uint64
	// Prev is the entry just beneath Entries.
	Prev    cell.Mark
	Entries []cell.Entry
	// Commit is a position in the sender's log that is committed.
	Commit  cell.Position
	Start   Start
	ToSpare bool
	// Final says, from a log source, that Entries end its log.
	Final bool
	// Sent is the sender's clock, and Lease the promise that it asks for.
	Sent, Lease time.Duration
	// Dispute is what the home has at a key where its standby has something else,
	// and Upheld says that the spare has the same as the home.
	Dispute *Reading
	Upheld  bool
	// Sweep asks the standby to compare a stretch of its state.
	Sweep *Sweep
	// Joint asks, from a next home, that it may commit what both the pair and the next pair have.
	Joint bool
}

// MaxSweptKeys bounds the keys in one stretch of a state.
const MaxSweptKeys = 1024

// Sweep is a hash of the first few keys and values from From on, in a copy's state at Position.
type Sweep struct {
	Position cell.Position
	From     []byte
	Sum      uint64
}

// Swept answers a Sweep with the standby's own.
type Swept struct {
	Sweep
	// Keys has the keys of its stretch, if the sums differ.
	Keys [][]byte
	// Unswept is the least key that it has never compared.
	Unswept []byte
}

// Reading is a copy's value for a key, just beneath the entry at Position.
type Reading struct {
	Position   cell.Position
	Key, Value []byte
	// Lineage is that of the copy's state, and ends with its own store.
	Lineage cell.Lineage
}

// Ack answers the Append with the same Seq, and all before it.
type Ack struct {
	Cell  cell.ID
	Epoch cell.Epoch
	Seq   uint64
	// Sent is repeated from the Append, and Lease is the promise given.
	Sent, Lease time.Duration
	// Durable is how far the follower has the sender's log on disk.
	Durable  cell.Position
	Applied  cell.Position
	Complete bool
	// Rejected is the follower's log, if that did not meet the Append.
	Rejected *cell.Span
	// Reading is a standby's reason for refusing an entry, or a spare's answer to a Dispute.
	Reading *Reading
	Swept   *Swept
	// Joint agrees to the Append's. Cut is then the latest of which the follower has heard.
	Joint bool
	Cut   uint64
}

// OutboxBatch carries messages from the outbox of cell From to the home of Cell.
type OutboxBatch struct {
	Cell  cell.ID
	Epoch cell.Epoch
	From  cell.ID
	// Seq is the sender's name for this batch; the OutboxAck repeats it.
	Seq  uint64
	Body []byte
	// Cut is the latest that the home of cell From has marked or heard of.
	Cut uint64
}

// OutboxAck tells the home of Cell what cell From did with an OutboxBatch. It reports
// applied state, which is true in every epoch, so it carries none.
type OutboxAck struct {
	Cell, From cell.ID
	Seq        uint64
	Body       []byte
	// Cut is the latest that the home of cell From has marked or heard of.
	Cut uint64
	// Idle says that the batch changed nothing there.
	Idle bool
}

func (*Notice) kind() kind      { return kindNotice }
func (*Append) kind() kind      { return kindAppend }
func (*Ack) kind() kind         { return kindAck }
func (*OutboxBatch) kind() kind { return kindOutboxBatch }
func (*OutboxAck) kind() kind   { return kindOutboxAck }

func (m *Notice) code(c *codec.Coder) { codec.Struct(c, &m.Record, cell.CodeRecord) }

func (m *Append) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Optional(c, &m.Record, cell.CodeRecord)
	codec.Uint(c, &m.Seq)
	cell.CodeMark(c, &m.Prev)
	codec.Slice(c, &m.Entries, MaxAppendEntries, cell.CodeEntry)
	codec.Uint(c, &m.Commit)
	codec.Uint(c, &m.Start)
	codec.Bool(c, &m.ToSpare)
	codec.Bool(c, &m.Final)
	codec.Int(c, &m.Sent)
	codec.Int(c, &m.Lease)
	for i := range m.Entries {
		codec.Bytes(c, &m.Entries[i].Digest)
		codec.Bytes(c, &m.Entries[i].Reads)
	}
	codec.Optional(c, &m.Dispute, codeReading)
	codec.Bool(c, &m.Upheld)
	codec.Optional(c, &m.Sweep, codeSweep)
	codec.Bool(c, &m.Joint)
}

func codeSweep(c *codec.Coder, s *Sweep) {
	codec.Uint(c, &s.Position)
	codec.Bytes(c, &s.From)
	codec.Uint(c, &s.Sum)
}

func codeSwept(c *codec.Coder, s *Swept) {
	codec.Struct(c, &s.Sweep, codeSweep)
	codec.Slice(c, &s.Keys, MaxSweptKeys, codec.Bytes)
	codec.Bytes(c, &s.Unswept)
}

func codeReading(c *codec.Coder, r *Reading) {
	codec.Uint(c, &r.Position)
	codec.Bytes(c, &r.Key)
	codec.Bytes(c, &r.Value)
	cell.CodeLineage(c, &r.Lineage)
}

func (m *Ack) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Seq)
	codec.Int(c, &m.Sent)
	codec.Int(c, &m.Lease)
	codec.Uint(c, &m.Durable)
	codec.Uint(c, &m.Applied)
	codec.Bool(c, &m.Complete)
	codec.Optional(c, &m.Rejected, cell.CodeSpan)
	codec.Optional(c, &m.Reading, codeReading)
	codec.Optional(c, &m.Swept, codeSwept)
	codec.Bool(c, &m.Joint)
	codec.Uint(c, &m.Cut)
}

func (m *OutboxBatch) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Seq)
	codec.Bytes(c, &m.Body)
	codec.Uint(c, &m.Cut)
}

func (m *OutboxAck) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Seq)
	codec.Bytes(c, &m.Body)
	codec.Uint(c, &m.Cut)
	codec.Bool(c, &m.Idle)
}
