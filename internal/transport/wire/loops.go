package wire

import (
	"errors"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// SharedPump is a Pump that several loops use.
type SharedPump struct {
	pump *Pump
	// polling is held to look at the sockets. unread has the jobs of the last look that no loop has taken.
	polling sync.Mutex
	unread  []Job
}

// Waiter is the poller in which the first loop waits.
type Waiter interface {
	Watch(fd int, before, after poll.Interest) error
	Wake()
}

// mirrored has the Pump's sockets end the first loop's wait. The Pump keeps a poller of its own, so
// that its few sockets are not lost among thousands of clients'.
type mirrored struct {
	poll.Poller
	first Waiter
}

func (m mirrored) Wake() { m.first.Wake() }

func (m mirrored) Watch(fd int, before, after poll.Interest) error {
	return errors.Join(m.Poller.Watch(fd, before, after), m.first.Watch(fd, before, after))
}

// SharePump is Net.Pump for several loops. Nobody waits in poller.
func (w *Net) SharePump(poller poll.Poller, first Waiter, round func() time.Duration) *SharedPump {
	return &SharedPump{pump: w.Pump(mirrored{poller, first}, round)}
}

// Flush writes what has been sent outside any loop.
func (s *SharedPump) Flush() { s.pump.Flush() }

// Port is one loop's use of a SharedPump. One goroutine at a time calls Read, and one Send and Commit.
type Port struct {
	*SharedPump
	buffer *SendBuffer
	// hasRead says that it has read something in this turn.
	hasRead bool
	// lulled says that it is the first loop's, and has not read since that waited.
	lulled bool
}

// NewPort returns a Port for one more loop.
func (s *SharedPump) NewPort() *Port { return &Port{SharedPump: s, buffer: s.pump.net.NewSendBuffer()} }

// Lull is called by the first loop before it waits, and returns for how long it may, or poll.Forever.
func (p *Port) Lull() time.Duration {
	p.lulled = true
	p.pump.waiting.Store(true)
	return p.pump.leisure()
}

// Read passes what has arrived to the handler. EndTurn must follow.
func (p *Port) Read() {
	if p.lulled {
		p.lulled = false
		setFlag(&p.pump.waiting, false)
	}
	p.polling.Lock()
	if len(p.unread) == 0 {
		p.unread = p.pump.look()
	}
	for left := len(p.unread); left > 0 && len(p.unread) > 0; left-- {
		job := p.unread[0]
		p.unread, p.hasRead = p.unread[1:], true
		p.polling.Unlock()
		job.Do()
		p.polling.Lock()
	}
	p.polling.Unlock()
}

// Send encodes a message. Commit must follow soon.
func (p *Port) Send(to msg.Addr, m msg.Message) { p.buffer.Send(to, msg.LaneOf(m), m, 0) }

// Commit leaves what has been sent for the next Flush or EndTurn of any loop.
func (p *Port) Commit() { p.buffer.Commit() }

// EndTurn is Flush for the loop itself. It then takes what was read out of the sockets: see polled.Read.
func (p *Port) EndTurn() {
	p.pump.Flush()
	if p.hasRead && p.polling.TryLock() {
		p.pump.release()
		p.polling.Unlock()
	}
	p.hasRead = false
}
