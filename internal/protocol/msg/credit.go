package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Rate is what one sender is granted, in units of PerSecond. Zero means no limit.
type Rate uint64

// PerSecond is the Rate of one a second.
const PerSecond = 64

// Credit tells a sender which of its requests for a store have left the next hop's
// queue, and sizes its windows. It can wait for a packet that is going that way.
type Credit struct {
	Store cell.NodeID
	// Rate limits the requests to all the store's cells.
	Rate  Rate
	Taken []Taken
	// Wait is the delay on this sender's way that the receiver puts up with. Windows hold that much beyond the round trip.
	Wait time.Duration
	// Clock is the receiver's in milliseconds, and never zero. See Request.Due.
	Clock uint32
}

// Taken names a Request, and limits the cost that is sent to its cell.
type Taken struct {
	ID   uint64
	Cell cell.ID
	Rate Rate
}

func (*Credit) kind() kind { return kindCredit }

func (m *Credit) code(c *codec.Coder) {
	codec.Uint(c, &m.Store)
	codec.Uint(c, &m.Rate)
	codec.Slice(c, &m.Taken, 1<<20, func(c *codec.Coder, t *Taken) {
		codec.Uint(c, &t.ID)
		codec.Uint(c, &t.Cell)
		codec.Uint(c, &t.Rate)
	})
	codec.Int(c, &m.Wait)
	codec.Uint(c, &m.Clock)
}
