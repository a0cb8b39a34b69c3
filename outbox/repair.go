package outbox

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv/record"
)

// A state that was stored by a release up to 7952cbfe can have two flaws in a backlog. Its row may begin at
// messages that have been settled, and it may list empty messages, which had no rows.

// repairBacklogs has these cells' backlogs begin at their first unsettled messages. Open cannot write, so the next write saves them.
// It gets no message of a sound backlog: whatever Open gets must reach the standby before the cell can serve.
func (o *Outbox) repairBacklogs(doubtful []cellgate.Cell) {
	for _, to := range doubtful {
		q := &o.queues[to]
		before := q.backlog.count
		if before > 1 && o.state.Has(o.idKey(o.Tables.Links, q.backlog.first)) || o.state.Err() != nil {
			continue
		}
		q.backlog = o.unsettledPart(q.backlog)
		o.backlogged += q.backlog.count - before
		o.resize(way{to: to}, q.backlog.count-before)
		o.repaired = append(o.repaired, to)
	}
}

// unsettledPart returns a backlog without the messages that have been settled. Those have lost their links, which
// tells them from empty ones that never had rows. The last has no link. If nothing else shows that it is unsettled
// it is dropped, since it could otherwise be given back twice.
func (r rows) unsettledPart(b backlog) (part backlog) {
	before := map[ID]ID{}
	r.state.Scan(appendID([]byte{r.Tables.Links}, b.first), appendID([]byte{r.Tables.Links}, b.last), func(key, value []byte) {
		var next ID
		if id := parseID(key[1:]); r.state.Decode(key, value, next.codeRecord) && id.Less(next) {
			before[next] = id
		}
	})
	first := b.last
	for before[first] != (ID{}) {
		first = before[first]
	}
	if first == b.last && !r.scanFinds(first) {
		return backlog{}
	} else if first == b.first {
		return b
	}
	part.add(r.listedMessage(first))
	for part.last != b.last && r.state.Err() == nil {
		part.add(r.listedMessage(r.listedAfter(part.last)))
	}
	return part
}

// scanFinds reports whether a message has a row. The standby is sent only a sum of a scan.
func (r rows) scanFinds(id ID) (found bool) {
	table := r.Tables.Messages
	r.state.Scan(appendID([]byte{table}, id), append(appendID([]byte{table}, id), 0), func(_, _ []byte) { found = true })
	return found
}

func (o *Outbox) saveRepairs() {
	for _, to := range o.repaired {
		o.saveBacklog(way{to: to}, &o.queues[to])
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
