package soak

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// move is a change of a cell's state.
type move struct {
	at    time.Duration
	state cell.State
	cause failover.Cause
}

// Blamed is a fault, with the late requests that it is blamed for.
type Blamed struct {
	Fault
	Late   int64    `json:"late"`
	Causes []*Cause `json:"causes,omitempty"`
}

// Cause is a group of requests that were late for the same reason.
type Cause struct {
	// What says what their callers met, and what their cells were doing.
	What string `json:"what"`
	Late int64  `json:"late"`
	// They were due from From until Until.
	From  time.Duration `json:"from_ns"`
	Until time.Duration `json:"until_ns"`
	// Slowest is one of them, with its attempts.
	Slowest load.Call `json:"slowest"`
}

func (r *Result) blame(late []load.Call, moves [cell.Count][]move) {
	slices.SortStableFunc(r.Faults, func(a, b Blamed) int { return cmp.Compare(a.At, b.At) })
	r.Faults = slices.Insert(r.Faults, 0, Blamed{Fault: Fault{Kind: "before", Target: "any fault"}})
	for _, c := range late {
		r.culprit(c).add(c, met(c)+", "+cellDid(c, moves[c.Cell]))
	}
	for _, f := range r.Faults {
		slices.SortStableFunc(f.Causes, func(a, b *Cause) int { return cmp.Compare(b.Late, a.Late) })
	}
	r.Unprovoked, r.Faults = r.Faults[0], r.Faults[1:]
}

// culprit returns the latest fault that was in force during a call, or else the latest before it.
func (r *Result) culprit(c load.Call) *Blamed {
	begun := r.Faults[:sort.Search(len(r.Faults), func(i int) bool { return r.Faults[i].At > c.Ended })]
	for i := len(begun) - 1; i > 0; i-- {
		if f := &begun[i]; f.At+f.Length >= c.Due {
			return f
		}
	}
	return &begun[len(begun)-1]
}

func (b *Blamed) add(c load.Call, what string) {
	i := slices.IndexFunc(b.Causes, func(known *Cause) bool { return known.What == what })
	if i < 0 {
		i, b.Causes = len(b.Causes), append(b.Causes, &Cause{What: what, From: c.Due, Slowest: c})
	}
	cause := b.Causes[i]
	b.Late++
	cause.Late, cause.From, cause.Until = cause.Late+1, min(cause.From, c.Due), max(cause.Until, c.Due)
	if c.Ended-c.Due > cause.Slowest.Ended-cause.Slowest.Due {
		cause.Slowest = c
	}
}

// met says where most of a call's time went, as its caller can tell.
func met(c load.Call) string {
	op := "read"
	if c.Op.Writes() {
		op = "write"
	}
	if len(c.Tries) == 0 || c.Tries[0].Sent-c.Due > Limit/2 {
		return op + " that the generator was behind with"
	}
	// The client waits when no attempt is in flight.
	var waited, busyUntil time.Duration
	var refusal history.Code
	for i, try := range c.Tries {
		if i > 0 && try.Sent > busyUntil {
			waited += try.Sent - busyUntil
		}
		busyUntil = max(busyUntil, cmp.Or(try.Received, c.Ended))
		if try.Code.Failed() && (refusal == history.OK || try.Code == history.Overloaded) {
			refusal = try.Code
		}
	}
	switch {
	case !c.Answered:
		return op + " given up after " + refusal.String()
	case waited > Limit/4:
		return op + " that backed off after " + refusal.String()
	}
	return op + " held"
}

// cellDid names the reason why a call's cell was closed during the call, if it was.
func cellDid(c load.Call, moves []move) string {
	did := "cell in place"
	var why failover.Cause
	for i, m := range moves {
		if m.state == cell.Isolated || m.state == cell.CatchingUp && (i == 0 || moves[i-1].state != cell.Isolated) {
			why = m.cause // The later steps only say how the move went on.
		}
		if !m.state.Active() && m.at <= c.Ended && (i+1 == len(moves) || moves[i+1].at >= c.Due) {
			did = "cell moved for " + string(why)
		}
	}
	return did
}
