package outbox

import (
	"bytes"

	"github.com/ferrowise/cellgate"
)

// A caller can learn a message's Fate from its receiver, a commit and a trip sooner than from its sender. The sender's
// cell then knows less than that caller, and must not call the message unsettled on its own word.

// Fate is what a receiver has made of a message.
type Fate uint8

// A Fate changes at most once, from Unhandled, unless a forced promotion loses the receiver's entry.
const (
	Unhandled Fate = iota
	Accepted
	Rejected
)

// Fate goes by the state alone. The caller vouches that the message was not rejected if it is above rejectedThrough, of its lane.
// That spares the search for an absent row, which the standby would have to confirm.
func (o *Outbox) Fate(from cellgate.Cell, id, rejectedThrough ID) Fate {
	switch last := o.id(o.cursorKey(from, id.Lane())); {
	case last.Less(id):
		return Unhandled
	case !rejectedThrough.Less(id) && o.state.Has(o.rejectionKey(from, id)), o.passedOver(from, id, last):
		return Rejected
	}
	return Accepted
}

// Handled returns the last id that Receive has taken in a lane from a cell. It is for a write.
func (o *Outbox) Handled(from cellgate.Cell, lane cellgate.Lane) ID { return o.cursor(from, lane) }

// Unsettled returns a message's payload, by the state alone, or nil if it has been settled.
func (o *Outbox) Unsettled(id ID) []byte {
	return bytes.Clone(Payload(o.state.Value(o.idKey(o.Tables.Messages, id))))
}
