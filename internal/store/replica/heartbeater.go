package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// wholeInterval is how often a beat carries every report, and not only the urgent ones.
	wholeInterval = 200 * time.Millisecond
	// reportLife is how long a report vouches for its copy. One that works renews it at each pulse.
	reportLife = 3 * time.Second
	// After doubtAfter without a word from a standby, a home suspects that it is itself cut off,
	// and sends its beats straight to the members.
	doubtAfter = 300 * time.Millisecond
	// A store reports that it is crowded after this many gateways' handshakes in one crowdInterval.
	crowd, crowdInterval = 20, time.Second
)

// Vitals is what a store's driver knows of its own health.
type Vitals struct {
	// SyncStall is how long the oldest sync has waited, and Stall the oldest step of a worker.
	SyncStall, Stall         time.Duration
	Full, Exhausted, Leaving bool
	DiskFault, Unreadable    bool
	Load                     msg.Load
	// ReadStall is like Stall, for the reads that hold up only those who need their rows.
	ReadStall time.Duration
	// Handshakes counts the handshakes that gateways have begun.
	Handshakes uint64
	// Connected reports whether the store has a connection to a node.
	Connected func(cell.NodeID) bool
	// Fetched returns the snapshot bytes received for a cell.
	Fetched func(cell.ID) uint64
	// Former, if set, returns the last entry of the state of a cell that the store has erased or set aside, or the zero Mark.
	Former func(cell.ID) cell.Mark
	// Usage is the latest measured, or nil. Each is sent once.
	Usage *msg.Usage
}

// Heartbeater sends the controller a store's heartbeats ("beats"), which carry the reports
// of its copies. It runs apart from the Groups, so that a busy Group cannot make the store look dead.
type Heartbeater struct {
	beatPath
	self  cell.Proc
	cells int

	// record returns the newest record that the store has of a cell. It is never nil.
	record  func(cell.ID) *cell.Record
	reports [cell.Count]msg.Report
	// renewedAt is when each was made, by awake. That clock leaves out the pauses of the whole process, as of tickedAt.
	renewedAt       [cell.Count]time.Duration
	awake, tickedAt time.Duration
	// wholeReports counts those of the last whole beat.
	wholeReports int
	// news says that an urgent report has not been sent yet.
	news bool
	// handshakes is Vitals.Handshakes when crowded was last judged.
	handshakes uint64
	crowded    bool
	// usage is the last that was sent.
	usage *msg.Usage
	// reserved is the highest reservation on the store's disk.
	reserved msg.SavedReservation
	// vouched says that a controller has vouched for this process. The next may be on another folder, so it is never saved.
	vouched bool

	seq                      uint64
	beatAt, wholeAt, judgeAt time.Duration
}

// NewHeartbeater returns the Heartbeater of a store whose process has just started.
func NewHeartbeater(self cell.Proc, t *cell.Topology, record func(cell.ID) *cell.Record, send func(msg.Addr, msg.Message)) *Heartbeater {
	h := &Heartbeater{beatPath: beatPath{id: self.Store, send: send}, self: self, record: record, cells: t.Cells()}
	h.SetTopology(t)
	return h
}

// Report implements part of Host.
func (h *Heartbeater) Report(r msg.Report) {
	old := h.reports[r.Cell]
	h.reports[r.Cell], h.renewedAt[r.Cell] = r, h.awake
	// A cell that is open already loses nothing by waiting for the next beat.
	if r.Home == nil && h.urgent(&r) && (r.Epoch != old.Epoch || r.Marked != old.Marked ||
		r.LeaseOver != old.LeaseOver || r.Unreached != old.Unreached || r.StoodDown != old.StoodDown) {
		h.news = true
	}
}

// urgent reports whether the controller may need this report to take a move's next step.
func (h *Heartbeater) urgent(r *msg.Report) bool {
	record := h.record(r.Cell)
	if r.Epoch != record.Epoch || !h.matters(r) {
		return false
	}
	return !record.State.Active() && !record.Stuck || record.State == cell.Open && r.Home != nil && r.Home.Ready
}

// matters reports whether the controller has any use for a report.
func (h *Heartbeater) matters(r *msg.Report) bool {
	return r.Boot != 0 && (r.Boot != h.self.Boot || r.Last.Position > 0 || h.record(r.Cell).Names(h.self.Store))
}

// HasNews reports whether Tick should be called at once.
func (h *Heartbeater) HasNews() bool { return h.news }

// Duties returns how many cells have this process in their pair, or in a plan.
func (h *Heartbeater) Duties() (n int) {
	for i := range h.reports {
		if h.hasDuty(cell.ID(i)) {
			n++
		}
	}
	return n
}

func (h *Heartbeater) hasDuty(id cell.ID) bool {
	r, self := h.record(id), cell.Proc{Store: h.self.Store, Boot: h.reports[id].Boot}
	return r.Has(self) || r.Plan.Has(self)
}

// Tick beats, when that is due.
func (h *Heartbeater) Tick(now time.Duration, v Vitals) {
	h.awake, h.tickedAt = h.awake+min(now-h.tickedAt, wholeInterval), now
	if now >= h.beatAt || h.news {
		h.beat(now, v)
	}
	if now >= h.judgeAt {
		h.judgeAt = now + crowdInterval
		h.crowded, h.handshakes = v.Handshakes-h.handshakes >= crowd, v.Handshakes
	}
}

func (h *Heartbeater) beat(now time.Duration, v Vitals) {
	h.beatAt, h.news = h.nextBeat(now), false
	awaited, silent := h.survey()
	if silent || v.Leaving {
		h.goDirect(now)
	}
	aggregators := h.way(now, v.Connected)
	direct := aggregators == nil || awaited
	if !direct && now < h.wholeAt {
		return
	}
	h.seq++
	beat := &msg.Beat{Boot: h.self.Boot, Seq: h.seq, Stall: max(v.Stall, v.SyncStall), Full: v.Full, Exhausted: v.Exhausted, Leaving: v.Leaving, Crowded: h.crowded}
	beat.Paired, beat.Load, beat.DiskFault = h.Duties() > 0, v.Load, v.DiskFault
	beat.Unreadable, beat.SyncStall = v.Unreadable, v.SyncStall
	if neglect := h.neglect(); neglect > beat.Stall {
		beat.Stall, beat.Neglects = neglect, true
	}
	beat.ReadExcess = max(v.ReadStall-beat.Stall, 0)
	beat.Stall += beat.ReadExcess
	beat.Whole = now >= h.wholeAt
	if beat.Whole {
		beat.Reports = make([]msg.Report, 0, h.wholeReports)
		h.wholeAt = now.Truncate(wholeInterval) + wholeInterval
		beat.Reserved, beat.Blank, beat.Revision = h.reserved.Reservation, !h.reserved.Vouched, h.topology.Revision
		beat.LogDamaged, beat.Vouched, beat.RevisionID = h.reserved.LogDamaged, h.vouched, h.topology.Ancestry.Back(0)
		beat.Unlinked, beat.Localities = h.unlinked(v.Connected), h.topology.NamedLocalities()
		beat.Former = h.formerStates(v.Former)
	}
	if beat.Whole && v.Usage != h.usage {
		beat.Usage, h.usage = v.Usage, v.Usage
	}
	for i := range h.cells {
		if r := &h.reports[i]; beat.Whole && h.matters(r) || h.urgent(r) {
			r.Fetched = v.Fetched(r.Cell)
			beat.Reports = append(beat.Reports, *r)
		}
	}
	if beat.Whole {
		h.wholeReports = len(beat.Reports)
	}
	if direct {
		h.sendDirect(now, beat)
	} else {
		h.sendThrough(aggregators, beat)
	}
}

func (h *Heartbeater) unlinked(connected func(cell.NodeID) bool) (stores []cell.NodeID) {
	for _, n := range h.topology.Stores() {
		if n.ID != h.id && !connected(n.ID) {
			stores = append(stores, n.ID)
		}
	}
	return stores
}

// formerStates leaves out the open cells, for which no force can be asked.
func (h *Heartbeater) formerStates(former func(cell.ID) cell.Mark) (states []msg.FormerState) {
	for i := 0; i < h.cells && former != nil; i++ {
		if id := cell.ID(i); !h.record(id).State.Active() && former(id).Position > 0 {
			states = append(states, msg.FormerState{Cell: id, Applied: former(id)})
		}
	}
	return states
}

// neglect is how long some copy with a duty has gone without renewing its report, beyond reportLife. A driver sees
// only work that is stuck, and this also shows work that is never begun.
func (h *Heartbeater) neglect() (longest time.Duration) {
	for i := range h.cells {
		if !h.hasDuty(cell.ID(i)) {
			h.renewedAt[i] = h.awake // It may be dormant.
		}
		longest = max(longest, h.awake-h.renewedAt[i]-reportLife)
	}
	return longest
}

// survey reports whether a move may be waiting for any report, and whether any standby is silent.
func (h *Heartbeater) survey() (awaited, silent bool) {
	for i := range h.cells {
		r := &h.reports[i]
		awaited = awaited || h.urgent(r)
		silent = silent || r.Home != nil && r.Home.Standby.Quiet >= doubtAfter
	}
	return awaited, silent
}

// HearBeatRequest takes a member's BeatRequest.
func (h *Heartbeater) HearBeatRequest(now time.Duration) {
	h.news = h.news || now >= h.directUntil
	h.goDirect(now)
}

// Accept returns what the driver should save on getting m, and whether that is news.
// A voucher counts for the process only if it brings none, so the controller repeats one that does.
func (h *Heartbeater) Accept(m *msg.Reserve) (msg.SavedReservation, bool) {
	next := h.reserved.After(m, h.self.Boot)
	h.vouched = h.vouched || m.Vouch == h.self.Boot && next == h.reserved
	return next, next != h.reserved
}

// Reserved says that a reservation is durable. The next beat tells the controller, which is waiting.
func (h *Heartbeater) Reserved(r msg.SavedReservation) { h.reserved, h.wholeAt = r, 0 }

// HearRecords takes a member's Records, which also go to every Group. A member
// whose whole table is behind may have lost its disk, and is sent what it lacks.
func (h *Heartbeater) HearRecords(from msg.Addr, m *msg.Records) {
	if len(m.Records) < cell.Count {
		return
	}
	newer := &msg.Records{}
	for _, r := range m.Records {
		if own := h.record(r.Cell); own.Epoch > r.Epoch {
			newer.Records = append(newer.Records, *own)
		}
	}
	if len(newer.Records) > 0 {
		h.send(from, newer)
	}
}
