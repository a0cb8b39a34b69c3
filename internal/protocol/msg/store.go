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
	// Checked is how far a standby that cannot check may take entries, since others have checked those.
	Checked cell.Position
	// Upheld says that the home has passed its audit after the standby's Refusal.
	Upheld bool
	// Joint asks, from a next home, that it may commit what both the pair and the next pair have.
	Joint bool
	// Beneath says that Entries are from the follower's Gap, and end where its log begins. Such an Append is not answered.
	Beneath bool
	// Settle asks a next standby to apply its log, and to make that durable, so that it may start a tail.
	Settle bool
	// First is the first entry that a log source holds, if it says.
	First cell.Position
	// Granted is how long a standby may answer reads, from the time Asked of one of its Acks. Zero ends its lease.
	Asked, Granted time.Duration
	// Traces are those of the sampled writes among Entries.
	Traces []Trace
}

// Gap is the log above one position, through another. The zero Gap is none.
type Gap struct{ Above, Through cell.Position }

// Refusal names an entry that a standby does not take, and the one of its reads in which the standby's state differs.
type Refusal struct {
	Position cell.Position
	Key      []byte
	// Provisional is that of the standby's digests, and Audited says that it has since passed an audit.
	Provisional, Audited bool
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
	Refusal  *Refusal
	// CannotCheck says that the follower has no state to check new entries against.
	CannotCheck bool
	// Garbled is the position of an entry that has failed its checksum, or zero.
	Garbled cell.Position
	// BadSnapshot says that one of the sender's state has just failed its audit.
	BadSnapshot bool
	// Joint agrees to the Append's. Cut is then the latest of which the follower has heard.
	Joint bool
	Cut   uint64
	// Opened says that the follower is the standby by now, though Epoch is that of its plan.
	Opened bool
	// DiskFull asks the home to take no more writes. The follower still takes every entry.
	DiskFull bool
	// Gap is what the follower asks for of the log beneath its own.
	Gap Gap
	// Settled answers Settle: the state has all of the log that the sender shares, and no crash can undo that.
	Settled bool
	// Asked is a standby's clock, as it asks for a lease.
	Asked time.Duration
}

// OutboxHopDelay is how long an OutboxBatch or an OutboxAck may wait for others to share its packet, on each of two hops.
const OutboxHopDelay = 25 * time.Millisecond

// RelayDelay is how long a store may keep a message that it passes on.
func RelayDelay(m Message) time.Duration {
	if k := m.kind(); k == kindOutboxBatch || k == kindOutboxAck {
		return OutboxHopDelay
	}
	return 0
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
	// Lane is above 0 for a crowded recipient's messages, which the receiver runs when it has time to spare. It needs version.V2.
	Lane uint8
	// Traces are those of the sampled writes that await it.
	Traces []Trace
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
	// Lane is the batch's.
	Lane uint8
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
	for e := range codec.Items(c, &m.Entries, MaxAppendEntries) {
		cell.CodeEntry(c, e)
	}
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
	codec.Uint(c, &m.Checked)
	codec.Bool(c, &m.Upheld)
	codec.Bool(c, &m.Joint)
	codec.Bool(c, &m.Beneath)
	codec.Bool(c, &m.Settle)
	codec.Uint(c, &m.First)
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.Granted)
	codeTraces(c, &m.Traces)
}

func codeRefusal(c *codec.Coder, r *Refusal) {
	codec.Uint(c, &r.Position)
	codec.Bytes(c, &r.Key)
	codec.Bool(c, &r.Provisional)
	codec.Bool(c, &r.Audited)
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
	codec.Optional(c, &m.Refusal, codeRefusal)
	codec.Bool(c, &m.CannotCheck)
	codec.Uint(c, &m.Garbled)
	codec.Bool(c, &m.BadSnapshot)
	codec.Bool(c, &m.Joint)
	codec.Uint(c, &m.Cut)
	codec.Bool(c, &m.Opened)
	codec.Bool(c, &m.DiskFull)
	codec.Uint(c, &m.Gap.Above)
	codec.Uint(c, &m.Gap.Through)
	codec.Bool(c, &m.Settled)
	codec.Int(c, &m.Asked)
}

func (m *OutboxBatch) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Seq)
	codec.Bytes(c, &m.Body)
	codec.Uint(c, &m.Cut)
	codec.Uint(c, &m.Lane)
	codeTraces(c, &m.Traces)
}

func (m *OutboxAck) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Seq)
	codec.Bytes(c, &m.Body)
	codec.Uint(c, &m.Cut)
	codec.Bool(c, &m.Idle)
	codec.Uint(c, &m.Lane)
}
