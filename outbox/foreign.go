package outbox

import (
	"bytes"

	"github.com/ferrowise/cellgate"
)

// An application that once kept its messages in a layout of its own can drain those with the two methods here. They must
// all be settled before the first Batch for their cell.

// BatchOf makes a batch for Receive of messages that are not in the outbox, the oldest first.
func (o *Outbox) BatchOf(to cellgate.Cell, ids []ID, payloads [][]byte) []byte {
	b := batch{route: route{o.cell, to}}
	for i, id := range ids {
		b.messages = append(b.messages, message{id: id, payload: payloads[i]})
	}
	return bytes.Clone(o.state.Encode(b.code))
}

// Acknowledged lists the messages that an acknowledgement covers, whatever their verdicts.
func (o *Outbox) Acknowledged(from cellgate.Cell, body []byte) (ids []ID) {
	a := ack{route: route{o.cell, from}}
	if !o.state.Parse(body, a.code) {
		return nil
	}
	for _, v := range a.verdicts {
		ids = append(ids, v.id)
	}
	return ids
}
