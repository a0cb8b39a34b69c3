package wire

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// The loops of a gateway or a router share its connections, so a further loop needs no handshake and costs
// its peers nothing. Whichever loop begins a turn reads what has arrived, and sorts it into the loops' inboxes.
// Each writes what it has to send as its turn ends. They meet at a lock once for a batch, and never for a message.

// SharedPump is a Pump that several loops use.
type SharedPump struct {
	pump *Pump
	// polling is held to call Pump.Poll. Nobody waits for it, since its holder does the same work.
	polling sync.Mutex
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

// Lull is called by the first loop before it waits, and returns for how long it may, or poll.Forever.
func (s *SharedPump) Lull() time.Duration {
	s.pump.waiting.Store(true)
	return s.pump.leisure()
}

// Port is one loop's use of a SharedPump. One goroutine at a time calls Read, and one Send and Commit.
type Port struct {
	*SharedPump
	buffer *SendBuffer
	reads  []Job
}

// NewPort returns a Port for one more loop.
func (s *SharedPump) NewPort() *Port { return &Port{SharedPump: s, buffer: s.pump.net.NewSendBuffer()} }

// Read passes what has arrived to the handler. EndTurn must follow.
func (p *Port) Read() {
	if !p.polling.TryLock() {
		return
	}
	p.reads = append(p.reads[:0], p.pump.look()...)
	p.polling.Unlock()
	doAll(p.reads)
	clear(p.reads)
}

// Send encodes a message. Commit must follow soon.
func (p *Port) Send(to msg.Addr, m msg.Message) { p.buffer.Send(to, msg.LaneOf(m), m, 0) }

// Commit leaves what has been sent for the next Flush or EndTurn of any loop.
func (p *Port) Commit() { p.buffer.Commit() }

// EndTurn is Flush for the loop itself. It then takes what was read out of the sockets: see polled.Read.
func (p *Port) EndTurn() {
	p.pump.Flush()
	if len(p.reads) > 0 && p.polling.TryLock() {
		p.pump.release()
		p.polling.Unlock()
	}
	p.reads = p.reads[:0]
}

// Letter is a message that waits for its loop.
type Letter struct {
	From    msg.Addr
	Message msg.Message
}

// Inboxes holds what has been read for each loop. The first loop's is always open.
type Inboxes struct {
	// further has a bit for each other inbox that is open.
	further atomic.Uint64
	boxes   [route.MaxLoops]inbox
	count   atomic.Pointer[route.Count]
}

type inbox struct {
	mu      sync.Mutex
	letters []Letter
	wake    func()
	_       [24]byte // Each has a cache line to itself.
}

// OnLetter has wake called when a loop's inbox ceases to be empty. Call it before that inbox is used.
func (in *Inboxes) OnLetter(loop int, wake func()) { in.boxes[loop].wake = wake }

// Post is a Handler. It drops what is for a loop that has stopped, which awaits nothing.
func (in *Inboxes) Post(from msg.Addr, batch []msg.Message) {
	for part := range slices.Chunk(batch, 64) {
		var chosen [route.EveryLoop + 1]uint64
		for i, m := range part {
			chosen[route.LoopOf(m)] |= 1 << i
		}
		in.post(0, from, part, chosen[0]|chosen[route.EveryLoop]) // First, for the sake of Open.
		for open := in.further.Load(); open != 0; open &= open - 1 {
			loop := bits.TrailingZeros64(open)
			in.post(loop, from, part, chosen[loop]|chosen[route.EveryLoop])
		}
	}
}

// post gives a loop the messages whose bits are set in chosen.
func (in *Inboxes) post(loop int, from msg.Addr, messages []msg.Message, chosen uint64) {
	if chosen == 0 {
		return
	}
	box := &in.boxes[loop]
	box.mu.Lock()
	wasEmpty := len(box.letters) == 0
	for ; chosen != 0; chosen &= chosen - 1 {
		box.letters = append(box.letters, Letter{from, messages[bits.TrailingZeros64(chosen)]})
	}
	box.mu.Unlock()
	if wasEmpty {
		box.wake()
	}
}

// Waiting reports whether a loop has letters.
func (in *Inboxes) Waiting(loop int) bool {
	box := &in.boxes[loop]
	box.mu.Lock()
	defer box.mu.Unlock()
	return len(box.letters) > 0
}

// Take empties a loop's inbox. done is what it last returned, whose memory is used again.
func (in *Inboxes) Take(loop int, done []Letter) []Letter {
	clear(done)
	box := &in.boxes[loop]
	box.mu.Lock()
	defer box.mu.Unlock()
	letters := box.letters
	box.letters = done[:0]
	return letters
}

// Open opens a further loop's inbox, with the routes that the first loop has yet to take. So a loop misses
// none if it starts from what the first knows at that moment.
func (in *Inboxes) Open(loop int) {
	first, box := &in.boxes[0], &in.boxes[loop]
	first.mu.Lock()
	defer first.mu.Unlock()
	box.mu.Lock()
	defer box.mu.Unlock()
	box.letters = slices.DeleteFunc(slices.Clone(first.letters), func(l Letter) bool { return route.LoopOf(l.Message) != route.EveryLoop })
	in.further.Or(1 << loop)
}

// Close undoes Open.
func (in *Inboxes) Close(loop int) { in.further.And(^(1 << loop)) }

// Agree is for route.Network. It gives each loop the first one's latest count.
func (in *Inboxes) Agree(loop int, own route.Count) route.Count {
	if loop == 0 {
		in.count.Store(&own)
	}
	return *cmp.Or(in.count.Load(), &route.Count{})
}
