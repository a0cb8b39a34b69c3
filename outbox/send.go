package outbox

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// A batch ends with the message that reaches either of these. That keeps short the entries that receive and settle it.
const (
	MaxBatchMessages = 1000
	maxBatchBytes    = 256 << 10
)

// wireVersion begins each batch and acknowledgement.
const wireVersion = 2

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

// batch is messages for one cell, in order of id. They travel without their envelopes.
type batch struct {
	route    route
	messages []message
}

func (b *batch) code(k *codec.Coder) {
	b.route.code(k)
	var last ID
	codec.Slice(k, &b.messages, MaxBatchMessages, func(k *codec.Coder, m *message) {
		m.code(k)
		if !last.Less(m.id) {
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

// Destinations does the work of that method of a cellgate.Machine.
func (o *Outbox) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for to, q := range o.busyQueues {
		if q.oldest().Position <= applied {
			visit(to)
		}
	}
}

// Batch does the work of a cellgate.Machine's OutboxBatch.
func (o *Outbox) Batch(to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int) {
	q, b, size := o.queues[to], batch{route{o.cell, to}, o.batch[:0]}, 0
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
	clear(b.messages)
	o.batch = b.messages
	return body, read
}

// Settle removes the messages that an acknowledgement covers, and hands each that was rejected to giveBack.
// The reason is its Verdict's, or empty if the receiver passed the message over.
//
// It goes strictly from the oldest: a message that is covered out of turn is sent again, and
// gets the same verdict. It ignores an acknowledgement that it cannot read.
func (o *Outbox) Settle(at cellgate.Stamp, from cellgate.Cell, body []byte, giveBack func(payload, reason []byte)) {
	a := ack{route: route{o.cell, from}}
	if !o.state.Parse(body, a.code) {
		return
	}
	q := &o.queues[from]
	before := q.backlog.count
	for _, v := range a.verdicts {
		if q.len() == 0 || q.oldest() != v.id {
			continue
		}
		var m message
		if q.backlog.count > 0 {
			m = q.backlog.pop(o.rows)
			o.backlogged--
		} else {
			m = o.forget(q)
		}
		o.resize(from, -1)
		o.state.Delete(o.idKey(o.Tables.Messages, v.id))
		if v.rejected && o.state.Err() == nil {
			giveBack(m.payload, v.reason)
		}
	}
	if q.backlog.count != before {
		q.backlog.save(o.rows, from)
	}
	o.maybeRaiseLowWater(at)
}
