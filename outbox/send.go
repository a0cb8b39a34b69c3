package outbox

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// A batch ends with the message that reaches either of these. That keeps short the entries that receive and settle it.
const (
	MaxBatchMessages = 1000
	maxBatchBytes    = 256 << 10
)

// maxCallBytes is what a call of Receive or Settle may read and change before it leaves the other messages for the next batch.
// A batch's own size cannot bound that, since a small message may cause much.
const maxCallBytes = 1 << 20

func (c *Config) settleBytes() int { return cmp.Or(c.SettleBytes, maxCallBytes) }

func (r rows) usedBytes() int { return kv.UsedBytes(r.state.Tx()) }

// wireVersion begins each batch and acknowledgement.
const wireVersion = 3

// route is the cells from and to which some messages go.
type route struct{ from, to cellgate.Cell }

// code writes the route, or fails unless it reads this very one.
func (r route) code(k *codec.Coder) {
	got := r
	got.codeAny(k)
	if got != r {
		k.Fail()
	}
}

func (r *route) codeAny(k *codec.Coder) {
	version := uint8(wireVersion)
	codec.Uint(k, &version)
	codec.Uint(k, &r.from)
	codec.Uint(k, &r.to)
	if version != wireVersion {
		k.Fail()
	}
}

func (m *message) code(k *codec.Coder) {
	m.id.Code(k)
	codec.Bytes(k, &m.payload)
}

// batch is messages in one lane to one cell, in order of id. They travel without their envelopes.
type batch struct {
	route route
	// follows is the last unsettled message that the batch leaves out, or zero if it starts at the oldest.
	follows  ID
	messages []message
}

func (b *batch) code(k *codec.Coder) {
	b.route.code(k)
	b.follows.Code(k)
	last := b.follows
	codec.Slice(k, &b.messages, MaxBatchMessages, func(k *codec.Coder, m *message) {
		m.code(k)
		if !last.Less(m.id) || last != (ID{}) && last.Lane() != m.id.Lane() {
			k.Fail()
		}
		last = m.id
	})
}

// ack gives the verdict on each message that a receiver has handled of a batch.
type ack struct {
	route    route
	verdicts []verdict
}

type verdict struct {
	id       ID
	rejected bool
	reason   []byte
}

func (a *ack) code(k *codec.Coder) {
	a.route.code(k)
	codec.Slice(k, &a.verdicts, MaxBatchMessages, func(k *codec.Coder, v *verdict) {
		v.id.Code(k)
		codec.Bool(k, &v.rejected)
		if v.rejected {
			codec.Bytes(k, &v.reason)
		}
	})
}

// reread reports whether it could read a batch or an acknowledgement, into the list that that has.
func (o *Outbox) reread(body []byte, code func(*codec.Coder)) bool {
	o.coder = codec.Rereader(body)
	code(&o.coder)
	err := o.coder.Done()
	o.coder = codec.Coder{}
	return err == nil
}

// emptied returns a list for reuse, which keeps nothing else in memory.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

// Destinations does the work of that method of a cellgate.Machine.
func (o *Outbox) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for to := range o.busy.all {
		if o.queues[to].oldest().Position <= applied {
			visit(to)
		}
	}
}

// NewDestinations does the work of that method of a cellgate.StreamingOutbox.
func (o *Outbox) NewDestinations(after, applied cellgate.Position, visit func(to cellgate.Cell)) {
	first := len(o.sent)
	for first > 0 && o.sent[first-1].id.Position > after { // They are the last few, where a search by halves would fetch ten lines.
		first--
	}
	for _, s := range o.sent[first:] {
		if s.id.Position > applied {
			return
		}
		if s.lane == 0 {
			visit(s.to)
		}
	}
}

// Batch does the work of a cellgate.Machine's OutboxBatch.
func (o *Outbox) Batch(to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int) {
	return o.encodeBatch(to, o.queues[to], ID{}, applied, maxRead)
}

// NextBatch does the work of that method of a cellgate.StreamingOutbox. It has nothing for a cell with a backlog, or with a full batch unsettled.
func (o *Outbox) NextBatch(to cellgate.Cell, after, applied cellgate.Position) []byte {
	return o.nextBatch(to, o.queues[to], after, applied)
}

func (o *Outbox) nextBatch(to cellgate.Cell, q queue, after, applied cellgate.Position) []byte {
	first := sort.Search(len(q.recent), func(i int) bool { return q.recent[i].id.Position > after })
	if q.backlog.count > 0 || first >= MaxBatchMessages {
		return nil
	}
	var follows ID
	if first > 0 {
		follows, q.recent = q.recent[first-1].id, q.recent[first:]
	}
	body, _ := o.encodeBatch(to, q, follows, applied, 0)
	return body
}

// encodeBatch makes a batch of the first messages in q, and counts those that it has read from a backlog.
func (o *Outbox) encodeBatch(to cellgate.Cell, q queue, follows ID, applied cellgate.Position, maxRead int) (body []byte, read int) {
	b, size := batch{route{o.cell, to}, follows, o.batch[:0]}, 0
	for q.len() > 0 && len(b.messages) < MaxBatchMessages && size < maxBatchBytes && q.oldest().Position <= applied && o.state.Err() == nil {
		var m message
		if q.backlog.count == 0 {
			m, q.recent = q.recent[0], q.recent[1:]
		} else if read < maxRead {
			m, read = q.backlog.next(o.rows), read+1
		} else {
			break
		}
		b.messages, size = append(b.messages, m), size+len(m.payload)
	}
	if len(b.messages) > 0 {
		body = bytes.Clone(o.state.Encode(b.code))
	}
	o.batch = emptied(b.messages)
	return body, read
}

// Settle removes the messages that an acknowledgement covers, and hands each that was rejected to giveBack.
// The reason is its Verdict's, or empty if the receiver passed the message over. giveBack may call Send.
// It is still called after a [kv.Miss], so that the cold rows of all the messages are fetched together.
//
// It goes strictly from the oldest of a lane: a message that is covered out of turn is sent again, and
// gets the same verdict. So are those that are left once it has used Config.SettleBytes of a [kv.Metered] Tx.
// It ignores an acknowledgement that it cannot read.
func (o *Outbox) Settle(at cellgate.Stamp, from cellgate.Cell, body []byte, giveBack func(payload, reason []byte)) {
	a := ack{route{o.cell, from}, o.verdicts}
	if !o.reread(body, a.code) {
		return
	}
	w := way{to: from}
	if len(a.verdicts) > 0 {
		w.lane = a.verdicts[0].id.Lane()
	}
	q := o.changeQueue(w)
	o.saveRepairs()
	popped := false // The count cannot tell, since a Send in giveBack may push.
	full := o.usedBytes() + o.settleBytes()
	for _, v := range a.verdicts {
		if o.usedBytes() >= full {
			break
		}
		if q.len() == 0 || q.oldest() != v.id {
			continue
		}
		var m message
		if q.backlog.count > 0 {
			m, popped = q.backlog.pop(o.rows), true
			o.backlogged--
		} else {
			m = o.forget(q)
		}
		o.resize(w, -1)
		o.noteSettled(q, &m, at)
		o.state.Delete(o.idKey(o.Tables.Messages, v.id))
		switch {
		case !o.state.GoesOn():
		case v.rejected:
			giveBack(m.payload, v.reason)
		case m.Reported:
			o.Accepted(at, m.payload)
		}
	}
	o.verdicts = emptied(a.verdicts)
	if popped {
		o.saveBacklog(w, q)
	}
	o.maybeRaiseLowWater(at)
}
