package outbox

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate"
)

// stuckTime is how long a queue may settle nothing before the messages that have waited so long count toward no Load.
const stuckTime = youngTime

// charge is what one message adds to its owner's Load.
type charge struct {
	id    ID
	owner string
	work  int
	// unixMicro is zero if Open has found it.
	unixMicro int64
}

// Load counts an owner's unsettled Charged messages, with their Bulk, and what it has reserved. It leaves out the backlogs that
// Open has found, and what DischargeStuck has taken off. It is not stored, and only speed may depend on it.
func (o *Outbox) Load(owner string) int { return int(o.loads.sums[owner]) }

// Reserve adds to an owner's Load some messages that are yet to be sent, or with a negative number takes them off. Open forgets them.
func (o *Outbox) Reserve(owner string, messages int) {
	o.loads.add(owner, int64(messages), o.undo.on)
}

// Work is like Ahead, but adds the Bulk of the messages, and lane 0 while the recipient's lane waits for that.
func (o *Outbox) Work(to cellgate.Cell, recipient string) int {
	w := way{to, o.LaneOf(to, recipient)}
	work := o.workIn(o.queue(w))
	if w.lane != 0 && !o.mayLeave(w) {
		work += o.workIn(&o.queues[to])
	}
	return work
}

func (o *Outbox) workIn(q *queue) int {
	return q.len() + q.bulk + min(q.found, q.backlog.count)*o.MaxBulk
}

// DischargeStuck takes off each Load the messages that wait for a stuck cell, which cost no time until that returns.
// Those in a queue that moves stay, however slowly it does. It is for a write that is about to be refused for a Load.
func (o *Outbox) DischargeStuck(at cellgate.Stamp) {
	o.firstSentAt = cmp.Or(o.firstSentAt, at.UnixMicro)
	for to := range o.busy.all {
		o.dischargeIfStuck(way{to: to}, at)
	}
	for to := range o.crowded.all {
		for lane := range o.lanesTo(to) {
			o.dischargeIfStuck(way{to, lane}, at)
		}
	}
}

// dischargeIfStuck also follows each spill, so that a stuck queue's charges do not gather in memory.
func (o *Outbox) dischargeIfStuck(w way, at cellgate.Stamp) {
	long := func(since int64) bool {
		return (time.Duration(at.UnixMicro-since) * time.Microsecond).Abs() >= stuckTime
	}
	q := o.queue(w)
	if len(q.charges) == 0 || !long(q.settledAt) || w.lane != 0 && !o.mayLeave(w) && !long(o.queues[w.to].settledAt) {
		return
	}
	o.changeQueue(w)
	for len(q.charges) > 0 && long(cmp.Or(q.charges[0].unixMicro, o.firstSentAt)) {
		o.discharge(q)
	}
}

// charge counts a message that has joined a queue.
func (o *Outbox) charge(q *queue, m *message, unixMicro int64) {
	q.bulk += m.Bulk
	if m.Charged {
		c := charge{m.id, o.ownerOf(m.Sender), 1 + m.Bulk, unixMicro}
		q.charges = append(q.charges, c)
		o.Reserve(c.owner, c.work)
	}
}

// discharge takes off a queue's first charge.
func (o *Outbox) discharge(q *queue) {
	o.Reserve(q.charges[0].owner, -q.charges[0].work)
	q.charges = q.charges[1:]
	if len(q.charges) == 0 {
		q.charges = nil
	}
}

// noteSettled follows a message that has left a queue.
func (o *Outbox) noteSettled(q *queue, m *message, at cellgate.Stamp) {
	q.settledAt = at.UnixMicro
	if q.found > 0 {
		q.found--
	} else {
		q.bulk = max(q.bulk-m.Bulk, 0)
	}
	if len(q.charges) > 0 && q.charges[0].id == m.id {
		o.discharge(q)
	}
}
