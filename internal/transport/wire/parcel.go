package wire

import (
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Parcel is Requests or Replies from one sender that are still encoded. It is for a node that keeps none of them. Each
// is decoded on the core that uses it, into the same memory, so they make no garbage and few cache misses.
// A Parcel takes their place in a Handler's batch, and cannot be sent.
type Parcel struct {
	msg.Message
	// Label is that of all of its Len messages.
	Label, Len int

	conn     *conn
	admitted *admission
	frames   []byte
	scratch  msg.Scratch
}

var parcels = sync.Pool{New: func() any { return new(Parcel) }}

// Pack has Requests and Replies handed over in Parcels. label may read only a message's ID. Messages with one label keep
// their order, and none passes a message of another kind. Call it before Serve.
func (w *Net) Pack(label func(msg.Message) int) { w.label = label }

// Open shows each message to use, which must keep none. The Parcel may not be used afterwards.
// A malformed message closes its connection.
func (p *Parcel) Open(use func(msg.Message)) {
	for frames := p.frames; len(frames) > 0; {
		var f frame
		f, frames = cutFrame(frames)
		m, err := p.scratch.Decode(f.encoded)
		if err != nil {
			_ = p.conn.close(fmt.Errorf("%w: %w", errProtocol, err))
			break
		}
		if request, ok := m.(*msg.Request); ok {
			p.admitted.limit(request)
		}
		use(m)
	}
	if cap(p.frames) <= 2*maxReadBytes {
		*p = Parcel{frames: p.frames[:0]}
		parcels.Put(p)
	}
}

// packer is a receiver's part in making Parcels.
type packer struct {
	// filling has those at the end of the batch.
	filling []*Parcel
	scratch msg.Scratch
}

// decode leaves a message that is to be packed unread, but for its ID.
func (r *receiver) decode(encoded []byte) (m msg.Message, toPack bool, err error) {
	if r.conn.net.label != nil {
		if peeked := r.scratch.Peek(encoded); peeked != nil {
			return peeked, true, nil
		}
		encoded = slices.Clone(encoded) // It is only lent.
	}
	m, err = msg.Decode(encoded)
	return m, false, err
}

func (r *receiver) pack(m msg.Message, frame []byte) {
	label := r.conn.net.label(m)
	i := slices.IndexFunc(r.filling, func(p *Parcel) bool { return p.Label == label })
	if i < 0 {
		p := parcels.Get().(*Parcel)
		p.Label, p.conn, p.admitted = label, r.conn, r.conn.trust.admitted.Load()
		i, r.filling, r.batch = len(r.filling), append(r.filling, p), append(r.batch, p)
	}
	p := r.filling[i]
	p.frames, p.Len = extend(p.frames, frame), p.Len+1
}

func (p *packer) seal() {
	clear(p.filling)
	p.filling = p.filling[:0]
}
