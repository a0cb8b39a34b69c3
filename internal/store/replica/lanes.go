package replica

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/kv"
)

// A cellgate.LanedOutbox has further queues to a cell, for its crowded recipients. Each has a sender of its own, which
// only pulses drive, so that its batches are large. The receiver runs those after all else, and only while it has room
// to spare. So a recipient that is sent more than its cell can take holds up nobody else.

const (
	// crowdedStint is how long a flush goes on running those batches.
	crowdedStint = 5 * time.Millisecond
	// They wait while a home has crowdedUnappliedBytes, which leaves the rest to callers and to lane 0.
	crowdedUnappliedBytes = maxUnappliedBytes / 2
	// Past maxCrowdedBytes of them, more are dropped, to be sent again.
	maxCrowdedBytes = 16 << 20
)

// way is a lane to a cell.
type way struct {
	to   cell.ID
	lane cellgate.Lane
}

// lanes is a home's part in sending from those above 0.
type lanes struct {
	// outbox is nil unless the machine is one.
	outbox  cellgate.LanedOutbox
	senders map[way]*outboxSender
	// ackTime is apart from lane 0's, since these batches wait for longer.
	ackTime ackTime
}

func (h *home) sender(w way) *outboxSender {
	if w.lane == 0 {
		return &h.outbox[w.to]
	}
	if h.lanes.senders == nil {
		h.lanes.senders = map[way]*outboxSender{}
	}
	if h.lanes.senders[w] == nil {
		h.lanes.senders[w] = new(outboxSender)
	}
	return h.lanes.senders[w]
}

func (h *home) ackTimeOf(w way) *ackTime {
	if w.lane == 0 {
		return &h.ackTime
	}
	return &h.lanes.ackTime
}

// eachWay visits those with an unsettled message that was made at or below a position, with lane 0 of all cells first.
func (h *home) eachWay(applied cell.Position, visit func(way)) {
	h.machine.Destinations(applied, func(to cell.ID) { visit(way{to: to}) })
	if h.lanes.outbox != nil {
		h.lanes.outbox.OtherLanes(applied, func(to cell.ID, lane cellgate.Lane) { visit(way{to, lane}) })
	}
}

// firstBody asks the machine for a batch that begins a run.
func (h *home) firstBody(state kv.Reader, w way, maxRead int) (body []byte, read int, err error) {
	if w.lane == 0 {
		return h.machine.OutboxBatch(state, w.to, h.sendable(), maxRead)
	} else if h.lanes.outbox == nil { // An earlier visit has had the machine opened again.
		return nil, 0, nil
	}
	return h.lanes.outbox.LaneBatch(state, w.to, w.lane, h.sendable(), maxRead)
}

// nextBody asks the machine for one that goes on from a position.
func (h *home) nextBody(w way, after cell.Position) []byte {
	if w.lane == 0 {
		return h.stream.NextBatch(w.to, after, h.sendable())
	} else if h.lanes.outbox == nil {
		return nil
	}
	return h.lanes.outbox.NextLaneBatch(w.to, w.lane, after, h.sendable())
}

func (g *guard) OtherLanes(applied cell.Position, visit func(cell.ID, cellgate.Lane)) {
	var ways []way
	g.listCells(func() {
		g.lanes.OtherLanes(applied, func(to cell.ID, lane cellgate.Lane) { ways = append(ways, way{to, lane}) })
	})
	for _, w := range ways {
		visit(w.to, w.lane)
	}
}

func (g *guard) LaneBatch(state kv.Reader, to cell.ID, lane cellgate.Lane, applied cell.Position, maxRead int) (_ []byte, _ int, err error) {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return nil, 0, nil
	}
	defer g.catch(&err, false)
	batch, read, err := g.lanes.LaneBatch(g.state.reading(state), to, lane, applied, maxRead)
	return bytes.Clone(batch), read, g.plain(err)
}

func (g *guard) NextLaneBatch(to cell.ID, lane cellgate.Lane, after, applied cell.Position) []byte {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return nil
	}
	defer g.catch(nil, false)
	return bytes.Clone(g.lanes.NextLaneBatch(to, lane, after, applied))
}

// crowdedBatches are those of lanes above 0 that have come, oldest first. They wait ahead of the fence, as arrivals do.
type crowdedBatches struct {
	envelopes []envelope
	bytes     int
}

func (b *crowdedBatches) add(l envelope) {
	if b.bytes < maxCrowdedBytes {
		b.envelopes, b.bytes = append(b.envelopes, l), b.bytes+l.size()
	}
}

func (b *crowdedBatches) take() envelope {
	l := b.envelopes[0]
	b.envelopes[0] = envelope{}
	b.envelopes, b.bytes = b.envelopes[1:], b.bytes-l.size()
	return l
}

func (c *Copy) crowdedAreDue() bool {
	return len(c.crowded.envelopes) > 0 && (c.home == nil || c.home.unappliedBytes < crowdedUnappliedBytes)
}

// runCrowded runs as many as fit in a stint, and drops those that their senders have given up.
func (c *Copy) runCrowded() {
	c.arrivals.running = true
	for end, first := c.turnTime()+crowdedStint, true; c.crowdedAreDue() && (first || c.turnTime() < end); first = false {
		if l := c.crowded.take(); c.now < l.until {
			c.fence(l)
		}
	}
	c.arrivals.running = false
	if c.home != nil {
		c.home.endExchange()
	}
}
