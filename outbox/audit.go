package outbox

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
)

// Auditor is shown an outbox's rows by Audit. The bytes that it is given are valid only during the call.
type Auditor interface {
	// Unsettled is called for each message that the cell has sent and not settled, in order.
	Unsettled(id ID, to cellgate.Cell, payload []byte)
	// Handled gives the last message that the cell has handled from another, for each lane.
	Handled(from cellgate.Cell, last ID)
	// Rejected is called for each message that the cell has ever rejected.
	Rejected(from cellgate.Cell, reason []byte)
	// Problem says where the rows contradict each other.
	Problem(format string, args ...any)
}

// Audit reads all of an outbox's rows, and checks that a home would find every message: each
// backlog lists the oldest in its queue, and the rest are above the low-water mark.
func Audit(config *Config, state *record.State, a Auditor) {
	r := rows{config, state}
	queues := map[way][]message{}
	state.ScanTable(r.Tables.Messages, func(key, value []byte) {
		m := r.storedMessage(key, value)
		a.Unsettled(m.id, m.To, m.payload)
		queues[m.way()] = append(queues[m.way()], message{id: m.id, Envelope: m.Envelope})
	})
	r.auditBacklogs(queues, a)
	source := func(key []byte) cellgate.Cell {
		if len(key) < 2 {
			state.Fail(key, record.ErrMalformed)
			return 0
		}
		return cellgate.Cell(key[1])
	}
	state.ScanTable(r.Tables.Cursors, func(key, value []byte) {
		var last ID
		state.Decode(key, value, last.codeRecord)
		a.Handled(source(key), last)
	})
	state.ScanTable(r.Tables.Rejections, func(key, value []byte) { a.Rejected(source(key), value) })
}

func (r rows) auditBacklogs(queues map[way][]message, a Auditor) {
	all := map[way]backlogRow{}
	r.state.ScanTable(r.Tables.backlogs(), func(key, value []byte) {
		w, b := r.storedBacklog(key, value)
		all[w] = b
		if queues[w] == nil {
			queues[w] = []message{} // Its backlog is checked all the same.
		}
	})
	lowWater, debts := r.lowWater(), map[string]int64{}
	for _, w := range slices.SortedFunc(maps.Keys(queues), way.compare) {
		b, queue := all[w].backlog, queues[w]
		listed := queue[:min(b.count, len(queue))]
		if w.lane != 0 && slices.ContainsFunc(queue, func(m message) bool {
			return !r.serves(cmp.Or(all[w].holder, r.holderFor(queue[0].Recipient, cellgate.V3)), m.Recipient)
		}) {
			a.Problem("lane %d to cell %d has messages for several recipients", w.lane, w.to)
		}
		var want backlog
		linked := true
		for _, m := range listed {
			linked = linked && (want.count == 0 || r.id(r.idKey(r.Tables.Links, want.last)) == m.id)
			want.add(m)
			debts[m.Sender] += m.Amount
		}
		if b != want || !linked {
			a.Problem("the backlog for cell %d does not list its oldest messages", w.to)
		}
		if rest := queue[len(listed):]; len(rest) > 0 && rest[0].id.Less(lowWater) {
			a.Problem("message %v is beneath the outbox's low-water mark, %v, and in no backlog", rest[0].id, lowWater)
		}
	}
	r.state.ScanTable(r.Tables.Debts, func(key, value []byte) {
		var debt int64
		r.state.Decode(key, value, func(k *codec.Coder) { codec.Int(k, &debt) })
		debts[string(key[1:])] -= debt
	})
	for _, sender := range slices.Sorted(maps.Keys(debts)) {
		if debts[sender] != 0 {
			a.Problem("the debt of %q does not match the backlogs", sender)
		}
	}
}
