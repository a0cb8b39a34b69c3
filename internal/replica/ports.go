package replica

import (
	"errors"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/kv"
	"github.com/ferrowise/cellgate/internal/msg"
)

// Ticket numbers a write to a store's disk. Writes become durable in ticket
// order, and a crash keeps a prefix of them. Tickets are above zero.
type Ticket uint64

// ErrTrimmed means that the entries asked for have been trimmed.
var ErrTrimmed = errors.New("log entries have been trimmed")

// ErrDiverged means that a copy has applied entries that the cell's log lacks.
// Only a forced promotion, or two bad disks in one pair, can bring that about.
var ErrDiverged = errors.New("the copy has applied entries that the cell's log has lost")

// ErrMachine means that a Machine could make no sense of a state that the disk
// read correctly: a bug, or a record from another version. Every copy holds the
// same bytes, so discarding this one would cure nothing, and retries of one
// request would go on to discard the others.
var ErrMachine = errors.New("the state is intact, and this program cannot use it")

// Saved is a copy as a store finds it on starting. All of it is durable.
type Saved struct {
	Record cell.Record
	// Log is the entries held.
	Log cell.Span
	// Applied is the last entry whose changes are in the state.
	Applied cell.Mark
}

// Snapshot is another copy's applied state, fetched whole and ready to install.
type Snapshot interface {
	Applied() cell.Mark
}

// Disk is one copy's share of its store's disk. The methods that return a
// Ticket do not wait; the driver calls Group.Synced once the write is durable.
// An error from a read or from Apply, but for ErrTrimmed, means that the copy is
// damaged or cannot be read, and is not to be used until it is Sound.
type Disk interface {
	// Reader reads the applied state.
	kv.Reader
	// Sound reports whether the cause of every error has gone.
	Sound() bool
	// SaveRecord replaces the record.
	SaveRecord(r cell.Record) Ticket
	// Append replaces the log from position first on, as one step. first is
	// above the log's Beneath, and at most one above its last entry.
	Append(first cell.Position, entries []cell.Entry) Ticket
	// Reset drops every entry. The log goes on above beneath.
	Reset(beneath cell.Mark) Ticket
	// Entries reads durable entries from position from: at least one, none
	// above to, and little more than maxBytes. The caller keeps them.
	Entries(from, to cell.Position, maxBytes int) ([]cell.Entry, error)
	// Apply adds to the state the entries that end at last, as one step. They
	// are durable in the log. A crash may undo the latest steps.
	Apply(entries []cell.Entry, last cell.Mark) error
	// Trim lets the disk drop entries through limit, each once it is old and
	// no crash can undo its Apply. It returns the position trimmed through so
	// far. The latest limit holds, and before the first it is zero.
	Trim(limit cell.Position) cell.Position
	// Install replaces the state, durably and as one step. It leaves the log.
	// An error says that the snapshot could not be used, and nothing about the copy.
	Install(s Snapshot) error
	// Erase drops the state and the log, and keeps the record. If aside is
	// true the state is kept where an operator can find it. A crash may leave
	// either of the two as it was.
	Erase(aside bool) Ticket
}

// Stamp is the place and time of the entry being made.
type Stamp struct {
	Mark cell.Mark
	// UnixMicro is the home's wall clock, which may jump.
	UnixMicro int64
}

// Machine is the application in a cell, for one tenure of a home. Only the home
// runs it: an entry holds the changes that it made, which followers copy.
//
// A write runs when it is appended, against the state at the end of the log,
// and its result is held back until the entry is applied. The Machine is
// dropped when the home seals, so it may keep in memory anything that follows
// from the state it was opened on and the writes it has run since.
//
// Bad input is answered in the result. An error is ErrMachine, or else comes
// from reading the state and means that the copy is not sound.
type Machine interface {
	// Execute runs a client's write.
	Execute(tx kv.Tx, at Stamp, command []byte) (result []byte, err error)
	// Query answers a client's read from the applied state.
	Query(state kv.Reader, query []byte) (result []byte, err error)

	// Mail visits, in a fixed order, each cell for which the outbox has an
	// unsettled message that was made at or below the position applied.
	Mail(applied cell.Position, visit func(to cell.ID))
	// Parcel returns the oldest such messages for a cell, or nil. Those that are
	// not in memory it reads from the state at the end of the log, at most
	// maxRead of them. A parcel may arrive late, twice, or after a later one.
	Parcel(state kv.Reader, to cell.ID, applied cell.Position, maxRead int) (parcel []byte, read int, err error)
	// Pending counts the unsettled messages.
	Pending() int
	// Receive runs a parcel from a cell as a write. Each message in it takes
	// effect once, however often it arrives.
	Receive(tx kv.Tx, at Stamp, from cell.ID, parcel []byte) (receipt []byte, err error)
	// Settle runs a receipt from a cell as a write, which removes the messages
	// that it covers. A receipt too may arrive late or twice.
	Settle(tx kv.Tx, at Stamp, from cell.ID, receipt []byte) error
}

// Host is the store around a copy. No method waits, or calls back into the copy.
type Host interface {
	// Send sends a message, or loses it. It may be addressed to this store.
	Send(to msg.Addr, m msg.Message)
	// Learned tells of a copy's new record, and Report of the copy's condition.
	// Both are for the store's Liaison, which also answers Route.
	Learned(r cell.Record)
	Report(r msg.Report)
	// Route returns the newest route that the store knows for any cell.
	Route(id cell.ID) cell.Route
	// OpenMachine starts a cell's machine on the state as it will be at the end
	// of the log. The machine must not keep that reader.
	OpenMachine(id cell.ID, state kv.Reader) (Machine, error)
	// Fetch asks for a snapshot of the cell from a store, at or above position
	// least. It is repeated while the copy needs one. The driver hands the
	// snapshot to Group.Install. urgent says that the cell is short of a copy,
	// and not just of a spare.
	Fetch(id cell.ID, from cell.NodeID, least cell.Position, urgent bool)
	// CatchUpBytes returns how much old log a spare that is behind may be sent at
	// this pulse. It is more than zero.
	CatchUpBytes() int
	// Damaged tells of a copy that stands down after an error,
	// and returns its new boot id.
	Damaged(id cell.ID, cause error) cell.BootID
	// SetAside keeps what a force has lost, for an operator. Unlike the other methods
	// it waits: the copy may drop those entries once it returns.
	SetAside(Lost)
	// UnixMicro reads the wall clock.
	UnixMicro() int64
}
