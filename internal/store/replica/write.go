package replica

import (
	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A write runs at once, against the state at the end of the log, and becomes an entry. Its answer is held
// until home.maybeCommit has committed that entry and Copy.apply has applied it.

// waiter is an answer that may be sent once the entry at position is applied.
type waiter struct {
	position cell.Position
	to       msg.Addr
	answer   msg.Message
	read     bool
	// write says that the answer is to a caller whose write made the entry.
	write bool
}

// write returns the answer that it holds, or nil if it has refused the write or put it off.
func (h *home) write(l envelope, r *msg.Request) *msg.Reply {
	from := l.from
	if !h.takesWrite(from, r.ID) {
		return nil
	}
	var tx kv.Tx = &h.tx
	var inquiry *inquiryTx
	if r.AsOf != 0 {
		inquiry = &inquiryTx{Tx: tx, keys: map[string]bool{}}
		tx = inquiry
	}
	if admission.FansOut(r) {
		defer h.noteFanOut(r, h.pendingMessages())
	}
	var waits bool
	result, err := h.callAfterTimers(func(at Stamp) (result []byte, err error) {
		waits, err = h.tentatively(l, func() error {
			result, err = h.machine.Execute(tx, at, r.Body)
			return err
		})
		return result, err
	})
	if waits {
		h.tx.begin(0)
		return nil
	}
	if miss := h.undoIfMissed(err); miss != nil {
		h.awaitHistory(l, miss)
		return nil
	}
	if h.deposed() || h.stillAsks(err) || h.callFailed(err) {
		h.fail(from, r.ID, msg.Unavailable)
		return nil
	}
	if h.dropIfTooLarge(result) {
		h.refuseTooLarge(from, r.ID)
		return nil
	}
	// Even a write that changed nothing takes an entry: its result may rest on
	// entries that are not committed, or on a home that has been replaced.
	h.appendEntry()
	h.deferrable = 0
	if r.Trace != nil {
		h.traceLastEntry(*r.Trace)
	}
	if r.MayShare {
		h.recent.add(r.Body, firstResult{h.log.last(), result})
	}
	reply := &msg.Reply{ID: r.ID, Cell: h.id, Body: result, Predates: inquiry != nil && h.log.unchangedSince(r.AsOf, inquiry.keys)}
	h.hold(from, reply)
	h.waiters[len(h.waiters)-1].write = true
	h.writes.took(h.now)
	return reply
}

// admit says whether an entry may be appended, or why not.
func (h *home) admit() msg.Status {
	status := h.admitWithin(maxUnappliedBytes, maxUnappliedEntries)
	if status == msg.Done && !h.lacksDisk() {
		h.roomAt = h.now
	}
	return status
}

func (h *home) admitWithin(bytes, answers int) msg.Status {
	v := h.standbys.view(h.now, h.commit)
	switch {
	case v.Quiet > maxQuiet, h.overdue(), h.open && h.joint != nil && h.joint.quiet(h.now):
		return msg.Unavailable
	case h.unappliedBytes > bytes || len(h.waiters) >= answers,
		h.record.State == cell.Serving && v.LagTime > maxApplyLag+v.Quiet && v.Lag > maxApplyLagEntries:
		return msg.Overloaded
	}
	return msg.Done
}

// begin starts the next entry.
func (h *home) begin() Stamp {
	h.tx.begin(h.log.last() + 1)
	return h.nextStamp()
}

func (h *home) nextStamp() Stamp {
	at := cell.Mark{Epoch: h.record.Epoch, Position: h.log.last() + 1}
	rewound := h.record.Forced != 0 || h.meta.Origin != cell.Mark{} // A backup does not say whether its cell had been forced.
	var rewoundIn cell.Epoch
	if rewound {
		rewoundIn = h.machineMark(cell.Mark{Epoch: max(h.record.Forced, 1)}).Epoch
	}
	unixMicro, settled := h.host.UnixMicro(h.now)
	return Stamp{Mark: h.machineMark(at), UnixMicro: unixMicro, TimeSettled: settled, Age: h.age(), Rewound: rewound, RewoundIn: rewoundIn, Restored: h.meta.Origin.Position, Version: h.host.ClusterVersion()}
}

// appendEntry ends the entry being made, and adds it to the log. If one of its changes has failed, the term ends instead.
func (h *home) appendEntry() {
	h.indexEvents()
	if h.tx.err == nil {
		h.append(h.tx.end())
	} else if !h.deposed() {
		h.discard(h.tx.err)
	}
}

func (h *home) append(e cell.Entry) {
	e.Epoch = h.record.Epoch
	if h.loaded != nil {
		e.Reads, h.loaded = append(h.loaded, e.Reads...), nil
	}
	h.log.hold(e)
	h.unappliedBytes += sizeOf([]cell.Entry{e})
}

// appendReads appends at least one entry that changes nothing. They commit only if the standby agrees on the reads.
func (h *home) appendReads(reads kv.Changes) {
	for more := true; more; more = len(reads) > 0 {
		rest := reads
		for len(rest) > 0 && len(reads)-len(rest) < maxAppendBytes {
			_, _, rest = rest.Cut()
		}
		h.append(cell.Entry{Reads: reads[:len(reads)-len(rest)]})
		reads = rest
	}
	h.deferrable = 0
}

// hold keeps an answer until the last entry is applied.
func (h *home) hold(to msg.Addr, answer msg.Message) {
	h.waiters = h.waitingRoom.append(h.waiters, waiter{position: h.log.last(), to: to, answer: answer})
}

// answer sends the answers that the entries just applied were holding back.
func (h *home) answer(entries []cell.Entry) {
	if h.machine == nil {
		return
	}
	h.tx.pending.dropThrough(h.applied.Position)
	h.own.ahead.pending.dropThrough(h.applied.Position)
	h.unappliedBytes -= sizeOf(entries)
	h.log.pinned = h.applied.Position + 1
	h.awaited.noteApplied(entries)
	for len(h.waiters) > 0 && h.waiters[0].position <= h.applied.Position {
		if h.waiters[0].write {
			h.writes.answered(h.now)
		}
		h.release(h.waiters[0].to, h.waiters[0].answer)
		h.waiters = h.waitingRoom.drop(h.waiters, 1)
	}
}

// release sends an answer, which may be a draft.
func (h *home) release(to msg.Addr, answer msg.Message) {
	h.nameEpoch(answer)
	h.drafts.send(to, answer)
}
