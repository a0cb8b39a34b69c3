package appkit

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// The messages that one log entry sends to one cell are a group, named by the entry's mark.
// A cell's unsettled groups are a linked list on disk, so a failover reads only the ends.
//
// A batch always starts at the oldest group, and a group is removed only on the word of the
// receiver's applied state. So however late a batch is, the receiver has handled every group
// before it, and one mark for each sender, the cursor, tells new from old. The acknowledgement is that cursor.

const (
	// maxQueueGroups bounds the groups for one cell. Beyond it, writes that send there are refused.
	maxQueueGroups = 25_000
	// A batch ends with the group that reaches either of these.
	maxBatchGroups, maxBatchBytes = 256, 64 << 10
	// recentGroups is how many of a queue's groups may be read with no regard for maxRead. That
	// budget is for backlogs, and the groups of a short queue are new, and so still in memory.
	recentGroups = 64
)

type queue struct {
	first, last cellgate.Mark
	length      int
}

func (q *queue) code(k *codec.Coder) {
	cellgate.CodeMark(k, &q.first)
	cellgate.CodeMark(k, &q.last)
	codec.Int(k, &q.length)
}

type group struct {
	// next is zero in the last group of a queue.
	mark, next cellgate.Mark
	messages   []call
}

func (b *group) code(k *codec.Coder) {
	cellgate.CodeMark(k, &b.mark)
	cellgate.CodeMark(k, &b.next)
	codec.Slice(k, &b.messages, 2*MaxChangeBytes, func(k *codec.Coder, c *call) { c.code(k) })
}

type batch []group

func (p *batch) code(k *codec.Coder) {
	codec.Slice(k, (*[]group)(p), maxBatchGroups, func(k *codec.Coder, b *group) { b.code(k) })
}

func markCode(m *cellgate.Mark) func(*codec.Coder) {
	return func(k *codec.Coder) { cellgate.CodeMark(k, m) }
}

func (m *machine) loadQueues(state kv.Reader) (bad error) {
	err := state.Scan([]byte{tableQueue}, []byte{tableQueue + 1}, func(key, value []byte) bool {
		if len(key) != 2 || decode(value, m.queues[key[1]].code) != nil {
			bad = malformed(key)
		}
		return bad == nil
	})
	return cmp.Or(err, bad)
}

func (m *machine) saveQueue(tx kv.Tx, to cellgate.Cell) {
	if key, q := []byte{tableQueue, byte(to)}, &m.queues[to]; q.length == 0 {
		tx.Delete(key)
	} else {
		tx.Put(key, encode(nil, q.code))
	}
}

func readGroup(state getter, to cellgate.Cell, mark cellgate.Mark) (b group, err error) {
	key := groupKey(to, mark)
	found, err := read(state, key, b.code)
	if err == nil && !found {
		err = malformed(key)
	}
	return b, err
}

func destination(c call) cellgate.Cell { return cellgate.CellOf(c.id) }

func (m *machine) wouldOverfill(messages []call) bool {
	return slices.ContainsFunc(messages, func(c call) bool { return m.queues[destination(c)].length >= maxQueueGroups })
}

// enqueue stores all of an entry's messages for other cells.
func (m *machine) enqueue(tx kv.Tx, mark cellgate.Mark, messages []call) error {
	slices.SortStableFunc(messages, func(a, b call) int { return cmp.Compare(destination(a), destination(b)) })
	for len(messages) > 0 {
		to, n := destination(messages[0]), 1
		for n < len(messages) && destination(messages[n]) == to {
			n++
		}
		q := &m.queues[to]
		if q.length == 0 {
			q.first = mark
		} else {
			last, err := readGroup(tx, to, q.last)
			if err != nil {
				return err
			}
			last.next = mark
			tx.Put(groupKey(to, q.last), encode(nil, last.code))
		}
		b := group{mark: mark, messages: messages[:n]}
		tx.Put(groupKey(to, mark), encode(nil, b.code))
		q.last, q.length, messages = mark, q.length+1, messages[n:]
		m.saveQueue(tx, to)
	}
	return nil
}

func (m *machine) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for to := range m.queues {
		if q := &m.queues[to]; q.length > 0 && q.first.Position <= applied {
			visit(cellgate.Cell(to))
		}
	}
}

func (m *machine) Pending() (groups int) {
	for to := range m.queues {
		groups += m.queues[to].length
	}
	return groups
}

func (m *machine) OutboxBatch(state kv.Reader, to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int, err error) {
	q := m.queues[to]
	most, backlog := min(q.length, maxBatchGroups), q.length > recentGroups
	if backlog {
		most = min(most, maxRead)
	}
	var p batch
	for mark, size := q.first, 0; len(p) < most && size < maxBatchBytes && mark.Position <= applied; {
		b, err := readGroup(state, to, mark)
		if err != nil {
			return nil, 0, err
		}
		p, mark, size = append(p, b), b.next, size+len(encode(nil, b.code))
	}
	if len(p) == 0 {
		return nil, 0, nil
	}
	if backlog {
		read = len(p)
	}
	return encode(nil, p.code), read, nil
}

// Receive handles groups in order, each whole or not at all, and stops at the first that
// fails. The sender offers the rest again.
func (m *machine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, body []byte) ([]byte, error) {
	var cursor cellgate.Mark
	key := []byte{tableCursor, byte(from)}
	if _, err := read(tx, key, markCode(&cursor)); err != nil {
		return nil, err
	}
	var p batch
	if decode(body, p.code) != nil {
		p = nil
	}
	before, written := cursor, 0
	var onward []call
	for _, b := range p {
		if !cursor.Less(b.mark) {
			continue
		}
		d := m.newDraft(tx, at)
		ok := d.deliver(b)
		if d.unreadable != nil {
			return nil, d.unreadable
		}
		// The onward messages become one group for each cell, which must be no larger than any other.
		written += d.bytes
		if !ok || written > MaxChangeBytes {
			break
		}
		d.store(tx)
		cursor, onward = b.mark, append(onward, d.remote...)
	}
	if cursor != before {
		tx.Put(key, encode(nil, markCode(&cursor)))
	}
	return encode(nil, markCode(&cursor)), m.enqueue(tx, at.Mark, onward)
}

func (d *draft) deliver(b group) bool {
	for _, c := range b.messages {
		if _, err := d.run(c); err != nil {
			d.logFailure(c.op, err)
			return false
		}
	}
	return true
}

func (m *machine) Settle(tx kv.Tx, _ cellgate.Stamp, from cellgate.Cell, ack []byte) error {
	var cursor cellgate.Mark
	if decode(ack, markCode(&cursor)) != nil {
		return nil
	}
	q := &m.queues[from]
	before := q.length
	for q.length > 0 && !cursor.Less(q.first) && before-q.length < maxBatchGroups {
		b, err := readGroup(tx, from, q.first)
		if err != nil {
			return err
		}
		tx.Delete(groupKey(from, q.first))
		q.first, q.length = b.next, q.length-1
	}
	if q.length != before {
		m.saveQueue(tx, from)
	}
	return nil
}
