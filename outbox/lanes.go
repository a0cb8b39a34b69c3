package outbox

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
)

// A recipient that is most of a long queue is given a lane, and keeps it until that is empty. Its later messages wait there,
// under a limit of their own, and lane 0 stays short for the cell's other recipients.
//
// A recipient's messages stay in order. Its lane sends nothing until lane 0 has settled all from before the lane began,
// and it returns to lane 0 only once its own is settled.
//
// From cellgate.V3 on, the recipients of one owner are counted together, and share their lane. One that still has a lane to itself keeps to that.

// Votes are counted while lane 0 has crowdedLength messages. A recipient with crowdedVotes gets a lane. The sum is
// what a crowded recipient leaves in lane 0 of each cell, and so what others may wait behind.
const crowdedLength, crowdedVotes = 32, 16

// way names a queue.
type way struct {
	to   cellgate.Cell
	lane cellgate.Lane
}

func (w way) compare(o way) int { return cmp.Or(cmp.Compare(w.to, o.to), cmp.Compare(w.lane, o.lane)) }

// holder is whom a lane above 0 is for: a recipient, or if it is shared, all of an owner's.
type holder struct {
	name   string
	shared bool
}

// holderFor returns that of a new lane for a recipient.
func (c *Config) holderFor(recipient string, v cellgate.Version) holder {
	if c.OwnerOf == nil || v < cellgate.V3 {
		return holder{name: recipient}
	}
	return holder{c.OwnerOf(recipient), true}
}

func (c *Config) serves(h holder, recipient string) bool {
	if h.shared {
		recipient = c.ownerOf(recipient)
	}
	return h.name == recipient
}

// crowd has the lanes above 0 to one cell.
type crowd [cellgate.Lanes - 1]queue

func (c *crowd) inUse() bool {
	for i := range c {
		if c[i].len() > 0 {
			return true
		}
	}
	return false
}

// votes is a Misra-Gries summary of recipients, so one with over a fifth of the messages gains on the rest. Only speed depends on it.
type votes [4]vote

type vote struct{ recipient, count uint32 }

// elect counts a message, and reports whether its recipient now has enough. Those are then spent.
func (all *votes) elect(recipient string) bool {
	hash := uint32(xxhash.Sum64String(recipient))
	i := slices.IndexFunc(all[:], func(v vote) bool { return v.recipient == hash })
	if i < 0 {
		i = slices.IndexFunc(all[:], func(v vote) bool { return v.count == 0 })
	}
	if i < 0 {
		for i := range all {
			all[i].count--
		}
		return false
	}
	all[i] = vote{hash, (all[i].count + 1) % crowdedVotes}
	return all[i].count == 0
}

func (o *Outbox) crowd(to cellgate.Cell) *crowd {
	if o.crowds[to] == nil {
		o.crowds[to] = new(crowd)
	}
	return o.crowds[to]
}

func (o *Outbox) queue(w way) *queue {
	if w.lane == 0 {
		return &o.queues[w.to]
	}
	return &o.crowd(w.to)[w.lane-1]
}

// lanesTo yields the lanes above 0 to a cell that are not empty.
func (o *Outbox) lanesTo(to cellgate.Cell) func(yield func(cellgate.Lane, *queue) bool) {
	return func(yield func(cellgate.Lane, *queue) bool) {
		for i := 0; o.crowded.has(to) && i < cellgate.Lanes-1; i++ {
			if q := &o.crowds[to][i]; q.len() > 0 && !yield(cellgate.Lane(i+1), q) {
				return
			}
		}
	}
}

// LaneOf returns the lane that a recipient has at present, or 0.
func (o *Outbox) LaneOf(to cellgate.Cell, recipient string) (shared cellgate.Lane) {
	for lane, q := range o.lanesTo(to) {
		switch {
		case !o.serves(q.holder, recipient):
		case q.holder.shared:
			shared = lane
		default:
			return lane
		}
	}
	return shared
}

// chooseLane returns the lane of a new message. If none is free, a crowded recipient stays in lane 0.
func (o *Outbox) chooseLane(at cellgate.Stamp, e Envelope) cellgate.Lane {
	if e.Recipient == "" {
		return 0
	} else if lane := o.LaneOf(e.To, e.Recipient); lane != 0 {
		return lane
	}
	if at.Version < cellgate.V2 || o.queues[e.To].len() < crowdedLength || !o.changeQueue(way{to: e.To}).votes.elect(o.holderFor(e.Recipient, at.Version).name) {
		return 0
	}
	return cellgate.Lane(1 + slices.IndexFunc(o.crowd(e.To)[:], func(q queue) bool { return q.len() == 0 }))
}

// mayLeave reports whether a lane is done waiting for lane 0.
func (o *Outbox) mayLeave(w way) bool {
	first := &o.queues[w.to]
	return first.len() == 0 || o.queue(w).after.Less(first.oldest().Mark())
}

// OtherLanes does the work of that method of a cellgate.LanedOutbox.
func (o *Outbox) OtherLanes(applied cellgate.Position, visit func(to cellgate.Cell, lane cellgate.Lane)) {
	for to := range o.crowded.all {
		for lane, q := range o.lanesTo(to) {
			if q.oldest().Position <= applied {
				visit(to, lane)
			}
		}
	}
}

// LaneBatch does the work of that method of a cellgate.LanedOutbox.
func (o *Outbox) LaneBatch(to cellgate.Cell, lane cellgate.Lane, applied cellgate.Position, maxRead int) (body []byte, read int) {
	if w := (way{to, lane}); o.mayLeave(w) {
		return o.encodeBatch(to, *o.queue(w), ID{}, applied, maxRead)
	}
	return nil, 0
}

// NextLaneBatch does the work of that method of a cellgate.LanedOutbox.
func (o *Outbox) NextLaneBatch(to cellgate.Cell, lane cellgate.Lane, after, applied cellgate.Position) []byte {
	if w := (way{to, lane}); o.mayLeave(w) {
		return o.nextBatch(to, *o.queue(w), after, applied)
	}
	return nil
}
