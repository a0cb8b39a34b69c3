package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// waitingRead is a read that arrived while the home had no lease. after is the Seq of the last Append sent
// before it. An answer to any later Append proves that this copy was still the home after the read
// arrived. So does a lease that covers the time at, even if it has run out on its way here.
type waitingRead struct {
	envelope
	request *msg.Request
	after   uint64
	at      time.Duration
}

// read answers from the applied state. The state cannot change during the call,
// and now was read after the request arrived, so a lease that covers now covers
// the read however long the process is paused in between.
func (h *home) read(l envelope, r *msg.Request) {
	h.usedAt = h.now
	switch {
	case h.now < h.standbys.lease():
		h.query(l, r)
	case len(h.reads) >= maxWaitingReads:
		h.fail(l.from, r.ID, msg.Overloaded)
	default:
		h.reads = append(h.reads, waitingRead{l, r, h.seq, h.now})
	}
}

func (h *home) query(l envelope, r *msg.Request) {
	from := l.from
	if r.Write {
		h.share(from, r)
		return
	}
	if r.Events {
		h.readEvents(l)
		return
	}
	if r.Await {
		if !h.disk.MayMiss() || h.warm(l, func() { _, _ = h.machine.Query(h.disk, r.Body) }) {
			h.await(l, *r)
		}
		return
	}
	h.witness.unproven = false
	var result []byte
	var err error
	if !h.warm(l, func() { result, err = h.machine.Query(&h.witness, r.Body) }) {
		return
	}
	if miss := historyMissIn(err); miss != nil {
		h.awaitHistory(l, miss)
		return
	}
	if err != nil && !h.mayFire() {
		err = withoutTimers(result, err)
	}
	if len(unfiredIn(err)) > 0 || h.witness.unproven && (err == nil || errors.Is(err, ErrMachine)) {
		h.queryInLog(l, r)
	} else if h.succeeded(from, r, result, err) {
		h.drafts.reply, h.drafts.done = msg.Reply{ID: r.ID, Cell: h.id, Body: result}, r
		h.release(from, &h.drafts.reply)
	}
}

// queryInLog runs a query again as if it were a write, so that its answer waits for the standby to check what it has read.
func (h *home) queryInLog(l envelope, r *msg.Request) {
	from := l.from
	if status := h.admit(); status != msg.Done {
		h.fail(from, r.ID, status)
		return
	}
	result, err := h.callAfterTimers(func(Stamp) ([]byte, error) { return h.machine.Query(&h.tx, r.Body) })
	if h.deposed() {
		h.fail(from, r.ID, msg.Unavailable)
		return
	}
	if miss := historyMissIn(err); miss != nil {
		h.tx.end()
		h.awaitHistory(l, miss)
		return
	}
	err = withoutTimers(result, err)
	if reads := h.tx.end().Reads; err == nil || errors.Is(err, ErrMachine) { // A wrong row may be what it could not use.
		h.appendReads(reads)
	}
	if h.succeeded(from, r, result, err) {
		h.waiters = append(h.waiters, waiter{position: h.log.last(), to: from, answer: &msg.Reply{ID: r.ID, Cell: h.id, Body: slices.Clone(result)}, read: true})
	}
}

// succeeded reports whether a query has a result to send. If not, it has been refused.
func (h *home) succeeded(from msg.Addr, r *msg.Request, result []byte, err error) bool {
	switch {
	case err == nil && len(result) <= cellgate.MaxEntryBytes:
		return true
	case err == nil:
		h.refuseTooLarge(from, r.ID)
		return false
	case errors.Is(err, errQuarantined):
		h.refuseBarred(from, r.ID, err)
		return false
	}
	h.fail(from, r.ID, msg.Unavailable)
	if errors.Is(err, kv.ErrMissing) {
		h.takePrecaution()
	} else if !errors.Is(err, ErrMachine) { // A query spoils nothing.
		h.discard(err)
	}
	return false
}

// confirmed takes a follower's answer to a probe.
func (h *home) confirmed(s *sender, m *msg.Ack) {
	if m.Lease > 0 { // A joint read is confirmed by no one store's answer.
		s.lease = max(s.lease, m.Sent+m.Lease-m.Lease/leaseMargin)
	}
	seen, lease := h.standbys.seen(), h.standbys.lease()
	if h.joint != nil {
		seen = h.joint.senders.seen() // [joint-read]
	}
	for len(h.reads) > 0 && (h.reads[0].after < seen || h.reads[0].at < lease) {
		r := h.reads[0]
		h.reads[0], h.reads = waitingRead{}, h.reads[1:]
		h.query(r.envelope, r.request)
	}
}

// turnAwayReads refuses those that wait for a lease, or for the standby's check.
func (h *home) turnAwayReads() {
	for _, r := range h.reads {
		h.turnAway(r.envelope, msg.Unavailable)
	}
	h.reads = nil
	h.turnAwayAwaited()
	h.waiters = slices.DeleteFunc(h.waiters, func(w waiter) bool {
		if reply, ok := w.answer.(*msg.Reply); ok && w.read {
			h.fail(w.to, reply.ID, msg.Unavailable)
		}
		return w.read
	})
}

// turnAwayStaleReads refuses those that wait in an epoch which has ended. An Ack of that epoch can
// still commit a write, but confirms no read, so they might be answered with the writes of a later one.
func (h *home) turnAwayStaleReads() {
	h.turnAwayReadsIf(msg.Stale, func(r waitingRead) bool { return r.request.Epoch < h.record.Epoch })
}

func (h *home) expireReads() {
	h.turnAwayReadsIf(msg.Unavailable, func(r waitingRead) bool { return h.now >= r.until })
}

func (h *home) turnAwayReadsIf(why msg.Status, refused func(waitingRead) bool) {
	h.reads = slices.DeleteFunc(h.reads, func(r waitingRead) bool {
		if refused(r) {
			h.turnAway(r.envelope, why)
		}
		return refused(r)
	})
}
