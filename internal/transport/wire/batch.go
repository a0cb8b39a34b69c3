package wire

import "github.com/ferrowise/cellgate/internal/protocol/msg"

// Batch sends for a goroutine that gathers its own messages, and so has no need of
// the wait that gathers a busy connection's. It is not safe for concurrent use.
type Batch struct {
	net *Net
	// claimed lists the connections that only Flush will write.
	claimed []*conn
}

// NewBatch returns an empty Batch.
func (w *Net) NewBatch() *Batch { return &Batch{net: w} }

// Send is Net.Send, but Flush must follow soon.
func (b *Batch) Send(to msg.Addr, m msg.Message) {
	b.net.route(to, msg.LaneOf(m), frame{message: m, batch: b})
}

// Flush writes now what has been sent.
func (b *Batch) Flush() {
	for _, c := range b.claimed {
		c.flush()
	}
	clear(b.claimed)
	b.claimed = b.claimed[:0]
}

// claimLocked takes on the connection's next flush, unless one is running or claimed.
func (b *Batch) claimLocked(c *conn) {
	switch {
	case !c.busy:
		c.busy = true
		c.net.wg.Add(1)
	case c.timer == nil || !c.timer.Stop():
		return
	}
	b.claimed = append(b.claimed, c)
}
