package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A plan has sealed its pair, and the controller may lose its quorum before it promotes the next. No store can
// tell whether that promotion has been agreed, so neither pair may serve alone. Together they may: the next home
// commits what is on every disk of both pairs, and any later log source is one of those. Whichever of them seals first
// stops it. It takes no lease, so a read waits until all have answered a probe. Names in brackets are the model's.

// jointAfter is how long a next home waits for its promotion first. Most come far sooner.
const jointAfter = time.Second

// joint is the part of a next home that serves before it is promoted.
type joint struct {
	// senders has the next standbys', and then one for each member that is going out.
	senders standbys
}

// mayBack reports whether this copy can take part.
func (c *Copy) mayBack() bool {
	r := &c.record
	return r.State == cell.CatchingUp && !r.Forcing() && !c.sitsOut()
}

// maybeServeJointly turns to the pair for their answers, once the promotion is overdue.
func (h *home) maybeServeJointly() {
	if h.joint != nil || h.saving != 0 || h.now-h.began < jointAfter || !h.mayBack() || h.standbys.durable() < h.led.Position {
		return
	}
	plan, senders := h.record.Plan, slices.Clone(h.standbys)
	for _, p := range h.record.Members() { // [joint-home, joint-standby, joint-each]
		switch {
		case plan.Has(p):
		case plan.HasStore(p.Store):
			return // It has restarted.
		default:
			senders = append(senders, h.sendFrom(h.log.last(), p.Store, asOutgoing))
		}
	}
	h.joint = &joint{senders}
}

// maybeFollowNextHome has the spare take up its part, or a member of the pair that is going out, if it is verified [joint-verified].
func (c *Copy) maybeFollowNextHome(from cell.NodeID, m *msg.Append) {
	switch r := &c.record; {
	case c.follower != nil || !c.mayBack() || from != r.Plan.Home.Store:
	case m.Joint && r.Has(c.self):
		c.follower = &follower{Copy: c, source: from, part: asOutgoing}
	case m.ToSpare && r.Spare == c.self.Store:
		c.follower = &follower{Copy: c, source: from, part: asSpare}
	}
}

// steady reports whether the copy may trim all that it has applied, and its spare fill a gap. That takes a complete pair with every
// committed entry. A plan has one once it has committed jointly, if the pair that it is to replace has served [joint-served].
func (c *Copy) steady() bool {
	r := &c.record
	return r.State == cell.Serving || c.mayBack() && r.Served() && c.applied.Epoch == r.Epoch
}

// maybeStartSpare has a next home feed the pair's spare, since the promotion may be hours away.
func (h *home) maybeStartSpare() {
	r := &h.record
	if h.joint != nil && h.spare == nil && h.steady() && r.Spare != 0 && !r.Plan.HasStore(r.Spare) {
		h.spare = h.sendFrom(h.commit, r.Spare, asSpare)
	}
}

// back agrees to what a joint Append asks. It passes on the cut that this copy may have vouched for as home.
func (f *follower) back(ack *msg.Ack) {
	if f.mayBack() {
		f.backed, ack.Joint, ack.Cut = f.record.Epoch, true, f.announced
	}
}

// ackedJointly takes an Ack from any of the joint's followers.
func (h *home) ackedJointly(from cell.NodeID, m *msg.Ack) {
	for _, s := range h.joint.senders {
		if s.to != from {
			continue
		}
		s.backs = s.backs || m.Joint
		h.hearCut(m.Cut)
		if s.part == asOutgoing {
			s.acked(m)
			h.confirmed(s, m)
		}
	}
}

// durable is how far the home and every follower have the log, or zero until all have agreed and have the marker [joint-next].
func (j *joint) durable(own, marker cell.Position) cell.Position {
	if own < marker {
		return 0
	}
	through := j.senders[0].theirDurable
	for _, s := range j.senders {
		if !s.backs || s.theirDurable < marker {
			return 0
		}
		through = min(through, s.theirDurable)
	}
	return min(through, own)
}

func (j *joint) quiet(now time.Duration) bool {
	return slices.ContainsFunc(j.senders, func(s *sender) bool { return now-s.heard > maxQuiet })
}

// send gives the outgoing members what the next standby has been given, if only a probe.
func (j *joint) send() {
	for _, s := range j.senders {
		if s.part == asOutgoing {
			s.probeDue = s.probeDue || s.sentAt < j.senders[0].sentAt
			s.send(maxWindowBytes)
		}
	}
}

// takesJointly reports whether a message is for a next home that has opened before its promotion. Gateways stamp
// their requests as for the cell once it is open, unless the caller has named the plan's epoch, as other cells' batches do.
func (h *home) takesJointly(m msg.Message) bool {
	switch m := m.(type) {
	case *msg.Request:
		return h.open && (m.Epoch == h.term.Opening() || m.Epoch == h.term && !h.heardOpening)
	case *msg.OutboxBatch:
		return h.open && m.Epoch == h.term
	case *msg.OutboxAck:
		return h.open
	}
	return false
}

// nameEpoch adds the route to a result that leaves before the opening, so that its gateway
// does not name an epoch that the cell will never have if the plan is given up.
func (h *home) nameEpoch(answer msg.Message) {
	if reply, ok := answer.(*msg.Reply); ok && !h.heardOpening && !h.record.State.Active() {
		reply.Route = new(h.record.Route())
	}
}

// hearOpening takes word of the plan's opening, from its record or from a gateway that has had that first. The writes
// that were taken jointly keep the plan's epoch, and no more are taken in it, so epochs rise along the log.
func (h *home) hearOpening() {
	if h.joint != nil && h.open && !h.heardOpening {
		for _, w := range h.waiters {
			h.nameEpoch(w.answer)
		}
	}
	h.heardOpening = true
}
