package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// outboxSender carries one cell's outbox to one other cell, a batch at a time.
type outboxSender struct {
	// seq names the batch under way, or is zero. It was sent in the
	// destination's epoch, and is sent again at retryAt or in a later epoch.
	seq     uint64
	epoch   cell.Epoch
	retryAt time.Duration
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
	// stuckUntil, unless zero, says that the last batch changed nothing at either cell, and when to send the next.
	stuckUntil time.Duration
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
}

// endDrains forgets the batches that count no longer.
func (h *home) endDrains() {
	b := &h.backlog
	b.out = slices.DeleteFunc(b.out, func(d drain) bool {
		over := d.settled == 0 && h.now >= d.overdue || d.settled != 0 && d.settled <= h.applied.Position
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
		h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) {
			if c := &h.outbox[to]; c.waiting {
				o.Stalled = max(o.Stalled, now-c.waitingSince)
			}
		})
	}
	return o
}

// sendOutbox sends each cell the applied messages that it has not confirmed.
func (h *home) sendOutbox() (err error) {
	if !h.open || h.disputed() {
		return nil
	}
	h.endDrains()
	left, first := h.backlog.share, h.backlog.next
	if h.backlog.outBytes < maxDrainBytes {
		h.backlog.next = 0
	} else {
		left, h.backlog.until = 0, h.now+batchTimeout
	}
	h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) {
		c, route := &h.outbox[to], h.host.Route(to)
		if !c.waiting {
			c.waiting, c.waitingSince = true, h.now
		}
		h.maybeAskRoute(c, to)
		reachable := route.State.Active()
		if route.State == cell.CatchingUp && h.now-c.waitingSince >= jointAfter {
			route.Home, reachable = route.NextHome, true // It may be serving jointly.
		}
		retry := c.seq != 0 && route.Epoch == c.epoch
		stuck := c.stuckUntil != 0 && route.Epoch == c.epoch
		if err != nil || !reachable || retry && h.now < c.retryAt || stuck && h.now < c.stuckUntil {
			return
		}
		maxRead := left
		if int(to) < first {
			maxRead = 0
		} else if retry || stuck {
			maxRead = min(left, 1) // A cell that takes nothing must not use up the others' share.
		}
		var body []byte
		var read int
		h.tx.begin(h.log.last() + 1)
		h.tx.state, h.witness.unproven = &h.witness, false
		body, read, err = h.machine.OutboxBatch(&h.tx, to, h.machineMark(h.applied).Position, maxRead)
		h.tx.state = h.disk
		if body != nil && err == nil {
			h.sendBatch(h.nextBatch(to, route, body, retry))
		}
		h.tx.end()
		if read == 0 {
			return
		}
		b := &h.backlog
		b.out = append(b.out, drain{seq: c.seq, bytes: len(body), overdue: h.now + batchTimeout})
		left, b.outBytes, b.until = left-read, b.outBytes+len(body), h.now+batchTimeout
		if left <= 0 || b.outBytes >= maxDrainBytes {
			left, b.next = 0, int(to)+1
		}
	})
	return err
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

// nextBatch makes a body the batch under way to a cell.
func (h *home) nextBatch(to cell.ID, route cell.Route, body []byte, retry bool) (msg.Addr, *msg.OutboxBatch) {
	c := &h.outbox[to]
	if retry {
		c.tries++
	} else {
		c.tries = 0
	}
	h.seq++
	c.seq, c.epoch, c.via = h.seq, route.Epoch, h.detour(c, route.Home)
	c.retryAt = h.now + 2*MaxOutboxDelay + batchTimeout*time.Duration(min(c.tries+1, maxBatchTries))
	return msg.Addr{Node: route.Home, Via: c.via}, &msg.OutboxBatch{Cell: to, Epoch: route.Epoch, From: h.id, Seq: c.seq, Body: body, Cut: h.cutToSend()}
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

// detour picks the store, if any, that is to pass a batch on. The link to the
// destination may be cut while both cells serve, so retries take turns through
// this cell's other stores, which are at other sites.
func (h *home) detour(c *outboxSender, destination cell.NodeID) cell.NodeID {
	via := [...]cell.NodeID{0, h.record.Standby.Store, h.record.Spare}[c.tries%3]
	if c.tries == 0 && h.now < c.viaUntil {
		via = c.via
	}
	if via == destination || destination == h.self.Store {
		return 0
	}
	return via
}

// receive runs another cell's batch as a write. If there is no room for it, the
// sender tries again.
func (h *home) receive(from msg.Addr, p *msg.OutboxBatch) {
	if h.admit() != msg.Done {
		return
	}
	h.markCut(p.Cut)
	ack, err := h.machine.Receive(&h.tx, h.begin(), p.From, p.Body)
	if err := cmp.Or(h.tx.err, err); err != nil {
		h.discard(err)
		return
	}
	if h.dropIfTooLarge(ack) {
		return
	}
	idle := len(h.tx.changes) == 0
	h.appendEntry()
	h.deferrable++
	h.hold(from, &msg.OutboxAck{Cell: p.From, From: h.id, Seq: p.Seq, Body: ack, Cut: h.cutToSend(), Idle: idle})
}

// settle records what became of a batch. If there is no room for that, the batch is sent again.
func (h *home) settle(r *msg.OutboxAck) {
	if h.unappliedBytes > maxSettlingBytes {
		return
	}
	h.markCut(r.Cut)
	if err := h.machine.Settle(&h.tx, h.begin(), r.From, r.Body); err != nil {
		h.discard(err)
		return
	}
	if h.dropIfTooLarge(nil) {
		return
	}
	c := &h.outbox[r.From]
	if len(h.tx.changes) > 0 {
		h.appendEntry()
		h.deferrable++
		c.waiting, c.stuckUntil = false, 0
	}
	h.tx.begin(0)
	if i := slices.IndexFunc(h.backlog.out, func(d drain) bool { return d.seq == r.Seq }); i >= 0 {
		h.backlog.out[i].settled = h.log.last()
	}
	if c.seq == r.Seq {
		if c.tries > 0 {
			c.viaUntil = h.now + detourTime
		}
		c.seq, c.askAt, c.stuckUntil = 0, 0, 0
		if r.Idle && c.waiting {
			c.stuckUntil = h.now + min((h.now-c.waitingSince)/2, maxStuckPause)
			c.askAt = c.stuckUntil + routePatience
		}
	}
}
