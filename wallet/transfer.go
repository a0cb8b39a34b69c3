package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// maxBatchMessages keeps a batch under 512 KiB, and its entry short.
const maxBatchMessages = 1000

// batch is messages for one cell, in order of id.
type batch []message

func (p *batch) code(k *codec.Coder) {
	codeVersion(k)
	codec.Slice(k, (*[]message)(p), maxBatchMessages, func(k *codec.Coder, m *message) {
		cellgate.CodeMark(k, &m.id)
		m.code(k)
	})
}

// valid reports whether a correct home of one cell could send p to the other.
func (p *batch) valid(from, to cellgate.Cell) bool {
	var last cellgate.Mark
	for _, m := range *p {
		if cmp.Or(CheckName(m.from), CheckName(m.to), CheckName(m.key), CheckAmount(m.amount)) != nil ||
			cellgate.CellOf(m.from) != from || cellgate.CellOf(m.to) != to || !last.Less(m.id) {
			return false
		}
		last = m.id
	}
	return from != to
}

// fate is what the receiver did with a message.
type fate struct {
	id       cellgate.Mark
	rejected bool
}

// ack gives the fate of each message in a batch.
type ack []fate

func (r *ack) code(k *codec.Coder) {
	codeVersion(k)
	codec.Slice(k, (*[]fate)(r), maxBatchMessages, func(k *codec.Coder, f *fate) {
		cellgate.CodeMark(k, &f.id)
		codec.Bool(k, &f.rejected)
	})
}

// decodes reads bytes from a peer, where a failure is no fault of this copy.
func (m *Machine) decodes(buf []byte, code func(*codec.Coder)) bool {
	k := &m.tables.coder
	*k = codec.Reader(buf)
	code(k)
	return k.Done() == nil
}

// send follows a debit. A message with no id stays in the cell, and ends here.
func (m *Machine) send(msg message, at cellgate.Stamp) {
	if msg.id != (cellgate.Mark{}) {
		m.outbox.push(&m.tables, msg)
	} else if !m.credit(msg, at) {
		m.giveBack(msg, at)
	}
}

// credit pays a message to its recipient, if that exists and can hold it.
func (m *Machine) credit(msg message, at cellgate.Stamp) bool {
	a, exists := m.tables.account(msg.to)
	if !exists || m.afford(msg.to, a, msg.amount) != OK {
		return false
	}
	e := Entry{Kind: KindTransferIn, Amount: msg.amount, Key: msg.key, Counterparty: msg.from}
	m.tables.post(msg.to, a, line{Entry: e}, at.UnixMicro)
	return true
}

// giveBack pays a rejected message to its sender.
func (m *Machine) giveBack(msg message, at cellgate.Stamp) {
	t := &m.tables
	a, exists := t.account(msg.from)
	o, used := t.outcome(msg.from, msg.key)
	if !exists || !used {
		t.fail(t.key, errMissing)
		return
	}
	e := Entry{Kind: KindTransferReturn, Amount: msg.amount, Key: msg.key, Counterparty: msg.to}
	t.post(msg.from, a, line{Entry: e}, at.UnixMicro)
	t.put(returnKey(t.key, msg.from, o.version), func(k *codec.Coder) { codec.Uint(k, new(Code)) })
}

// Pending implements cellgate.Machine.
func (m *Machine) Pending() int { return m.outbox.size }

// Destinations implements cellgate.Machine.
func (m *Machine) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for to, q := range m.outbox.busyQueues {
		if q.oldest().Position <= applied {
			visit(to)
		}
	}
}

// OutboxBatch implements cellgate.Machine.
func (m *Machine) OutboxBatch(state kv.Reader, to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int, err error) {
	t, q := &m.tables, m.outbox.queues[to]
	t.reading(state)
	p := m.batch[:0]
	for q.len() > 0 && len(p) < maxBatchMessages && q.oldest().Position <= applied && t.err == nil {
		if q.backlog.count == 0 {
			p, q.recent = append(p, q.recent[0]), q.recent[1:]
		} else if read < maxRead {
			p, read = append(p, q.backlog.next(t)), read+1
		} else {
			break
		}
	}
	if len(p) > 0 {
		body = m.encode(codec.Writer, p.code)
	}
	clear(p)
	m.batch = p
	return body, read, t.err
}

// Receive implements cellgate.Machine. A batch that no correct home could have
// sent changes nothing, and gets an acknowledgement that covers nothing.
func (m *Machine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, body []byte) ([]byte, error) {
	t := &m.tables
	t.writing(tx)
	var p batch
	if !m.decodes(body, p.code) || !p.valid(from, m.id) {
		p = nil
	}
	if m.cursors[from] == (cellgate.Mark{}) {
		m.cursors[from] = t.mark(cursorKey(t.key, from))
	}
	handled := m.cursors[from]
	r := make(ack, len(p))
	for i, msg := range p {
		r[i].id = msg.id
		if !handled.Less(msg.id) {
			r[i].rejected = t.has(rejectedKey(t.key, from, msg.id)) || m.passedOver(from, msg.id)
			continue
		}
		if last := m.cursors[from]; last.Epoch != msg.id.Epoch {
			t.putMark(earlierKey(t.key, from, msg.id.Epoch), last)
		}
		m.cursors[from] = msg.id
		if !m.credit(msg, at) {
			r[i].rejected = true
			t.put(rejectedKey(t.key, from, msg.id), func(k *codec.Coder) { codec.Int(k, &msg.amount) })
		}
	}
	if m.cursors[from] != handled {
		t.putMark(cursorKey(t.key, from), m.cursors[from])
	}
	return m.encode(codec.Writer, r.code), t.err
}

// passedOver reports whether an id beneath the cursor was never handled, which
// takes a forced promotion. The answer never changes, so it needs no record.
//
// Every log holds a prefix of an epoch's entries, so the messages handled from
// one epoch are a prefix too, and the last of them tells the rest apart.
func (m *Machine) passedOver(from cellgate.Cell, id cellgate.Mark) bool {
	t, last := &m.tables, m.cursors[from]
	for id.Epoch < last.Epoch {
		above := last.Epoch
		// A state that is older than this table has no word on the epoch.
		if !t.get(earlierKey(t.key, from, above), func(k *codec.Coder) { cellgate.CodeMark(k, &last) }) {
			return false
		}
		if last.Epoch >= above {
			t.fail(t.key, errMalformed)
			return false
		}
	}
	return last.Less(id)
}

// Settle implements cellgate.Machine. It ignores an acknowledgement that it cannot read.
func (m *Machine) Settle(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, body []byte) error {
	t := &m.tables
	t.writing(tx)
	var r ack
	if !m.decodes(body, r.code) {
		return nil
	}
	m.outbox.settle(t, from, r, func(msg message) { m.giveBack(msg, at) })
	m.outbox.maybeRaiseLowWater(t, at.Mark)
	return t.err
}
