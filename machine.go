package cellgate

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/kv"
)

// Epoch rises each time that a cell's roles change.
type Epoch = cell.Epoch

// Position is a place in one cell's log. The first entry is at 1.
type Position = cell.Position

// Mark names a log entry by its Epoch and Position. A cell's marks rise, and none is used twice.
// That holds across a restore too, since the marks in a Stamp go on from the archive's.
type Mark = cell.Mark

// CodeMark gives the layout of a Mark.
func CodeMark(c *codec.Coder, m *Mark) { cell.CodeMark(c, m) }

// Version is a cluster's, which rises with `cellgate upgrade finalize`. Until then its stores may run an earlier program.
type Version = version.Version

// The versions.
const V1, V2, V3 = version.V1, version.V2, version.V3

// Stamp is the place and time of the entry being made.
type Stamp struct {
	Mark Mark
	// UnixMicro is the cluster's time of day. One wrong wall clock does not move it, but it may still fall or jump.
	UnixMicro int64
	// TimeSettled says that most members' clocks have agreed on UnixMicro for minutes, so that a much later date in the state is wrong.
	TimeSettled bool
	// Age is the cell's own clock, by which timers go. It rises with the home's monotonic clock, and stands still
	// while the cell has no home. A move may take it back, but never past an entry that set, cancelled or fired
	// a timer. It is zero unless the machine is a TimedMachine.
	Age time.Duration
	// Rewound says that the cell has been forced or restored at some time. It may then lack writes of which other cells have heard.
	Rewound bool
	// RewoundIn is the epoch of the last force or restore, or zero. What followed an entry of an earlier epoch may have been lost.
	RewoundIn Epoch
	// Restored is the position of the cut from which the cell was last restored, or zero. Entries up to there were made by the cluster before.
	Restored Position
	// Version is the latest that the home knows the cluster to have. Nothing that needs a later one may be written or sent.
	Version Version
}

// ErrMachine means that a Machine could make no sense of a state that the disk
// read correctly: a bug, or a record from another version. Every copy holds the
// same bytes, so discarding this one would cure nothing, and retries of one
// request would go on to discard the others.
var ErrMachine = errors.New("the state is intact, and this program cannot use it")

// MaxEntryBytes bounds the keys and values that one call of a Machine reads from its Tx and changes,
// together with what it returns. Past it the call is undone, and the Machine opened again. A request
// then gets 413, and a batch or an acknowledgement is tried again, so keep those far smaller.
const MaxEntryBytes = 7 << 20

// Machine is the application in one cell, for as long as one store is its home.
// But for a StandbyReader's queries, only the home runs it, one call at a time: a log entry holds
// the changes that it made, which the other copies apply. It must not wait, or do any I/O.
//
// A write runs when it is appended, against the state at the end of the log,
// and its result is held back until the entry is durable at two sites. The Machine
// is dropped when the cell moves, so it may keep in memory anything that follows
// from the state it was opened on and the writes it has run since.
//
// Bad input is answered in the result. An error that comes from reading the state means that
// the copy is not sound, and any other counts as ErrMachine. That or a panic is logged, and
// costs only its call: a write is undone and the Machine opened again, a request gets 503, and
// anything else is tried again. A call that takes a second, or keeps taking memory, restarts its store and is quarantined.
//
// The bytes that a call returns need last only until the next call, so they may be a row, or a buffer that is reused.
type Machine interface {
	// Execute runs a client's write.
	Execute(tx kv.Tx, at Stamp, command []byte) (result []byte, err error)
	// Query answers a client's read from the applied state. A row that is not in memory
	// gives an error. The result is then dropped, and the query run again later.
	Query(state kv.Reader, query []byte) (result []byte, err error)
	Outbox
}

// Preloader is a Machine whose writes do not hold up other cells when the state has outgrown the memory.
// Before a write the home may call one of these methods, which is to read the rows that the write probably will.
// If one is not in memory, the write is put off until it is.
//
// They can ignore errors, and must leave the Machine as it was. Changes to their Tx are dropped, and only
// read the rows that they would replace. So the surest way to preload a write is a dry run of it.
// OutboxBatch is tried in the same way, and so must change nothing either.
type Preloader interface {
	// These come before Execute, Receive, Settle and a TimedMachine's Fire.
	Preload(tx kv.Tx, at Stamp, command []byte)
	PreloadBatch(tx kv.Tx, at Stamp, from Cell, batch []byte)
	PreloadAck(tx kv.Tx, at Stamp, from Cell, ack []byte)
	PreloadTimer(tx kv.Tx, at Stamp, due time.Duration, name []byte)
}

// Undoer is a Preloader that can take a write back. Execute, Receive and Settle are then tried with no dry run
// before them, and run again only if a row was not in memory.
type Undoer interface {
	Preloader
	// Undoes reports whether m is the receiver itself. A Machine that only embeds an Undoer may have memory of its own.
	Undoes(m Machine) bool
	// BeginWrite comes before one such call, and EndWrite after it. If undo is true, that must leave the Machine as
	// BeginWrite found it, however the call has ended. The home takes back the changes to the state.
	BeginWrite()
	EndWrite(undo bool)
}

// StandbyReader is a Machine whose queries a cell's standby can answer too, for callers who are nearer to that. Such reads are
// still linearizable: the standby leaves to the home any that asks for a key which a write under way changes.
// Gateways send it the reads that have Command.AtStandby, once the cluster is at V2.
type StandbyReader interface {
	// QueryAtStandby is like Query, but is called on a Machine that was opened on an empty state, and is given no
	// write. So its result must follow from state alone. Any error, such as ErrAskHome, has the home run the query.
	QueryAtStandby(state kv.Reader, query []byte) (result []byte, err error)
}

// ErrAskHome is for a query that only the home can answer.
var ErrAskHome = errors.New("only the cell's home can answer this query")

// ForceAware is a Machine that can get back from other cells some of what a force has lost.
type ForceAware interface {
	// Forced follows each opening of the Machine in a cell that has ever been forced.
	Forced()
}

// RepeatAware is a Machine in which an acknowledgement can give an effect to the repeat of a KeyedWrite.
// For some seconds a home answers a repeat with the result that it remembers, and does not run it.
type RepeatAware interface {
	// RepeatsMustRun follows each Settle, and reports whether that has done so. The home then forgets those results.
	RepeatsMustRun() bool
}

// Outbox is how a Machine exchanges messages with other cells. A write stores a
// message with its other changes. Cellgate then carries a batch of messages
// to the other cell's home and its acknowledgement back, until none is left.
type Outbox interface {
	// Destinations visits, in a fixed order, each cell for which the outbox has an
	// unsettled message that was made at or below the position applied.
	Destinations(applied Position, visit func(to Cell))
	// OutboxBatch returns the oldest such messages for a cell, or nil. Those that are
	// not in memory it reads from the state at the end of the log, at most
	// maxRead of them. A batch may arrive late, twice, or after a later one.
	OutboxBatch(state kv.Reader, to Cell, applied Position, maxRead int) (batch []byte, read int, err error)
	// Pending counts the unsettled messages.
	Pending() int
	// Receive runs a batch from a cell as a write. Each message in it takes
	// effect once, however often it arrives.
	Receive(tx kv.Tx, at Stamp, from Cell, batch []byte) (ack []byte, err error)
	// Settle runs an acknowledgement from a cell as a write, which removes the messages
	// that it covers. An acknowledgement too may arrive late or twice.
	Settle(tx kv.Tx, at Stamp, from Cell, ack []byte) error
}

// StreamingOutbox is a Machine whose messages leave as soon as they are applied, even while earlier ones for the same
// cell are unanswered. Any other has one batch at a time under way to a cell, and is asked for the next every 50 ms.
//
// Its calls of Receive and Settle also share log entries, so several in a row may be given the same Stamp.
type StreamingOutbox interface {
	// NewDestinations visits, in a fixed order, the cell of each message that was made above the
	// position after, and at or below applied. A message that it leaves out only goes later.
	NewDestinations(after, applied Position, visit func(to Cell))
	// NextBatch returns such messages for a cell, from memory, or nil. The batch leaves out older ones that are
	// unsettled. Those may have been lost, so Receive must ignore it unless it has handled them.
	NextBatch(to Cell, after, applied Position) []byte
}

// CountedOutbox is a Machine that counts its messages by their cell. A store then tells those that wait for a closed cell
// from work that it has in hand, and refuses no costly write for them.
type CountedOutbox interface {
	// PendingFor is the part of Pending that is for one cell.
	PendingFor(to Cell) int
}

// Lane numbers the queues from one cell to another. Lane 0 is the usual one.
type Lane uint8

// Lanes bounds a Lane.
const Lanes = 16

// LanedOutbox is a StreamingOutbox that moves a crowded recipient's messages to a lane of their own, so that the
// cell's other recipients do not wait behind them. The receiver runs those when it has time to spare.
// The other interfaces' methods then send only from lane 0. Pending, Receive and Settle are for all lanes.
type LanedOutbox interface {
	// OtherLanes, LaneBatch and NextLaneBatch are like Destinations, OutboxBatch and NextBatch, for the lanes above 0.
	OtherLanes(applied Position, visit func(to Cell, lane Lane))
	LaneBatch(state kv.Reader, to Cell, lane Lane, applied Position, maxRead int) (batch []byte, read int, err error)
	NextLaneBatch(to Cell, lane Lane, after, applied Position) []byte
}
