package wire

import (
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxRecycledBytes is the largest body whose memory is kept. It holds a usual page.
const maxRecycledBytes = 2 << 10

var (
	spareRequests = sync.Pool{New: func() any { return new(msg.Request) }}
	spareReplies  = sync.Pool{New: func() any { return new(msg.Reply) }}
)

func spareRequest() *msg.Request { return spareRequests.Get().(*msg.Request) }
func spareReply() *msg.Reply     { return spareReplies.Get().(*msg.Reply) }

// Recycling is for a node that keeps no message, and gives each to Recycle. It then makes no garbage, and so
// does not stop to collect any. Call it before Serve.
func (w *Net) Recycling() { w.recycling = true }

// Recycle takes back a message that a Net which is Recycling has handed over. Nothing of it may be used afterwards.
func Recycle(m msg.Message) {
	switch m := m.(type) {
	case *msg.Request:
		if cap(m.Body) <= maxRecycledBytes {
			spareRequests.Put(m)
		}
	case *msg.Reply:
		if cap(m.Body) <= maxRecycledBytes {
			spareReplies.Put(m)
		}
	}
}

func (w *Net) decode(encoded []byte) (msg.Message, error) {
	if w.recycling {
		return msg.DecodeCopy(encoded, spareRequest, spareReply)
	}
	return msg.Decode(encoded)
}
