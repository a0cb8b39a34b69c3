package msg

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/clustertime"
)

// Records gives committed records, at most one for each cell. A member sends
// them to stores. A store sends them to a member whose records are older than
// its own, which happens only to a lagging member or after lost disks.
type Records struct {
	Records []cell.Record
	// Led says that the sender is a member with a leader and a confirmed record, whose table is therefore not just that of an old disk.
	Led bool
	// Origin is the highest that a member has known any copy to report.
	Origin cell.Epoch
	// Clock is a member's, so that a store has the time before it can be a home.
	Clock clustertime.Reading
}

// BusyStall is the most that a Beat's Stall says of work that is slow but moving.
// Such a store is given nothing by choice, and loses nothing that it has.
const BusyStall = time.Second

// Beat is a store's sign of life, sent to every member on a steady cycle, and
// at once when a move waits for one of its reports.
type Beat struct {
	// Boot is the boot id of each copy whose Report gives no other.
	Boot cell.BootID
	// Seq rises with each beat of this boot.
	Seq uint64
	// Stall is how long the store's oldest sync, or step of work, has waited.
	Stall time.Duration
	// Full says that the disk has too little room for more copies.
	Full bool
	// Leaving says that the store is shutting down and wants its cells moved.
	Leaving bool
	// Crowded says that gateways are connecting in numbers, which takes much of a core.
	Crowded bool
	// Paired says that the store is in some cell's pair, or in a plan.
	Paired bool
	Load   Load
	// Whole says that Reports has every copy that has data, has a part in its
	// record or has a boot id of its own. Otherwise it has only urgent ones.
	Whole   bool
	Reports []Report
	// DiskFault says that the store has lately found damage, or failed to read.
	DiskFault bool
	// Usage comes with about one whole beat in each second.
	Usage *Usage
	// Reserved is the highest reservation on the store's disk, and Revision that of
	// its configuration. Both come with each whole beat.
	Reserved Reservation
	Revision uint64
	// Blank, which does too, says that the disk has been empty, and no controller has vouched for it since.
	Blank bool
	// Unreadable says that the disk does not read back what it writes, so the store can take no copy.
	Unreadable bool
	// Unlinked, which comes with each whole beat, lists the other stores to which there is no connection, in order.
	Unlinked []cell.NodeID
	// Neglects says that Stall is not a wait for the disk or for a step, but the time for which some report is overdue.
	Neglects bool
	// Localities, which comes with Revision, has that configuration's cell.Topology.NamedLocalities.
	Localities []cell.Locality
	// Exhausted says that the disk is so full that the store's pairs refuse writes.
	Exhausted bool
	// Former, which comes with each whole beat, has those of the cells that are closed.
	Former []FormerState
	// ReadExcess is how much less Stall would be without the reads, for which no other work waits.
	ReadExcess time.Duration
	// LogDamaged, which comes with each whole beat, says that the store is Blank because a start found its log damaged.
	LogDamaged bool
	// Vouched, which comes with each whole beat, says that a controller has vouched for this process, and not only for its disk.
	Vouched bool
	// RevisionID comes with Revision, and is the last of that configuration's cell.Ancestry.
	RevisionID string
	// SyncStall is how long the store's oldest sync has waited. Stall is at least that.
	SyncStall time.Duration
}

// FormerState is one that a store has erased or set aside, and still has on its disk.
type FormerState struct {
	Cell    cell.ID
	Applied cell.Mark
}

// Load says how hard a store finds its work, and how much it gets done.
type Load struct {
	// At is the store's monotonic clock, by which a member sees that beats come late.
	At time.Duration
	// Wait is the longest that a message or a timer has waited in the last 0.4 s,
	// and Shedding says that requests were throttled or refused in that time.
	Wait     time.Duration
	Shedding bool
	// LogWait is like Wait, without the requests and transfers, which hold up no replication.
	LogWait time.Duration
	// Work counts the last second's answers, and its entries sent and received.
	// CPU is the time that the process got in that second.
	Work uint64
	CPU  time.Duration
}

// Report describes one copy, as it is on disk. It counts only in its own Epoch,
// whose record the store has made durable. If that record is not active, the
// copy is sealed.
type Report struct {
	Cell  cell.ID
	Epoch cell.Epoch
	Boot  cell.BootID
	// The copy holds the entries above Beneath through Last, and the state at
	// Applied. It is Complete if no gap lies between its state and its log.
	Beneath, Last, Applied cell.Mark
	Complete               bool
	// Marked says that Last is this epoch's marker: the next home or next
	// standby has done its part. Early writes above the marker are left out.
	Marked bool
	// LeaseOver says that the copy is sealed and its promises have run out.
	LeaseOver bool
	// Unreached says that the next home cannot reach the source's log.
	Unreached bool
	// Fetched counts the snapshot bytes received, as a sign of progress.
	Fetched uint64
	// Home is set by the acting home of an open or serving cell.
	Home *HomeReport
	// Unsound says that the copy is damaged or cannot be read, and so is not Complete.
	Unsound bool
	// Halted says that the copy has obeyed a Halt of this epoch.
	Halted bool
	// StoodDown is the last epoch in which the copy met an error, or zero. It plays no further part in
	// that term. Unless its Boot is new as well, its log is as it was.
	StoodDown cell.Epoch
	// Ends has the last entry of each epoch that ends between Applied and Last: the first MaxReportedEnds.
	Ends []cell.Mark
	// Unconfirmed says that the copy's digests are provisional, or differ from its partner's.
	Unconfirmed bool
	// Origin is what the application's epochs are above the record's, if the copy has been home or
	// seen its cell stuck. It is zero unless the cluster was restored.
	Origin cell.Epoch
	// Seeking says that the copy is still reading its log, which may hold a higher Origin.
	Seeking bool
	// HaltedUntil is the least epoch that a Halted copy takes, if it says.
	HaltedUntil cell.Epoch
	// Inherited tells of the volumes that the copy has from a restore.
	Inherited Inheritance
}

// Inheritance is a copy's progress with those. Until it has indexed them all, it cannot tell that a key is new.
type Inheritance struct {
	// Told is false in the reports of an earlier release.
	Told bool
	// Volumes counts those that its applied state names.
	Volumes, Indexed uint32
}

// MaxReportedEnds is far more epochs than a copy leaves unapplied.
const MaxReportedEnds = 64

// Covers reports whether the copy is known to hold an entry, or to have committed a later one. That Last is
// later does not show it: the log may have left that entry's epoch sooner, for a plan that then failed.
func (r *Report) Covers(m cell.Mark) bool {
	reaches := func(end cell.Mark) bool { return end.Epoch == m.Epoch && end.Position >= m.Position }
	return !r.Applied.Less(m) || !r.Beneath.Less(m) || reaches(r.Last) || slices.ContainsFunc(r.Ends, reaches)
}

// HomeReport is what only a home knows.
type HomeReport struct {
	// Base is a committed position, fit for the record's Base.
	Base cell.Position
	// Ready says that the home has applied its marker and its standby is
	// complete: the cell may go from open to serving.
	Ready bool
	// With two standbys, Standby has the worse of each of their figures. SecondIsSlower says which writes wait longer for.
	Standby, Spare Follower
	SecondIsSlower bool
	// Disputed says that the standby's state differs from the home's. The cell
	// serves nobody until the spare has shown which is wrong.
	Disputed    bool
	Uncommitted Uncommitted
	// Restoring says that a restore has closed the cell to callers.
	Restoring bool
	// Refusing is how long the home has had no room for a write, whatever the cause.
	Refusing time.Duration
	// DiskFull says that it refuses writes because one of the pair is out of disk.
	DiskFull bool
}

// Uncommitted describes the entries that a home has appended and not yet committed.
type Uncommitted struct {
	Entries uint64
	// Age is how long the oldest has waited.
	Age time.Duration
}

// Follower is a home's view of its standby or spare.
type Follower struct {
	// Quiet is the time since it last answered, or since it was named.
	Quiet time.Duration
	// Lag is the number of committed entries that it has not applied.
	Lag uint64
	// LagTime is how long it has been since it was level with the home.
	LagTime time.Duration
	// Current says that it is complete and close enough to become home.
	Current bool
	// RoundTrip is how long its latest answer took.
	RoundTrip time.Duration
}

// Consensus carries a packet of package consensus between members.
type Consensus struct{ Packet []byte }

// Gossip is a member's sign of life to the others, with what it hears and how
// many of its gateways are up to date, in the encoding of package member.
type Gossip struct{ View []byte }

func (*Records) kind() kind   { return kindRecords }
func (*Beat) kind() kind      { return kindBeat }
func (*Consensus) kind() kind { return kindConsensus }
func (*Gossip) kind() kind    { return kindGossip }

func (m *Records) code(c *codec.Coder) {
	codec.Slice(c, &m.Records, cell.Count, cell.CodeRecord)
	codec.Bool(c, &m.Led)
	codec.Uint(c, &m.Origin)
	codec.Struct(c, &m.Clock, clustertime.CodeReading)
}

func (m *Consensus) code(c *codec.Coder) { codec.Bytes(c, &m.Packet) }
func (m *Gossip) code(c *codec.Coder)    { codec.Bytes(c, &m.View) }

func (m *Beat) code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.Seq)
	codec.Int(c, &m.Stall)
	codec.Bool(c, &m.Full)
	codec.Bool(c, &m.Leaving)
	codec.Bool(c, &m.Crowded)
	codec.Bool(c, &m.Paired)
	codec.Struct(c, &m.Load, codeLoad)
	codec.Bool(c, &m.Whole)
	codec.Slice(c, &m.Reports, cell.Count, CodeReport)
	codec.Bool(c, &m.DiskFault)
	codec.Optional(c, &m.Usage, codeUsage)
	CodeReservation(c, &m.Reserved)
	codec.Uint(c, &m.Revision)
	codec.Bool(c, &m.Unreadable)
	codec.Bool(c, &m.Blank)
	codec.Slice(c, &m.Unlinked, int(cell.FirstRouter), codec.Uint[cell.NodeID])
	codec.Bool(c, &m.Neglects)
	CodeLocalities(c, &m.Localities)
	codec.Bool(c, &m.Exhausted)
	codec.Slice(c, &m.Former, cell.Count, func(c *codec.Coder, s *FormerState) {
		codec.Uint(c, &s.Cell)
		cell.CodeMark(c, &s.Applied)
	})
	codec.Int(c, &m.ReadExcess)
	codec.Bool(c, &m.LogDamaged)
	codec.Bool(c, &m.Vouched)
	codec.String(c, &m.RevisionID)
	codec.Int(c, &m.SyncStall)
}

func codeLoad(c *codec.Coder, e *Load) {
	codec.Int(c, &e.At)
	codec.Int(c, &e.Wait)
	codec.Bool(c, &e.Shedding)
	codec.Uint(c, &e.Work)
	codec.Int(c, &e.CPU)
	codec.Int(c, &e.LogWait)
}

// CodeReport gives the layout of a Report.
func CodeReport(c *codec.Coder, r *Report) {
	codec.Uint(c, &r.Cell)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.Boot)
	cell.CodeMark(c, &r.Beneath)
	cell.CodeMark(c, &r.Last)
	cell.CodeMark(c, &r.Applied)
	codec.Bool(c, &r.Complete)
	codec.Bool(c, &r.Marked)
	codec.Bool(c, &r.LeaseOver)
	codec.Bool(c, &r.Unreached)
	codec.Uint(c, &r.Fetched)
	codec.Optional(c, &r.Home, codeHomeReport)
	codec.Bool(c, &r.Unsound)
	codec.Bool(c, &r.Halted)
	codec.Uint(c, &r.StoodDown)
	codec.Slice(c, &r.Ends, MaxReportedEnds, cell.CodeMark)
	codec.Bool(c, &r.Unconfirmed)
	codec.Uint(c, &r.Origin)
	codec.Bool(c, &r.Seeking)
	codec.Uint(c, &r.HaltedUntil)
	codec.Bool(c, &r.Inherited.Told)
	codec.Uint(c, &r.Inherited.Volumes)
	codec.Uint(c, &r.Inherited.Indexed)
}

func codeHomeReport(c *codec.Coder, h *HomeReport) {
	codec.Uint(c, &h.Base)
	codec.Bool(c, &h.Ready)
	codec.Struct(c, &h.Standby, codeFollower)
	codec.Struct(c, &h.Spare, codeFollower)
	codec.Bool(c, &h.Disputed)
	codec.Uint(c, &h.Uncommitted.Entries)
	codec.Int(c, &h.Uncommitted.Age)
	codec.Bool(c, &h.Restoring)
	codec.Int(c, &h.Refusing)
	codec.Bool(c, &h.DiskFull)
	codec.Bool(c, &h.SecondIsSlower)
}

func codeFollower(c *codec.Coder, f *Follower) {
	codec.Int(c, &f.Quiet)
	codec.Uint(c, &f.Lag)
	codec.Int(c, &f.LagTime)
	codec.Bool(c, &f.Current)
	codec.Int(c, &f.RoundTrip)
}
