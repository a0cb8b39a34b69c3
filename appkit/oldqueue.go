package appkit

import (
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// A state or an archive of ee73f9b or 37f6551 may have messages in the kit's old layout: for each
// destination, a linked list of groups. Nothing is added to such a queue. It is sent before anything in the outbox,
// in the outbox's own batches, and deleted as it is settled.

// A batch from an old queue ends with the group that reaches either of these.
const maxOldBatchGroups, maxOldBatchBytes = 256, 64 << 10

type oldQueue struct {
	first, last cellgate.Mark
	length      int
}

func (q *oldQueue) code(k *codec.Coder) {
	cellgate.CodeMark(k, &q.first)
	cellgate.CodeMark(k, &q.last)
	codec.Int(k, &q.length)
	if k.More(false) {
		codec.Bool(k, new(bool))
	}
}

// oldGroup may be a spacer, which has no messages.
type oldGroup struct {
	group
	next cellgate.Mark
}

func (g *oldGroup) code(k *codec.Coder) {
	cellgate.CodeMark(k, &g.mark)
	cellgate.CodeMark(k, &g.next)
	g.codeMessages(k)
}

func (g *oldGroup) id() outbox.ID { return outbox.ID{Epoch: g.mark.Epoch, Position: g.mark.Position} }

func (m *machine) loadOldQueues() {
	m.oldQueues = map[cellgate.Cell]oldQueue{}
	m.rows.ScanTable(tableOldQueue, func(key, value []byte) {
		var q oldQueue
		if len(key) != 2 {
			m.rows.Fail(key, record.ErrMalformed)
		} else if m.rows.Decode(key, value, q.code) {
			m.oldQueues[cellgate.Cell(key[1])] = q
		}
	})
}

func (m *machine) oldDestinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for _, to := range slices.Sorted(maps.Keys(m.oldQueues)) {
		if m.oldQueues[to].first.Position <= applied {
			visit(to)
		}
	}
}

func (m *machine) oldBatch(to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int) {
	var ids []outbox.ID
	var payloads [][]byte
	q, size := m.oldQueues[to], 0
	for ; read < min(q.length, maxOldBatchGroups, maxRead) && size < maxOldBatchBytes && q.first.Position <= applied; read++ {
		var g oldGroup
		m.rows.Need(oldGroupKey(to, q.first), g.code)
		q.first = g.next
		if len(g.messages) > 0 {
			payload := encode(nil, g.group.code)
			ids, payloads, size = append(ids, g.id()), append(payloads, payload), size+len(payload)
		}
	}
	if read == 0 {
		return nil, 0
	}
	return m.outbox.BatchOf(to, ids, payloads), read
}

// settleOld deletes the first groups of an old queue, as far as an acknowledgement covers them.
func (m *machine) settleOld(to cellgate.Cell, ack []byte) {
	q, ok := m.oldQueues[to]
	if !ok {
		return
	}
	for handled := m.outbox.Acknowledged(to, ack); q.length > 0; q.length-- {
		var g oldGroup
		m.rows.Need(oldGroupKey(to, q.first), g.code)
		if m.rows.Err() != nil || len(g.messages) > 0 && !slices.Contains(handled, g.id()) {
			break
		}
		m.rows.Delete(oldGroupKey(to, q.first))
		q.first = g.next
	}
	switch key := []byte{tableOldQueue, byte(to)}; {
	case q.length == 0:
		m.rows.Delete(key)
		delete(m.oldQueues, to)
	case q != m.oldQueues[to]:
		m.rows.Put(key, q.code)
		m.oldQueues[to] = q
	}
}
