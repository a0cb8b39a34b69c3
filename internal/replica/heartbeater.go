package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	wholeInterval = 200 * time.Millisecond
	// doubtAfter is the silence of a standby at which its home may be the one that is cut off.
	doubtAfter = 300 * time.Millisecond
	// crowd is how many handshakes in a crowdInterval make a store crowded.
	crowd, crowdInterval = 20, time.Second
)

// Vitals is what a store's driver knows of its own health.
type Vitals struct {
	Stall         time.Duration
	Full, Leaving bool
	DiskFault     bool
	Load          msg.Load
	// Handshakes counts the handshakes that gateways have begun.
	Handshakes uint64
	// Connected reports whether the store has a connection to a node.
	Connected func(cell.NodeID) bool
	// Fetched returns the snapshot bytes received for a cell.
	Fetched func(cell.ID) uint64
	// Usage is the latest measured, or nil. Each is sent once.
	Usage *msg.Usage
}

// Heartbeater speaks for a whole store to the controller: it beats with the copies'
// reports. It is apart from the Groups so that a busy one cannot silence the store.
type Heartbeater struct {
	beatPath
	self  cell.Proc
	cells int

	records [cell.Count]cell.Record
	reports [cell.Count]msg.Report
	// news says that a move waits for a report that has not been sent.
	news bool
	// handshakes is Vitals.Handshakes when crowded was last judged.
	handshakes uint64
	crowded    bool
	// usage is the last that was sent.
	usage *msg.Usage

	seq                      uint64
	beatAt, wholeAt, judgeAt time.Duration
}

// NewHeartbeater returns the Heartbeater of a store whose process has just started.
func NewHeartbeater(self cell.Proc, t *cell.Topology, send func(msg.Addr, msg.Message)) *Heartbeater {
	l := &Heartbeater{beatPath: beatPath{id: self.Store, send: send}, self: self, cells: t.Cells()}
	l.SetTopology(t)
	return l
}

// Learned implements part of Host.
func (l *Heartbeater) Learned(r cell.Record) { l.records[r.Cell] = r }

// Route implements part of Host.
func (l *Heartbeater) Route(id cell.ID) cell.Route { return l.records[id].Route() }

// Report implements part of Host.
func (l *Heartbeater) Report(r msg.Report) {
	old := l.reports[r.Cell]
	l.reports[r.Cell] = r
	// A cell that is open already loses nothing by waiting for the next beat.
	if r.Home == nil && l.urgent(&r) && (r.Epoch != old.Epoch || r.Marked != old.Marked ||
		r.LeaseOver != old.LeaseOver || r.Unreached != old.Unreached) {
		l.news = true
	}
}

// urgent reports whether a move may be waiting for a report.
func (l *Heartbeater) urgent(r *msg.Report) bool {
	record := &l.records[r.Cell]
	if r.Epoch != record.Epoch || !l.matters(r) {
		return false
	}
	return !record.State.Active() && !record.Stuck || record.State == cell.Open && r.Home != nil && r.Home.Ready
}

// matters reports whether the controller has any use for a report.
func (l *Heartbeater) matters(r *msg.Report) bool {
	return r.Boot != 0 && (r.Boot != l.self.Boot || r.Last.Position > 0 || l.records[r.Cell].Names(l.self.Store))
}

// HasNews reports whether Tick should be called at once.
func (l *Heartbeater) HasNews() bool { return l.news }

// Duties returns how many cells have this process in their pair, or in a plan.
func (l *Heartbeater) Duties() (n int) {
	for i := range l.records {
		r, self := &l.records[i], cell.Proc{Store: l.self.Store, Boot: l.reports[i].Boot}
		if r.Home == self || r.Standby == self || r.Plan.Home == self || r.Plan.Standby == self {
			n++
		}
	}
	return n
}

// Tick beats, when that is due.
func (l *Heartbeater) Tick(now time.Duration, v Vitals) {
	if now >= l.beatAt || l.news {
		l.beat(now, v)
	}
	if now >= l.judgeAt {
		l.judgeAt = now + crowdInterval
		l.crowded, l.handshakes = v.Handshakes-l.handshakes >= crowd, v.Handshakes
	}
}

func (l *Heartbeater) beat(now time.Duration, v Vitals) {
	l.beatAt, l.news = l.nextBeat(now), false
	awaited, silent := l.survey()
	if silent || v.Leaving {
		l.goDirect(now)
	}
	aggregators := l.way(now, v.Connected)
	direct := aggregators == nil || awaited
	if !direct && now < l.wholeAt {
		return
	}
	l.seq++
	beat := &msg.Beat{Boot: l.self.Boot, Seq: l.seq, Stall: v.Stall, Full: v.Full, Leaving: v.Leaving, Crowded: l.crowded}
	beat.Paired, beat.Load, beat.DiskFault = l.Duties() > 0, v.Load, v.DiskFault
	if beat.Whole = now >= l.wholeAt; beat.Whole {
		l.wholeAt = now.Truncate(wholeInterval) + wholeInterval
	}
	if beat.Whole && v.Usage != l.usage {
		beat.Usage, l.usage = v.Usage, v.Usage
	}
	for i := range l.cells {
		if r := &l.reports[i]; beat.Whole && l.matters(r) || l.urgent(r) {
			r.Fetched = v.Fetched(r.Cell)
			beat.Reports = append(beat.Reports, *r)
		}
	}
	if direct {
		l.sendDirect(now, beat)
	} else {
		l.sendThrough(aggregators, beat)
	}
}

// survey reports whether a move may be waiting for any report, and whether any standby is silent.
func (l *Heartbeater) survey() (awaited, silent bool) {
	for i := range l.cells {
		r := &l.reports[i]
		awaited = awaited || l.urgent(r)
		silent = silent || r.Home != nil && r.Home.Standby.Quiet >= doubtAfter
	}
	return awaited, silent
}

// HearSummons takes a member's Summons.
func (l *Heartbeater) HearSummons(now time.Duration) {
	l.news = l.news || now >= l.directUntil
	l.goDirect(now)
}

// HearRecords takes a member's Records, which also go to every Group. A member
// whose whole table is behind may have lost its disk, and is sent what it lacks.
func (l *Heartbeater) HearRecords(from msg.Addr, m *msg.Records) {
	if len(m.Records) < cell.Count {
		return
	}
	newer := &msg.Records{}
	for _, r := range m.Records {
		if own := l.records[r.Cell]; own.Epoch > r.Epoch {
			newer.Records = append(newer.Records, own)
		}
	}
	if len(newer.Records) > 0 {
		l.send(from, newer)
	}
}
