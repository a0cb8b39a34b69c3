package replica

import (
	"time"

	"errors"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/kv"
)

// Ticket numbers a write to a store's disk. Writes become durable in ticket
// order, and a crash keeps a prefix of them. Tickets are above zero.
type Ticket uint64

// ErrTrimmed means that the entries asked for have been trimmed.
var ErrTrimmed = errors.New("log entries have been trimmed")

// ErrDiverged means that a copy has applied entries that the cell's log lacks.
// Only a forced promotion, or two bad disks in one pair, can bring that about.
var ErrDiverged = errors.New("the copy has applied entries that the cell's log has lost")

// ErrMachine means that the state is intact, and the Machine cannot use it.
var ErrMachine = cellgate.ErrMachine

// Saved is a copy as a store finds it on starting. All of it is durable.
type Saved struct {
	Record cell.Record
	// Log is the entries held.
	Log cell.Span
	// Applied is the last entry whose changes are in the state.
	Applied cell.Mark
	Doubts  Doubts
	// Unsound says that the state could not be opened. It is not to be used until the Disk is Sound.
	Unsound bool
}

// Snapshot is another copy's applied state, fetched whole and ready to install.
type Snapshot interface {
	Applied() cell.Mark
}

// Disk is one copy's share of its store's disk. The methods that return a
// Ticket do not wait; the driver calls Group.Synced once the write is durable.
// An error from a read or from Apply, but for ErrTrimmed and a HistoryMiss, means that the copy is
// damaged or cannot be read, and is not to be used until it is Sound.
type Disk interface {
	// Reader reads the applied state.
	kv.Reader
	Audited
	Cached
	// Sound reports whether the cause of every error has gone, and no crash can undo
	// what was applied from entries that a Reset has dropped.
	Sound() bool
	// Settle reports whether no crash can undo anything that has been applied. If one could, it asks for a flush, and does not wait.
	Settle() bool
	// SaveRecord replaces the record.
	SaveRecord(r cell.Record) Ticket
	// SaveDoubts replaces the doubts, and waits until that is durable.
	SaveDoubts(d Doubts)
	// Append replaces the log from position first on, as one step. first is
	// above the log's Beneath, and at most one above its last entry. With no entries it cuts the log back.
	Append(first cell.Position, entries []cell.Entry) Ticket
	// Prepend extends the log downwards, with entries that follow prev and end at its Beneath.
	// It returns zero, and does nothing, if the disk cannot take them at present.
	Prepend(prev cell.Mark, entries []cell.Entry) Ticket
	// NeedsPrepended reports whether a crash could leave the state in need of entries that were prepended.
	// Once they are all applied, it asks for the flush that ends this.
	NeedsPrepended() bool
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
	// An error says that the snapshot could not be used, and nothing about the copy. It wraps
	// integrity.ErrWrong if the snapshot has failed its audit.
	Install(s Snapshot) error
	// Erase drops the state and the log, and keeps the rest. If aside is
	// true the state is kept where an operator can find it. A crash may leave
	// either of the two as it was.
	Erase(aside bool) Ticket
}

// Cached is how a copy reads its state and its log without waiting for the disk.
type Cached interface {
	// BeginTry has a read fail if it would have to wait. That error says nothing about the copy.
	BeginTry()
	// EndTry ends that, and returns the first thing that was missed, or nil.
	EndTry() Miss
	// MayMiss reports whether misses are likely enough to be worth reading a write's rows twice.
	MayMiss() bool
	// Prefetch may have the processor fetch the memory that a use will need. It is called for steps 0 to 3 in turn,
	// with time in between, so that each can follow the pointers which the last has fetched.
	Prefetch(step int, use Use)
}

// Miss is something that a read needs, and that is not in memory.
type Miss interface {
	// Fetch brings it there for a while. It waits, and may be called by any goroutine.
	Fetch() error
}

// Audited is how a state tells by itself that it is wrong. Every read checks the row's checksum, and Apply
// each entry's digest. A failed check gives an error that wraps integrity.ErrWrong. The state is then not
// Sound, even after a restart, until it has been replaced or has passed an audit.
type Audited interface {
	// Digests returns those of the applied state, as the log has given them.
	Digests() integrity.Digests
	// Prove is like Get. proven says that the answer, be it a row or none, has been checked against
	// digests in memory that add up to the log's, and so is not stale.
	Prove(key []byte) (value []byte, proven bool, err error)
	// Reread is like Get, but reads the rows that an Audit does, and trusts no filter. It fails if Get would give something else.
	Reread(key []byte) ([]byte, error)
	// Audit begins at once to add up the rows of the tables from first through last, and to compare the sums
	// with their digests. It does not wait.
	Audit(first, last byte) Audit
}

// Audit is one that has begun. Its caller may abandon it.
type Audit interface {
	// Result does not wait. If the state is replaced or erased meanwhile, it may be anything.
	Result() (done bool, err error)
	// Current reports, once it has passed, whether reads still use the very files that it read.
	Current() bool
}

// Machine is the application in a cell, for one term of a home.
type Machine = cellgate.Machine

// Stamp is the place and time of the entry being made.
type Stamp = cellgate.Stamp

// Host is the store around a copy. No method waits, or calls back into the copy.
type Host interface {
	// Send sends a message, or loses it. It may be addressed to this store.
	Send(to msg.Addr, m msg.Message)
	// Learned gives the store a copy's new record, for the table that Route and the Heartbeater read.
	Learned(r cell.Record)
	// Report gives the store's Heartbeater the copy's condition.
	Report(r msg.Report)
	// Route returns the newest route that the store knows for any cell.
	Route(id cell.ID) cell.Route
	// Relay returns the store that should pass on a batch for another, to share packets, or zero. See Grid.
	Relay(to cell.NodeID) cell.NodeID
	// OpenMachine starts a cell's machine on the state as it will be at the end
	// of the log. The machine must not keep that reader.
	OpenMachine(id cell.ID, state kv.Reader) (Machine, error)
	// Fetch asks for a snapshot of the cell from a store, at or above position
	// least. It is repeated while the copy needs one. The driver hands the
	// snapshot to Group.Install. urgent says that the cell is short of a copy,
	// and not just of a spare.
	Fetch(id cell.ID, from cell.NodeID, least cell.Position, urgent bool)
	// StartRead has a Miss fetched, and Group.ReadDone called after that. It reports false if too many wait.
	StartRead(DiskRead) bool
	// StartHistoryRead has the rows fetched, and Group.HistoryReadDone called after that. It reports false if too many wait.
	StartHistoryRead(id cell.ID, r HistoryRead) bool
	// SendParcel sends a parcel's Appends in order, at a pace of its own, or loses any of them.
	SendParcel(p Parcel)
	// ClusterVersion returns the latest version that the store knows the cluster to have.
	ClusterVersion() version.Version
	// CarriesParcel reports whether a cell's latest urgent parcel, or its latest other one, is known to be still on its way.
	CarriesParcel(id cell.ID, urgent bool) bool
	// Damaged tells of a copy that stands down after an error.
	Damaged(id cell.ID, cause error)
	// Panicked tells of a panic in the machine, whose call has no effect. The stack is still that of the panic.
	Panicked(id cell.ID, cause any)
	// Failed tells of a call of the machine that has been undone for an error.
	Failed(id cell.ID, cause error)
	// NewBoot draws a boot id for a copy that is about to drop its log.
	NewBoot(id cell.ID) cell.BootID
	// SetAside keeps what a force may have lost, for an operator. Unlike the other methods
	// it waits: the copy may drop those entries once it returns.
	SetAside(Lost)
	// UnixMicro returns the time of day of the present event, and Stamp.TimeSettled.
	UnixMicro(now time.Duration) (_ int64, settled bool)
}
