package outbox

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// Verdict is what a receiver makes of a message. The zero value accepts it.
type Verdict struct {
	// Reason, unless it is empty, rejects the message. It is kept for ever, and given to the sender.
	Reason []byte
	// Later leaves the message unhandled, with all those after it. The sender will offer them again.
	Later bool
}

// Receive hands deliver each message of a batch that is new, and returns the acknowledgement. One that
// was handled before gets its first verdict. A batch that cannot be read, or that follows a message
// which is not yet handled, gets an acknowledgement that covers nothing. deliver may call Send.
// Once it has used 1 MiB of a [kv.Metered] Tx, it leaves the rest for later. So it does at a message that is quarantined.
func (o *Outbox) Receive(from cellgate.Cell, body []byte, deliver func(payload []byte) Verdict) []byte {
	b := batch{route: route{from, o.cell}, messages: o.batch}
	if !o.reread(body, b.code) {
		b.messages = nil
	}
	var lane cellgate.Lane
	if len(b.messages) > 0 {
		lane = b.messages[0].id.Lane()
	}
	handled := o.cursor(from, lane)
	if handled.Less(b.follows) {
		b.messages = nil
	}
	last := handled
	a := ack{b.route, o.verdicts}
	full := o.usedBytes() + maxCallBytes
	for _, m := range b.messages {
		if o.usedBytes() >= full {
			break
		}
		if !handled.Less(m.id) {
			a.verdicts = append(a.verdicts, o.firstVerdict(from, handled, m.id))
			continue
		}
		o.receiving = m.id
		if o.screen(false) != kv.Deliver {
			break
		}
		v := deliver(m.payload)
		if v.Later {
			break
		}
		v.Reason = bytes.Clone(v.Reason) // It may be in one of the state's buffers.
		if last.Epoch != m.id.Epoch {
			o.state.Put(o.earlierKey(from, m.id.Epoch, lane), last.codeRecord)
		}
		last = m.id
		if len(v.Reason) > 0 {
			o.state.PutValue(o.rejectionKey(from, m.id), v.Reason)
		}
		a.verdicts = append(a.verdicts, verdict{m.id, len(v.Reason) > 0, v.Reason})
	}
	o.receiving = ID{}
	kv.Screen(o.state.Tx(), nil, false)
	if last != handled {
		o.state.Put(o.cursorKey(from, lane), last.codeRecord)
	}
	if lane == 0 {
		o.cacheCursor(from, last)
	}
	answer := bytes.Clone(o.state.Encode(a.code))
	o.batch, o.verdicts = emptied(b.messages), emptied(a.verdicts)
	return answer
}

// Refusable is for Receive's deliver, before it acts on a message that it could reject. If the rest of deliver runs away, an operator
// can then have the message rejected, and is shown the words for it. deliver must do as the result says.
func (o *Outbox) Refusable(words ...string) kv.Screening { return o.screen(true, words...) }

func (o *Outbox) screen(refusable bool, words ...string) kv.Screening {
	name := o.state.Key[:0]
	for _, word := range words {
		name = append(name, word...)
	}
	o.state.Key = appendID(append(name, '\n'), o.receiving)
	return kv.Screen(o.state.Tx(), o.state.Key, refusable)
}

func (r rows) rejectionKey(from cellgate.Cell, id ID) []byte {
	return appendID(r.cellKey(r.Tables.Rejections, from), id)
}

func (r rows) earlierKey(from cellgate.Cell, epoch cellgate.Epoch, lane cellgate.Lane) []byte {
	return appendLane(record.Ascending.Append(r.cellKey(r.Tables.Earlier, from), uint64(epoch)), lane)
}

// cursor returns the last id handled in a lane from a cell.
func (o *Outbox) cursor(from cellgate.Cell, lane cellgate.Lane) ID {
	if lane == 0 && o.cursors[from] != (ID{}) {
		return o.cursors[from]
	}
	return o.id(o.cursorKey(from, lane))
}

func (o *Outbox) firstVerdict(from cellgate.Cell, cursor, id ID) verdict {
	if reason := o.state.Value(o.rejectionKey(from, id)); len(reason) > 0 {
		return verdict{id, true, bytes.Clone(reason)}
	}
	return verdict{id: id, rejected: o.passedOver(from, id, cursor)}
}

// passedOver reports whether an id beneath its lane's cursor, last, was never handled, which
// takes a forced promotion. The answer never changes, so it needs no record.
//
// Every log holds a prefix of an epoch's entries, so the messages handled from
// one epoch are a prefix too, and the last of them tells the rest apart.
func (o *Outbox) passedOver(from cellgate.Cell, id, last ID) bool {
	for id.Epoch < last.Epoch {
		var earlier ID
		// A state that is older than this table has no word on the epoch.
		if !o.state.Get(o.earlierKey(from, last.Epoch, id.Lane()), earlier.codeRecord) {
			return false
		}
		if earlier.Epoch >= last.Epoch {
			o.state.Fail(o.state.Key, record.ErrMalformed)
			return false
		}
		last = earlier
	}
	return last.Less(id)
}

// GuessKeys does the work of a [kv.KeyGuesser]'s OfBatch. ofMessage appends the keys that one message will read.
func (t Tables) GuessKeys(keys kv.Changes, body []byte, ofMessage func(keys kv.Changes, payload []byte) kv.Changes) kv.Changes {
	k := codec.Reader(body)
	r, count := readHead(&k)
	keys = keys.Add(appendLane([]byte{t.Cursors, byte(r.from)}, BatchLane(body)), nil)
	for ; count > 0 && len(k.Buffer()) > 0; count-- {
		var m message
		m.code(&k)
		keys = ofMessage(keys, m.payload)
	}
	return keys
}

// readHead reads a batch as far as its first message.
func readHead(k *codec.Coder) (r route, count uint32) {
	r.codeAny(k)
	new(ID).Code(k)
	codec.Uint(k, &count)
	return r, count
}

// BatchLane returns the lane of a batch's messages.
func BatchLane(body []byte) cellgate.Lane {
	var first ID
	k := codec.Reader(body)
	readHead(&k)
	first.Code(&k)
	return first.Lane()
}
