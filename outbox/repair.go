package outbox

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv/record"
)

// A state that was stored by a release up to 7952cbfe can have two flaws in a backlog. Its row may begin at
// messages that have been settled, and it may list empty messages, which had no rows.

// repairBacklogs has each backlog begin at a message that is stored. Open cannot write, so the next write saves them.
func (o *Outbox) repairBacklogs() {
	for to, q := range o.busyQueues {
		if o.Has(q.backlog.first) || o.state.Err() != nil {
			continue
		}
		before := q.backlog.count
		q.backlog = o.storedPart(to, q.backlog)
		o.backlogged += q.backlog.count - before
		o.resize(to, q.backlog.count-before)
		o.repaired = append(o.repaired, to)
	}
}

// storedPart returns a backlog from its first stored message on.
func (r rows) storedPart(to cellgate.Cell, b backlog) (part backlog) {
	table := r.Tables.Messages
	r.state.Scan(appendID([]byte{table}, b.first), append(appendID([]byte{table}, b.last), 0), func(key, value []byte) {
		if m := r.storedMessage(key, value); part.count == 0 && m.To == to {
			part.add(m)
		}
	})
	for part.count > 0 && part.last != b.last && r.state.Err() == nil {
		part.add(r.listedMessage(r.listedAfter(part.last)))
	}
	return part
}

func (o *Outbox) saveRepairs() {
	for _, to := range o.repaired {
		o.queues[to].backlog.save(o.rows, to)
	}
	o.repaired = nil
}

// rowlessMessage returns a listed message that has no row. That is a failure, unless the application has empty messages.
func (r rows) rowlessMessage(key []byte, id ID) message {
	m, ok := message{id: id}, false
	if r.state.Err() == nil {
		m.Envelope, ok = r.Describe(nil)
	}
	if !ok {
		r.state.Fail(key, record.ErrMissing)
	}
	return m
}
