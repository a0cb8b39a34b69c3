package replica

import (
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/kv"
)

// These are the errors of a call that was not made.
var (
	errQuarantined = fmt.Errorf("%w: the call is quarantined", ErrMachine)
	errSuspect     = fmt.Errorf("%w: the call may have hung another store", ErrMachine)
)

// Screen is a Group's part in the quarantine: its copies note each call of the application, and make none that is barred.
type Screen struct {
	Note *quarantine.Note
	Bars func() *quarantine.Bars
	// Of App, only Describe, Inquiry and Final are used.
	App cellgate.App
}

// noScreen is a Group's until it is given one.
func noScreen() *Screen {
	return &Screen{Note: new(quarantine.Note), Bars: func() *quarantine.Bars { return nil }}
}

// ScreenWith gives the copies their Screen. Call it before the first event.
func (g *Group) ScreenWith(s *Screen) { *g.screen = *s }

// barred returns why a call may not be made, or nil.
func (c *Copy) barred(kind quarantine.Kind, tag uint64, body []byte) error {
	switch c.screen.Bars().Rule(c.id, kind, tag, body, c.screen.App.Describe) {
	case quarantine.Wait:
		return errSuspect
	case quarantine.Refuse, quarantine.Return:
		return errQuarantined
	case quarantine.Run:
	}
	return nil
}

// screens reports whether a write, a batch or an acknowledgement is barred, and has then dealt with it. The last two are sent again.
func (h *home) screens(l envelope) bool {
	switch m := l.m.(type) {
	case *msg.OutboxBatch:
		return h.barred(quarantine.Receive, uint64(m.From), nil) != nil
	case *msg.OutboxAck:
		return h.barred(quarantine.Settle, uint64(m.From), nil) != nil
	}
	r := l.m.(*msg.Request)
	err := h.barred(quarantine.Write, 0, r.Body)
	switch {
	case err == nil, r.AsOf != 0 && h.mayInquire(r.Body):
		return false
	case errors.Is(err, errQuarantined) && r.MayShare:
		h.answerByKey(l, r)
	default:
		h.refuseBarred(l.from, r.ID, err)
	}
	return true
}

// mayInquire judges an inquiry by itself. It runs no operation, and so passes even if its write's is closed.
func (h *home) mayInquire(body []byte) bool {
	return h.screen.Bars().Rule(h.id, quarantine.Write, 0, body, nil) == quarantine.Run
}

// answerByKey runs a keyed write's inquiry in its place, since an earlier attempt may have been applied. If the key has no result,
// the refusal has still taken an entry, and so tells the gateway that no attempt of an earlier epoch can be applied either.
func (h *home) answerByKey(l envelope, r *msg.Request) {
	inquiry := msg.Request{ID: r.ID, Body: h.screen.App.Inquiry(r.Body)}
	if inquiry.Body == nil || !h.mayInquire(inquiry.Body) {
		h.fail(l.from, r.ID, msg.Unavailable)
		return
	}
	if h.preloader != nil && h.disk.MayMiss() && !h.warm(l, func() { h.preloader.Preload(h.dryTx(), h.nextStamp(), inquiry.Body) }) {
		return
	}
	if h.dryRunPanicked() && h.deposed() {
		h.fail(l.from, r.ID, msg.Unavailable)
		return
	}
	if reply := h.write(l, &inquiry); reply != nil && !h.screen.App.Final(reply.Body) {
		reply.Body, reply.Quarantined = nil, true
	}
}

// refuseBarred answers a request whose call was not made. A suspect's gateway tries again.
func (c *Copy) refuseBarred(to msg.Addr, id uint64, why error) {
	route := c.record.Route()
	c.host.Send(to, &msg.Reply{ID: id, Cell: c.id, Status: msg.Unavailable, Route: &route, Quarantined: errors.Is(why, errQuarantined)})
}

// begin notes a call, which catch ends.
func (g *guard) begin(kind quarantine.Kind, tag uint64, body []byte) {
	g.state.note, g.state.bars = g.owner.screen.Note, g.owner.screen.Bars // The copy may have gone to another worker.
	g.state.failure, g.state.futile = nil, 0
	g.state.note.Begin(g.owner.id, kind, tag, body)
}

// Screen implements kv.Screened. Each message is a call of its own, so a long batch of sound ones is no runaway either.
func (s appTx) Screen(name []byte, refusable bool) kv.Screening {
	n, kind := s.note, quarantine.Receive
	if n.Kind != quarantine.Receive && n.Kind != quarantine.Credit {
		return kv.Deliver
	} else if refusable {
		kind = quarantine.Credit
	}
	ruling := s.bars().Rule(n.Cell, kind, n.Tag, name, nil)
	n.End()
	if ruling == quarantine.Run {
		n.Begin(n.Cell, kind, n.Tag, name)
		return kv.Deliver
	}
	n.Begin(n.Cell, quarantine.Receive, n.Tag, nil) // Whatever runs away from here on must get a bar of its own.
	if ruling == quarantine.Return {
		return kv.Refuse
	}
	return kv.Postpone
}

// mayBegin is begin, for a call that its home has not screened.
func (g *guard) mayBegin(kind quarantine.Kind, tag uint64, body []byte) error {
	err := g.owner.barred(kind, tag, body)
	if err == nil {
		g.begin(kind, tag, body)
	}
	return err
}
