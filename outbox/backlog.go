package outbox

import (
	"bytes"
	"math"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
)

// backlog is the ends of a linked list of the older messages in one queue. The
// messages stay in Tables.Messages, and the links are in Tables.Links. A list is read by
// key, where a range of keys would need a scan, which a write cannot afford.
type backlog struct {
	first, last   ID
	count, exempt int
}

// backlogRow is a stored backlog.
type backlogRow struct {
	backlog
	// maker is soundMaker, unless the row is of a release that could leave flaws: see repair.go.
	maker uint64
	// holder is the queue's.
	holder holder
}

// soundMaker is too large for any number that an earlier release has stored in its place.
const soundMaker = math.MaxUint64

func (b *backlogRow) code(k *codec.Coder) {
	b.first.CodeMark(k)
	b.last.CodeMark(k)
	codec.Int(k, &b.count)
	codec.Uint(k, &b.maker)
	var unused uint64 // A stored row may have any number here.
	codec.Uint(k, &unused)
	if k.More(true) {
		codec.Uint(k, &b.first.Index)
		codec.Uint(k, &b.last.Index)
		codec.Int(k, &b.exempt)
	}
	if k.More(b.holder.name != "") {
		codec.String(k, &b.holder.name)
	}
	if k.More(b.holder.shared) {
		codec.Bool(k, &b.holder.shared)
	}
}

// add lengthens b in memory alone.
func (b *backlog) add(m message) {
	if b.count == 0 {
		b.first = m.id
	}
	if m.Exempt {
		b.exempt++
	}
	b.last, b.count = m.id, b.count+1
}

func (b *backlog) push(r rows, m message) {
	if b.count > 0 {
		r.state.Put(r.idKey(r.Tables.Links, b.last), m.id.codeRecord)
	}
	b.add(m)
	r.addDebt(m.Sender, m.Amount)
}

// next reads the first message, and shortens b in memory alone.
func (b *backlog) next(r rows) message {
	m := r.listedMessage(b.first)
	if b.count == 1 {
		*b = backlog{}
		return m
	}
	if m.Exempt {
		b.exempt--
	}
	b.first, b.count = r.listedAfter(m.id), b.count-1
	return m
}

// listedMessage reads a message that a backlog lists.
func (r rows) listedMessage(id ID) message {
	key := r.idKey(r.Tables.Messages, id)
	if value := r.state.Value(key); len(value) > 0 {
		return r.storedMessage(key, value)
	}
	return r.rowlessMessage(key, id)
}

// listedAfter returns the id that follows one which is not the last of its backlog.
func (r rows) listedAfter(id ID) ID {
	next := r.id(r.idKey(r.Tables.Links, id))
	if !id.Less(next) {
		r.state.Fail(r.state.Key, record.ErrMissing)
	}
	return next
}

func (b *backlog) pop(r rows) message {
	m := b.next(r)
	if b.count > 0 {
		r.state.Delete(r.idKey(r.Tables.Links, m.id))
	}
	r.addDebt(m.Sender, -m.Amount)
	return m
}

// saveBacklog must follow push and pop in the same entry.
func (r rows) saveBacklog(w way, q *queue) {
	if key := r.backlogKey(w); q.backlog.count == 0 {
		r.state.Delete(key)
	} else {
		r.state.Put(key, (&backlogRow{q.backlog, soundMaker, q.holder}).code)
	}
}

func (r rows) storedBacklog(key, value []byte) (w way, b backlogRow) {
	if len(key) < 2 || !r.state.Decode(key, value, b.code) || b.count <= 0 || !bytes.Equal(key[2:], appendLane(nil, b.last.Lane())) {
		r.state.Fail(key, record.ErrMalformed)
		return way{}, backlogRow{}
	}
	return way{cellgate.Cell(key[1]), b.last.Lane()}, b
}

// debt returns the sum of a sender's messages in backlogs.
func (r rows) debt(sender string) (debt int64) {
	r.state.Get(append(r.key(r.Tables.Debts), sender...), func(k *codec.Coder) { codec.Int(k, &debt) })
	return debt
}

func (r rows) addDebt(sender string, amount int64) {
	if amount == 0 {
		return
	}
	debt := r.debt(sender) + amount
	if key := append(r.key(r.Tables.Debts), sender...); debt == 0 {
		r.state.Delete(key)
	} else {
		r.state.Put(key, func(k *codec.Coder) { codec.Int(k, &debt) })
	}
}
