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
// before it, and one mark for each sender, the cursor, tells new from old. The acknowledgement is that mark.

const (
	// maxQueueGroups bounds the groups for one cell. Beyond it, writes that send there are refused.
	maxQueueGroups = 25_000
	// A batch ends with the group that reaches either of these.
	maxBatchGroups, maxBatchBytes = 256, 64 << 10
	// recentGroups is how many of a queue's groups may be read with no regard for maxRead. That
	// budget is for backlogs, and the groups of a short queue are new, and so still in memory.
	// They must also be no larger than smallBatchBytes.
	recentGroups, smallBatchBytes = 64, 16 << 10
	// Adding a group rewrites the last one, for its link. So one above smallGroupBytes gets an empty group after it.
	smallGroupBytes = 1 << 10
)

type queue struct {
	first, last cellgate.Mark
	length      int
	// own says that it leads to the cell that has it.
	own bool
}

// code makes a cell's own queue longer. A release that would let new messages overtake it then refuses to open the cell.
func (q *queue) code(k *codec.Coder) {
	cellgate.CodeMark(k, &q.first)
	cellgate.CodeMark(k, &q.last)
	codec.Int(k, &q.length)
	if q.own || k.Reading() && len(k.Buffer()) > 0 {
		codec.Bool(k, &q.own)
	}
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

// spacerOf names the empty group after another. No entry is of epoch zero, so a receiver
// takes it for one that it has handled, and it is settled with the group before it.
func spacerOf(mark cellgate.Mark) cellgate.Mark { return cellgate.Mark{Position: mark.Position} }

// cursor is how far a cell has got with another's messages.
type cursor struct {
	// done is the last group that was handled whole.
	done cellgate.Mark
	// Of the group begun, if any, count messages have been handled.
	begun cellgate.Mark
	count int
}

// code makes a cursor within a group longer. A release that knows only whole groups then refuses it, and repeats nothing.
func (c *cursor) code(k *codec.Coder) {
	cellgate.CodeMark(k, &c.done)
	if c.count > 0 || k.Reading() && len(k.Buffer()) > 0 {
		cellgate.CodeMark(k, &c.begun)
		codec.Int(k, &c.count)
	}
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

// deliverOwn runs the messages for the entry's own cell within it, for as long as none waits
// before them and there is room. It returns all the others.
func (e *entry) deliverOwn() (left []call, _ error) {
	first := e.queues[e.id].length == 0
	for i := 0; i < len(e.messages); i++ { // A receiver may add more.
		if first && destination(e.messages[i]) == e.id && e.bytes <= fullBytes {
			n, err := e.deliver(e.messages[i : i+1])
			if err != nil {
				return nil, err
			}
			if n == 1 {
				continue
			}
		}
		first, left = first && destination(e.messages[i]) != e.id, append(left, e.messages[i])
	}
	return left, nil
}

// enqueue stores those of an entry's messages that it cannot deliver itself.
func (e *entry) enqueue() error {
	messages, err := e.deliverOwn()
	if err != nil {
		return err
	}
	slices.SortStableFunc(messages, func(a, b call) int { return cmp.Compare(destination(a), destination(b)) })
	for len(messages) > 0 {
		to, n := destination(messages[0]), 1
		for n < len(messages) && destination(messages[n]) == to {
			n++
		}
		if err := e.push(to, group{mark: e.at.Mark, messages: messages[:n]}); err != nil {
			return err
		}
		messages = messages[n:]
	}
	return nil
}

// push adds a group to a cell's queue.
func (e *entry) push(to cellgate.Cell, b group) error {
	q := &e.queues[to]
	if q.length == 0 {
		q.first, q.own = b.mark, to == e.id
	} else {
		last, err := readGroup(e, to, q.last)
		if err != nil {
			return err
		}
		last.next = b.mark
		e.Put(groupKey(to, q.last), encode(nil, last.code))
	}
	q.last, q.length = b.mark, q.length+1
	value := encode(nil, b.code)
	if len(value) > smallGroupBytes {
		spacer := group{mark: spacerOf(b.mark)}
		e.Put(groupKey(to, spacer.mark), encode(nil, spacer.code))
		q.last, q.length, b.next = spacer.mark, q.length+1, spacer.mark
		value = encode(nil, b.code)
	}
	e.Put(groupKey(to, b.mark), value)
	e.bulky[to] = e.bulky[to] || len(value) > smallBatchBytes
	e.saveQueue(e, to)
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
	most, backlog := min(q.length, maxBatchGroups), q.length > recentGroups || m.bulky[to]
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
	body = encode(nil, p.code)
	// A batch that maxRead has cut short says nothing of the rest.
	m.bulky[to] = len(body) > smallBatchBytes || m.bulky[to] && len(p) < q.length && len(p) == maxRead
	if backlog || m.bulky[to] {
		read = len(p)
	}
	return body, read, nil
}

// Receive handles messages in order, each whole or not at all. It stops at the first that
// fails, or when the entry is full. The sender offers the rest again.
func (m *machine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, body []byte) ([]byte, error) {
	var c cursor
	key := []byte{tableCursor, byte(from)}
	if _, err := read(tx, key, c.code); err != nil {
		return nil, err
	}
	var p batch
	if decode(body, p.code) != nil {
		p = nil
	}
	before, e := c, m.newEntry(tx, at)
	for _, b := range p {
		if !c.done.Less(b.mark) || b.mark.Less(c.begun) {
			continue
		}
		if e.bytes > fullBytes {
			break
		}
		if b.mark != c.begun {
			c.begun, c.count = b.mark, 0
		}
		n, err := e.deliver(b.messages[min(c.count, len(b.messages)):])
		if err != nil {
			return nil, err
		}
		c.count += n
		if c.count < len(b.messages) {
			break
		}
		c = cursor{done: b.mark}
	}
	if c.done != before.done || c.count > 0 && c != before {
		tx.Put(key, encode(nil, c.code))
	}
	return encode(nil, markCode(&c.done)), e.enqueue()
}

// deliver returns how many of the messages it has handled.
func (e *entry) deliver(messages []call) (n int, _ error) {
	for ; n < len(messages) && e.bytes <= overfullBytes; n++ {
		d := e.newDraft(e, e.at)
		_, err := d.run(messages[n])
		if err != nil && d.unreadable == nil {
			e.logFailure(messages[n].op, err)
		}
		if err != nil || d.unreadable != nil || !e.keep(d) {
			return n, d.unreadable
		}
	}
	return n, nil
}

func (m *machine) Settle(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, ack []byte) error {
	var done cellgate.Mark
	if decode(ack, markCode(&done)) != nil {
		return nil
	}
	q := &m.queues[from]
	before, e := q.length, m.newEntry(tx, at)
	// A spacer goes with its group, whatever the limits.
	for q.length > 0 && !done.Less(q.first) && (q.first.Epoch == 0 || before-q.length < maxBatchGroups && e.bytes <= overfullBytes) {
		b, err := readGroup(e, from, q.first)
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
