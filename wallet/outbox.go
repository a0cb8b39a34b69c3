package wallet

import (
	"math/bits"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// maxQueueMessages bounds the unsettled messages for one cell. No limit is
	// shared between destinations, so stuck cells cannot block the others.
	maxQueueMessages = 25_000
	// recentMessages is how many later messages a message may see in memory. It
	// bounds a home's memory, and what a failover reads.
	recentMessages = 1024
	// maxSpills keeps an entry short. More than one is due only in a state from
	// before there were backlogs, whose whole outbox is above the low-water mark.
	maxSpills = 32
	// lowWaterEvery is the number of messages that leave memory between writes of
	// tableLowWater. Open steps over those that are still above the low-water mark.
	lowWaterEvery = 256
)

// outbox indexes tableOutbox by destination.
//
// Most messages are settled within a second. They are indexed in memory alone,
// and Open finds them again above the low-water mark. One that is overtaken by
// recentMessages others is spilled to its destination's backlog, an index on
// disk, and the low-water mark passes over it. So a stuck cell costs only disk.
type outbox struct {
	queues [cellgate.Cells]queue
	// busy has a bit for each queue that is not empty.
	busy [cellgate.Cells / 64]uint64
	size int
	// sent has the latest messages in order, settled or not.
	sent []sent
	// owed adds up the messages in memory by sender, and holds no zeros.
	owed map[string]int64
	// backlogged adds up the messages in all backlogs.
	backlogged Money
	// sinceLowWater counts the messages that left memory since tableLowWater was written.
	sinceLowWater int
}

// queue is the unsettled messages for one cell, in order of id: those in the
// backlog, and then the recent ones.
type queue struct {
	backlog backlog
	recent  []message
}

type sent struct {
	to cellgate.Cell
	id cellgate.Mark
}

func (q *queue) len() int { return q.backlog.count + len(q.recent) }

// oldest returns the first id in a queue that is not empty.
func (q *queue) oldest() cellgate.Mark {
	if q.backlog.count > 0 {
		return q.backlog.first
	}
	return q.recent[0].id
}

// load reads the messages above the low-water mark, and the ends of each backlog. A scan
// costs as much as the state's unflushed changes, so one covers both tables.
func (o *outbox) load(t *tables, state kv.Reader) {
	o.owed = map[string]int64{}
	var above []message
	t.scan(state, outboxKey(nil, t.lowWater()), tableBacklog.end(), func(key, value []byte) bool {
		if table(key[0]) == tableOutbox {
			above = append(above, t.scannedMessage(key, value))
			return true
		}
		to, b := t.scannedBacklog(key, value)
		o.queues[to].backlog, o.backlogged = b, o.backlogged.Add(b.sum)
		o.resize(to, b.count)
		return true
	})
	for _, m := range above {
		if o.queues[cellgate.CellOf(m.to)].backlog.last.Less(m.id) {
			o.remember(m)
		}
	}
}

func (o *outbox) full(to cellgate.Cell) bool { return o.queues[to].len() >= maxQueueMessages }

// resize notes that a queue's length has changed by n.
func (o *outbox) resize(to cellgate.Cell, n int) {
	o.size += n
	o.busy[to/64] &^= 1 << (to % 64)
	if o.queues[to].len() > 0 {
		o.busy[to/64] |= 1 << (to % 64)
	}
}

// push adds a message, and spills the one that is no longer recent.
func (o *outbox) push(t *tables, m message) {
	t.put(outboxKey(t.key, m.id), m.code)
	o.remember(m)
	for range min(len(o.sent)-recentMessages, maxSpills) {
		old := o.sent[0]
		o.sent = o.sent[1:]
		if recent := o.queues[old.to].recent; len(recent) > 0 && recent[0].id == old.id {
			o.spill(t, old.to)
		}
	}
	o.maybeRaiseLowWater(t, m.id)
}

func (o *outbox) remember(m message) {
	to := cellgate.CellOf(m.to)
	o.queues[to].recent = append(o.queues[to].recent, m)
	o.sent = append(o.sent, sent{to, m.id})
	o.owed[m.from] += m.amount
	o.resize(to, 1)
}

// forget takes a queue's first recent message out of memory.
func (o *outbox) forget(q *queue) message {
	m := q.recent[0]
	q.recent[0] = message{}
	q.recent = q.recent[1:]
	if len(q.recent) == 0 {
		q.recent = nil
	}
	o.owed[m.from] -= m.amount
	if o.owed[m.from] == 0 {
		delete(o.owed, m.from)
	}
	o.sinceLowWater++
	return m
}

func (o *outbox) spill(t *tables, to cellgate.Cell) {
	q := &o.queues[to]
	m := o.forget(q)
	q.backlog.push(t, m)
	q.backlog.save(t, to)
	o.backlogged = o.backlogged.Add(MoneyOf(m.amount))
}

// settle removes the messages that an acknowledgement covers, and hands the rejected ones
// to giveBack. It goes strictly from the oldest: a message that the acknowledgement
// covers out of turn is sent again, and meets the same fate.
func (o *outbox) settle(t *tables, to cellgate.Cell, r ack, giveBack func(message)) {
	q := &o.queues[to]
	before := q.backlog.count
	for _, f := range r {
		if q.len() == 0 || q.oldest() != f.id {
			continue
		}
		var m message
		if q.backlog.count > 0 {
			m = q.backlog.pop(t)
			o.backlogged = o.backlogged.Sub(MoneyOf(m.amount))
		} else {
			m = o.forget(q)
		}
		o.resize(to, -1)
		t.delete(outboxKey(t.key, f.id))
		if f.rejected {
			giveBack(m)
		}
	}
	if q.backlog.count != before {
		q.backlog.save(t, to)
	}
}

// maybeRaiseLowWater records the oldest id in memory, or else now, which is beneath
// all future ids.
func (o *outbox) maybeRaiseLowWater(t *tables, now cellgate.Mark) {
	if o.sinceLowWater < lowWaterEvery {
		return
	}
	lowWater := now
	for _, q := range o.busyQueues {
		if len(q.recent) > 0 && q.recent[0].id.Less(lowWater) {
			lowWater = q.recent[0].id
		}
	}
	t.putMark(tableLowWater.key(t.key), lowWater)
	o.sinceLowWater = 0
}

// owesAtMost reports whether an account's unsettled debits add up to no more than
// limit. It reads the disk only if all backlogs together could pass the limit.
func (o *outbox) owesAtMost(t *tables, id string, limit int64) bool {
	limit -= o.owed[id]
	if limit < 0 {
		return false
	}
	return !MoneyOf(limit).Sub(o.backlogged).negative() || t.backlogDebt(id) <= limit
}

// busyQueues yields the queues that are not empty, in order of destination.
func (o *outbox) busyQueues(yield func(cellgate.Cell, *queue) bool) {
	for i, word := range o.busy {
		for ; word != 0; word &= word - 1 {
			to := cellgate.Cell(i*64 + bits.TrailingZeros64(word))
			if !yield(to, &o.queues[to]) {
				return
			}
		}
	}
}
