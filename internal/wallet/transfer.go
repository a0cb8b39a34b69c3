package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
	"github.com/ferrowise/cellgate/internal/kv"
	"github.com/ferrowise/cellgate/internal/replica"
)

const (
	// maxParcelMessages keeps a parcel under 512 KiB, and its entry short.
	maxParcelMessages = 1000
	// floorEvery is the number of settled messages between writes of tableFloor.
	// Each leaves a tombstone, and Open steps over those above the floor.
	floorEvery = 256
)

// parcel is messages for one cell, in order of id.
type parcel []message

func (p *parcel) code(k *codec.Coder) {
	codeVersion(k)
	codec.Slice(k, (*[]message)(p), maxParcelMessages, func(k *codec.Coder, m *message) {
		cell.CodeMark(k, &m.id)
		m.code(k)
	})
}

// valid reports whether a correct home of one cell could send p to the other.
func (p *parcel) valid(from, to cell.ID) bool {
	var last cell.Mark
	for _, m := range *p {
		if cmp.Or(CheckName(m.from), CheckName(m.to), CheckName(m.key), CheckAmount(m.amount)) != nil ||
			cell.Of(m.from) != from || cell.Of(m.to) != to || !last.Less(m.id) {
			return false
		}
		last = m.id
	}
	return from != to
}

// fate is what the receiver did with a message.
type fate struct {
	id       cell.Mark
	rejected bool
}

// receipt gives the fate of each message in a parcel.
type receipt []fate

func (r *receipt) code(k *codec.Coder) {
	codeVersion(k)
	codec.Slice(k, (*[]fate)(r), maxParcelMessages, func(k *codec.Coder, f *fate) {
		cell.CodeMark(k, &f.id)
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
func (m *Machine) send(msg message, at replica.Stamp) {
	if msg.id != (cell.Mark{}) {
		m.tables.put(outboxKey(m.tables.key, msg.id), msg.code)
		m.outbox.push(msg)
	} else if !m.credit(msg, at) {
		m.giveBack(msg, at)
	}
}

// credit pays a message to its recipient, if that exists and can hold it.
func (m *Machine) credit(msg message, at replica.Stamp) bool {
	a, exists := m.tables.account(msg.to)
	if !exists || m.afford(msg.to, a, msg.amount) != OK {
		return false
	}
	e := Entry{Kind: KindTransferIn, Amount: msg.amount, Key: msg.key, Counterparty: msg.from}
	m.tables.post(msg.to, a, line{Entry: e}, at.UnixMicro)
	return true
}

// giveBack pays a rejected message to its sender.
func (m *Machine) giveBack(msg message, at replica.Stamp) {
	t := &m.tables
	a, exists := t.account(msg.from)
	o, used := t.outcome(msg.from, msg.key)
	if !exists || !used {
		t.fail(t.key, errMissing)
		return
	}
	e := Entry{Kind: KindTransferReturn, Amount: msg.amount, Key: msg.key, Counterparty: msg.to}
	t.post(msg.from, a, line{Entry: e}, at.UnixMicro)
	o.returned = true
	t.putOutcome(msg.from, msg.key, o)
}

// Mail implements replica.Machine.
func (m *Machine) Mail(applied cell.Position, visit func(to cell.ID)) {
	for to, oldest := range m.outbox.heads {
		if oldest.Position <= applied {
			visit(to)
		}
	}
}

// Parcel implements replica.Machine.
func (m *Machine) Parcel(to cell.ID, applied cell.Position) []byte {
	q := m.outbox.queues[to]
	n := 0
	for n < min(len(q), maxParcelMessages) && q[n].id.Position <= applied {
		n++
	}
	if n == 0 {
		return nil
	}
	p := parcel(q[:n])
	return m.encode(p.code)
}

// Receive implements replica.Machine. A parcel that no correct home could have
// sent changes nothing, and gets a receipt that covers nothing.
func (m *Machine) Receive(tx kv.Tx, at replica.Stamp, from cell.ID, body []byte) ([]byte, error) {
	t := &m.tables
	t.writing(tx)
	var p parcel
	if !m.decodes(body, p.code) || !p.valid(from, m.id) {
		p = nil
	}
	if m.cursors[from] == (cell.Mark{}) {
		m.cursors[from] = t.mark(cursorKey(t.key, from))
	}
	handled := m.cursors[from]
	r := make(receipt, len(p))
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
	return m.encode(r.code), t.err
}

// passedOver reports whether an id beneath the cursor was never handled, which
// takes a forced promotion. The answer never changes, so it needs no record.
//
// Every log holds a prefix of an epoch's entries, so the messages handled from
// one epoch are a prefix too, and the last of them tells the rest apart.
func (m *Machine) passedOver(from cell.ID, id cell.Mark) bool {
	t, last := &m.tables, m.cursors[from]
	for id.Epoch < last.Epoch {
		above := last.Epoch
		// A state that is older than this table has no word on the epoch.
		if !t.get(earlierKey(t.key, from, above), func(k *codec.Coder) { cell.CodeMark(k, &last) }) {
			return false
		}
		if last.Epoch >= above {
			t.fail(t.key, errMalformed)
			return false
		}
	}
	return last.Less(id)
}

// Settle implements replica.Machine. It ignores a receipt that it cannot read.
func (m *Machine) Settle(tx kv.Tx, at replica.Stamp, from cell.ID, body []byte) error {
	t := &m.tables
	t.writing(tx)
	var r receipt
	if !m.decodes(body, r.code) {
		return nil
	}
	for _, f := range r {
		msg, unsettled := m.outbox.take(from, f.id)
		if !unsettled {
			continue
		}
		t.key = outboxKey(t.key, f.id)
		tx.Delete(t.key)
		m.outbox.sinceFloor++
		if f.rejected {
			m.giveBack(msg, at)
		}
	}
	if m.outbox.sinceFloor >= floorEvery {
		m.raiseFloor(at.Mark)
	}
	return t.err
}

// raiseFloor records the oldest unsettled id, or else one beneath all future ids.
func (m *Machine) raiseFloor(floor cell.Mark) {
	for _, oldest := range m.outbox.heads {
		if oldest.Less(floor) {
			floor = oldest
		}
	}
	m.tables.putMark(tableFloor.key(m.tables.key), floor)
	m.outbox.sinceFloor = 0
}
