package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// outboxSender carries one lane of a cell's outbox to one other cell. It sends a run of batches: the first
// starts at the oldest unsettled message, and each of the others goes on from the one before.
type outboxSender struct {
	// first and seq name the ends of the run under way, and seq is zero if there is none. It was sent
	// in the destination's epoch, and begins again in a later epoch, or once it is overdue.
	first, seq uint64
	epoch      cell.Epoch
	// progressAt is when the run began, or last settled a message.
	progressAt time.Duration
	// The last batch left at sentAt, with messages that were made up to the position through.
	sentAt  time.Duration
	through cell.Position
	// broken says that a batch of the run has settled nothing, so that more would be in vain.
	broken bool
	// fresh says that the destination is in home.fresh.
	fresh bool
	// tries counts the batches in a row that got no acknowledgement.
	tries int
	// via is the store that passed the last batch on. It is used until
	// viaUntil if that batch got through.
	via      cell.NodeID
	viaUntil time.Duration
	// askAt is when to ask for a newer route to the destination, or zero while acknowledgements are coming.
	askAt time.Duration
	// waiting says that messages have waited since waitingSince, and that none
	// was settled meanwhile.
	waiting      bool
	waitingSince time.Duration
	// stuckUntil, unless zero, says that the last batch could not be made, or changed nothing at either cell, and when to send the next.
	stuckUntil time.Duration
}

// ackTime is how long a home's batches have lately taken to be acknowledged. Between full stores that can pass
// any fixed time-out, and to send them all again would then keep those stores full.
type ackTime time.Duration

func (t *ackTime) note(took time.Duration) {
	const samples = 4
	*t += (ackTime(took) - *t) / samples
}

// overdueAfter is the least time after which a batch may be taken for lost.
func (t *ackTime) overdueAfter() time.Duration {
	const margin = 4
	return min(margin*time.Duration(*t), maxStuckPause)
}

// maxBacklogReads is how many messages a group's homes read from disk in a pulse.
// When stuck cells reopen, every backlog is due at once, and reading them all in
// one turn would stall the store.
const maxBacklogReads = 4000

// maxDrainBytes is how much of its backlogs a home has on the way, from reading a batch until its settlement
// is applied. So they drain no faster than the pair commits, and leave room for writes.
const maxDrainBytes = 1 << 20

// drain is a batch from a backlog. It counts until it is overdue, or else until the entry at settled is applied.
type drain struct {
	seq     uint64
	bytes   int
	overdue time.Duration
	settled cell.Position
}

// backlogPace is a home's part in maxBacklogReads, and what it has of maxDrainBytes.
type backlogPace struct {
	// share is for each pulse. The home counts as reading until the time until.
	share int
	until time.Duration
	// next is the destination at which the last pulse ran out, so that they take turns.
	next int
	// outBytes is the sum of out.
	out      []drain
	outBytes int
	cold     coldWork
}

// endDrains forgets the batches that count no longer.
func (h *home) endDrains() {
	b := &h.backlog
	b.out = slices.DeleteFunc(b.out, func(d drain) bool {
		over := d.settled == 0 && h.now >= d.overdue || d.settled != 0 && min(d.settled, h.log.last()) <= h.applied.Position
		if over {
			b.outBytes -= d.bytes
		}
		return over
	})
}

// shareBacklogReads divides maxBacklogReads among the homes that are reading.
// One that starts gets a single message first, since many may start together.
func (g *Group) shareBacklogReads(now time.Duration) {
	reading := 0
	for _, c := range g.awake {
		if c.home != nil && now < c.home.backlog.until {
			reading++
		}
	}
	for _, c := range g.awake {
		if c.home != nil && now < c.home.backlog.until {
			c.home.backlog.share = maxBacklogReads / reading
		} else if c.home != nil {
			c.home.backlog.share = 1
		}
	}
}

// Outboxes sums up the outboxes of some homes.
type Outboxes struct {
	// Pending counts the unsettled messages.
	Pending int
	// Stalled is the longest that a home has waited for a cell to settle any.
	Stalled time.Duration
}

// Outboxes describes the group's open homes.
func (g *Group) Outboxes(now time.Duration) (o Outboxes) {
	for _, c := range g.all {
		h := c.home
		if h == nil || !h.open {
			continue
		}
		o.Pending += h.machine.Pending()
		h.eachWay(h.machineMark(h.applied).Position, func(w way) {
			if c := h.sender(w); c.waiting {
				o.Stalled = max(o.Stalled, now-c.waitingSince)
			}
		})
	}
	return o
}

// sendOutbox sends each cell the applied messages that it has not confirmed.
func (h *home) sendOutbox() {
	if !h.open || h.disputed() || h.putsOffSweep() {
		return
	}
	h.endDrains()
	h.forgetClosed()
	left, first := h.backlog.share, h.backlog.next
	if h.backlog.outBytes < maxDrainBytes {
		h.backlog.next = 0
	} else {
		left, h.backlog.until = 0, h.now+batchTimeout
	}
	var overdue cell.Set
	h.eachWay(h.sendable(), func(w way) {
		maxRead, to, c := left, w.to, h.sender(w)
		if int(to) < first {
			maxRead = 0
		}
		bytes, read := h.offer(w, maxRead)
		if bytes == 0 && w.lane != 0 && c.seq != 0 && !h.deposed() {
			h.extendRun(w)
		}
		if c.overdue(h.now) && c.epoch == h.host.Route(to).Epoch {
			overdue.Put(to, true)
		}
		if read == 0 {
			return
		}
		b := &h.backlog
		b.out = append(b.out, drain{seq: c.seq, bytes: bytes, overdue: h.now + batchTimeout})
		left, b.outBytes, b.until = left-read, b.outBytes+bytes, h.now+batchTimeout
		if left <= 0 || b.outBytes >= maxDrainBytes {
			left, b.next = 0, int(to)+1
		}
	})
	if !h.deposed() {
		h.noteStalls(overdue)
	}
}

// offer begins a run to a cell, if one is due. It returns the batch's size, and how many messages it has read from disk.
func (h *home) offer(w way, maxRead int) (bytes, read int) {
	if h.deposed() {
		return 0, 0
	}
	c, route := h.sender(w), h.host.Route(w.to)
	if !c.waiting {
		c.waiting, c.waitingSince = true, h.now
	}
	h.maybeAskRoute(c, w.to)
	reachable := route.State.Active()
	if route.State == cell.CatchingUp && h.now-c.waitingSince >= jointAfter {
		route.Home, reachable = route.NextHome, true // It may be serving jointly.
	}
	if !reachable || h.now-c.waitingSince >= admission.SilentTime {
		h.writes.meetClosed(w.to)
	}
	retry := c.seq != 0 && route.Epoch == c.epoch
	stuck := c.stuckUntil != 0 && route.Epoch == c.epoch
	overdueAt := c.progressAt + max(c.patience(), h.ackTimeOf(w).overdueAfter())
	if !reachable || retry && h.now < max(overdueAt, h.ripening.resendFrom) || stuck && h.now < c.stuckUntil {
		return 0, 0
	}
	if retry || stuck {
		maxRead = min(maxRead, 1) // A cell that takes nothing must not use up the others' share.
	}
	maxRead = h.preloadBacklog(w, maxRead)
	h.tx.begin(h.log.last() + 1)
	h.tx.state, h.witness.unproven = &h.witness, false
	body, read, err := h.firstBody(&h.tx, w, maxRead)
	h.tx.state = h.disk
	if miss := historyMissIn(err); miss != nil {
		h.tx.end()
		h.fetchFor(&h.fetching, miss, 1)
		return 0, 0
	}
	if h.callFailed(err) {
		c.seq, c.epoch = 0, route.Epoch
		c.pause(h.now)
		return 0, 0
	}
	if body != nil {
		h.beginRun(c, route, retry)
		h.sendBatch(h.nextBatch(w, route.Home, body))
	}
	h.tx.end()
	return len(body), read
}

// sendBatch sends the batch that has just been read from tx. It waits until the standby has agreed on what the machine loaded, and on
// the batch's reads if one is unproven. If it has read the changes of entries under way, it waits for their check too: they may have copied a wrong row.
func (h *home) sendBatch(to msg.Addr, batch *msg.OutboxBatch) {
	switch {
	case !h.witness.unproven && !h.tx.readPending && h.applied.Position >= h.loadChecked:
		h.host.Send(to, batch)
		return
	case h.unappliedBytes > maxSettlingBytes:
		return // It is sent again, like one that was lost.
	case h.witness.unproven:
		h.appendReads(h.tx.reads)
	case h.log.last() < h.loadChecked:
		h.appendReads(nil)
	}
	h.hold(to, batch)
}

func (h *home) beginRun(c *outboxSender, route cell.Route, retry bool) {
	if retry {
		c.tries++
	} else {
		c.tries = 0
	}
	c.first, c.broken, c.epoch, c.via = h.seq+1, false, route.Epoch, h.detour(c, route)
	c.progressAt = h.now
}

// pause puts off the next batch, the longer for the time that the messages have been stuck.
func (c *outboxSender) pause(now time.Duration) {
	c.stuckUntil = now + min((now-c.waitingSince)/2, maxStuckPause)
	c.askAt = c.stuckUntil + routePatience
}

// patience is how long a run may go without an acknowledgement.
func (c *outboxSender) patience() time.Duration {
	return batchTimeout * time.Duration(1+min(c.tries+1, maxBatchTries))
}

// nextBatch makes a body the last batch of the run to a cell.
func (h *home) nextBatch(w way, store cell.NodeID, body []byte) (msg.Addr, *msg.OutboxBatch) {
	c := h.sender(w)
	traces := h.tracesOfBatch(w, c)
	h.seq++
	c.seq, c.sentAt, c.through = h.seq, h.now, h.sendable()
	return msg.Addr{Node: store, Via: c.via}, &msg.OutboxBatch{Cell: w.to, Epoch: c.epoch, From: h.id, Seq: c.seq, Body: body, Cut: h.cutToSend(), Lane: uint8(w.lane), Traces: traces}
}

// maybeAskRoute asks the standby for the record of a cell for which messages are held up.
// This store may hear no member, and nothing else would tell it of that cell.
func (h *home) maybeAskRoute(c *outboxSender, to cell.ID) {
	if h.now < c.askAt {
		return
	}
	if c.askAt != 0 {
		h.host.Send(msg.To(h.record.Standby.Store), &msg.Notice{Record: cell.Record{Cell: to}})
	}
	c.askAt = h.now + routePatience
}

// detour picks the store, if any, that is to pass a run on. A relay may be down, or the link to the destination cut,
// while both cells serve. So retries take turns: through this cell's other stores, which are at other sites,
// through the destination's standby, which must reach it, and directly.
func (h *home) detour(c *outboxSender, route cell.Route) cell.NodeID {
	via, destination := c.via, route.Home
	if c.tries > 0 {
		via = [...]cell.NodeID{0, h.record.Standby.Store, h.record.Spare, route.Standby}[c.tries%4]
	} else if h.now >= c.viaUntil {
		via = h.host.Relay(destination)
	}
	if via == destination || destination == h.self.Store {
		return 0
	}
	return via
}

// noteAck takes an acknowledgement that the machine has run. If it has settled anything, that is in the entry being made.
func (h *home) noteAck(r *msg.OutboxAck, settled bool) {
	w := way{r.From, cellgate.Lane(r.Lane)}
	c, last := h.sender(w), h.log.last()
	if settled {
		c.waiting, c.stuckUntil, last = false, 0, last+1
	}
	if i := slices.IndexFunc(h.backlog.out, func(d drain) bool { return d.seq == r.Seq }); i >= 0 {
		h.backlog.out[i].settled = last
	}
	switch {
	case r.Seq == c.seq:
		if c.tries > 0 {
			c.viaUntil = h.now + detourTime
		}
		h.ackTimeOf(w).note(h.now - c.sentAt)
		c.seq, c.askAt, c.stuckUntil = 0, 0, 0
		// Any but a run's first may be idle only because another was lost.
		if r.Idle && c.waiting && r.Seq == c.first {
			c.pause(h.now)
		}
	case r.Seq < c.first || r.Seq > c.seq:
	case settled:
		c.progressAt, c.askAt = h.now, 0
	default:
		c.broken = true
	}
}
