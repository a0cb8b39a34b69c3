package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Batches and acknowledgements from other cells are run as writes. Nearly all hold one message, so they share
// log entries: a batch waits for the flush that ends its turn, and an acknowledgement for that of a batch or a pulse, unless a read may be waiting for it.
// They wait ahead of the fence, so to the protocol they have only come late.

// arrivals are the batches and acknowledgements that wait to share an entry.
type arrivals struct {
	envelopes []envelope
	// due says that the next flush is to run them, and running that it is doing so.
	due, running bool
}

// exchange is the entry that is being made of batches and acknowledgements.
type exchange struct {
	open bool
	at   Stamp
	// calls has the batches and acknowledgements that have been run in it.
	calls []envelope
	// acks are for its batches.
	acks []waiter
}

// gathers reports whether a message is one that waits among the arrivals, and if so puts it there.
func (c *Copy) gathers(l envelope) bool {
	m, batch := l.m.(*msg.OutboxBatch)
	_, ack := l.m.(*msg.OutboxAck)
	if !batch && !ack || c.home == nil || c.home.stream == nil {
		return false
	}
	if batch && m.Lane != 0 {
		c.crowded.add(l)
		return true
	}
	a := &c.arrivals
	a.envelopes = append(a.envelopes, l)
	a.due = a.due || batch || c.home.isAwaited() || len(a.envelopes) >= maxWaitingAcks
	if !a.due {
		c.drafts.done = l.m
	}
	return true
}

// runArrivals runs as many as fit in a stint. The rest are due at the next flush, but for those whose senders have given them up.
func (c *Copy) runArrivals() {
	a, n := &c.arrivals, 0
	if len(a.envelopes) == 0 {
		return
	}
	a.running = true
	for end := c.turnTime() + maxStint; n < len(a.envelopes) && (n == 0 || c.turnTime() < end); n++ {
		c.fence(a.envelopes[n])
	}
	left := slices.DeleteFunc(slices.Delete(a.envelopes, 0, n), func(l envelope) bool { return c.now >= l.until })
	*a = arrivals{envelopes: left, due: len(left) > 0}
	if c.home != nil {
		c.home.endExchange()
	}
}

// runArrival runs a batch or an acknowledgement that has passed the fence.
func (h *home) runArrival(l envelope) {
	switch m := l.m.(type) {
	case *msg.OutboxBatch:
		h.receive(l, m)
	case *msg.OutboxAck:
		h.settle(l, m)
	}
}

// receive runs another cell's batch. If there is no room for it, the sender tries again.
func (h *home) receive(l envelope, p *msg.OutboxBatch) {
	if h.lacksDisk() || h.admitWithin(maxSettlingBytes, maxSettlingEntries) != msg.Done || !h.joinExchange(p.Cut) {
		return
	}
	before := len(h.tx.changes)
	body, holds := h.callInExchange(l, func() ([]byte, error) { return h.machine.Receive(&h.tx, h.exchange.at, p.From, p.Body) })
	if !holds {
		return
	}
	ack := &msg.OutboxAck{Cell: p.From, From: h.id, Seq: p.Seq, Body: body, Cut: h.cutToSend(), Idle: len(h.tx.changes) == before, Lane: p.Lane}
	h.exchange.acks = append(h.exchange.acks, waiter{to: l.from, answer: ack})
	h.leaveExchange()
}

// settle records what became of a batch. If there is no room for that, the batch is sent again.
func (h *home) settle(l envelope, r *msg.OutboxAck) {
	if h.unappliedBytes > maxSettlingBytes || !h.joinExchange(r.Cut) {
		return
	}
	before, pending := len(h.tx.changes), h.machine.Pending()
	if _, holds := h.callInExchange(l, func() ([]byte, error) { return nil, h.machine.Settle(&h.tx, h.exchange.at, r.From, r.Body) }); holds {
		changed := len(h.tx.changes) > before
		h.noteAck(r, changed || h.machine.Pending() < pending) // A message need not be stored.
		h.maybeEndStall(r, changed)
		h.leaveExchange()
	}
}

// joinExchange sees that an exchange is open, after the mark of a cut. It reports false if the term has ended instead.
func (h *home) joinExchange(cut uint64) bool {
	if cut > h.meta.Cut {
		h.endExchange()
		if !h.deposed() {
			h.markCut(cut)
		}
	}
	if !h.deposed() && !h.exchange.open {
		h.exchange.open, h.exchange.at = true, h.begin()
	}
	return !h.deposed()
}

// callInExchange has the machine run l, and reports whether that is now part of the exchange.
func (h *home) callInExchange(l envelope, call func() ([]byte, error)) (answer []byte, holds bool) {
	waits, err := h.tentatively(l, func() (err error) {
		answer, err = call()
		return err
	})
	if waits && !h.deposed() {
		h.leaveExchange()
	}
	return answer, !waits && h.exchangeHolds(l, answer, err)
}

// exchangeHolds takes what the machine has returned for l, and reports whether the exchange stands.
//
// If it is undone, each call that shared it is run again in an entry of its own, and only one that fails
// there is lost. Their senders would otherwise all try again at the same moment, and meet the same end.
func (h *home) exchangeHolds(l envelope, answer []byte, err error) bool {
	h.exchange.calls = append(h.exchange.calls, l)
	miss := h.undoIfMissed(err)
	if miss == nil && !h.callFailed(err) && !h.dropIfTooLarge(answer) {
		return true
	}
	calls := h.exchange.calls
	h.exchange = exchange{}
	if miss != nil && len(calls) == 1 {
		h.awaitHistory(l, miss)
	}
	for _, call := range calls {
		if len(calls) > 1 && !h.deposed() {
			h.runArrival(call)
			h.endExchange()
		}
	}
	return false
}

// leaveExchange ends the exchange, unless the next of the arrivals can join it.
func (h *home) leaveExchange() {
	if !h.arrivals.running || h.stream == nil || h.tx.UsedBytes() >= maxSharedBytes {
		h.endExchange()
	}
}

// endExchange appends the open exchange, if there is one. A batch takes an entry even if it has changed
// nothing, as a write does. A payee may be waiting for it, so only settlements that no read awaits are deferrable.
func (h *home) endExchange() {
	x := &h.exchange
	switch {
	case !x.open:
		return
	case len(x.acks) > 0, len(h.tx.changes) > 0 && h.isAwaited():
		h.appendEntry()
		h.deferrable = 0
	case len(h.tx.changes) > 0:
		h.appendEntry()
		h.deferrable++
	default:
		h.tx.begin(0)
	}
	for _, ack := range x.acks {
		h.hold(ack.to, ack.answer)
	}
	clear(x.acks)
	clear(x.calls)
	*x = exchange{calls: x.calls[:0], acks: x.acks[:0]}
}
