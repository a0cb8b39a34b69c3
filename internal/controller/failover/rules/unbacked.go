package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A later epoch makes a better log only if the plan of that epoch began from all that was acknowledged. One on two restarted
// members may have begun from old disks. It commits nothing until it is promoted, so its marker and the early writes above
// it must neither fill the place of a committed entry, nor outrank one. Logs are therefore judged by what lies beneath them.

// OwnEnd returns a log's last entry that may have been committed under the record's pair [own-end].
func OwnEnd(m *facts.Moment, r cell.Record, log *msg.Report) cell.Mark {
	from := m.State.UnbackedFrom(r.Cell)
	// Members that have lost their state can still tell, of a log that has passed a commit by.
	known := m.News(r.Cell).Commits.Latest()
	if known.Epoch >= r.Marker.Epoch && !log.Covers(known) && (from == 0 || known.Epoch < from) {
		from = known.Epoch + 1
	}
	end := log.Applied
	if end.Less(log.Beneath) {
		end = log.Beneath
	}
	if log.Last.Epoch < from || end.Epoch >= from {
		return log.Last
	}
	for _, e := range log.Ends {
		if e.Epoch >= from {
			return end
		}
		if end.Less(e) {
			end = e
		}
	}
	if len(log.Ends) == msg.MaxReportedEnds { // The report stops short of it.
		return log.Last
	}
	return end
}

// ranks returns the entries by which two logs are compared. Of two with the same own end, a plan may have got further with one.
func ranks(m *facts.Moment, r cell.Record, a, b *msg.Report) (ofA, ofB cell.Mark) {
	ofA, ofB = OwnEnd(m, r, a), OwnEnd(m, r, b)
	if ofA != ofB {
		return ofA, ofB
	}
	return a.Last, b.Last
}

// Outranks reports whether one log ends later than another.
func Outranks(m *facts.Moment, r cell.Record, a, b *msg.Report) bool {
	ofA, ofB := ranks(m, r, a, b)
	return ofB.Less(ofA)
}

// unvouched reports whether a cell has had a pair, and neither of it is verified.
func unvouched(m *facts.Moment, r cell.Record) bool {
	return r.Marker.Epoch != 0 && !AnyVerified(m, r)
}

// PlanCause returns the cause to give for a plan on one of LogSources. The state notes it; see meta.State.UnbackedFrom.
func PlanCause(m *facts.Moment, r cell.Record) meta.Cause {
	if unvouched(m, r) {
		return meta.CauseLogsCompared
	}
	return meta.CausePlanFound
}

// Disproved says why a plan on two restarted members must not be promoted: what
// has been heard since it was chosen would have ruled its log out [judge-again].
func Disproved(m *facts.Moment, r cell.Record) meta.Reason {
	home, sealed := m.FreshFrom(r, r.Plan.Home)
	if m.State.UnbackedFrom(r.Cell) == 0 || r.Forcing() || !unvouched(m, r) || !sealed || !home.Marked {
		return meta.Reason{}
	}
	if !reachesFloor(m, r, home) || LaterCopy(m, r, home) != facts.Nobody {
		return meta.CauseLogOutdated.At(r.Plan.Source.Store)
	}
	return meta.Reason{}
}
