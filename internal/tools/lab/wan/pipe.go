package wan

import (
	"bytes"
	"math/rand/v2"
	"time"
)

const (
	// windowBytes is the most that one direction of a connection holds. It is
	// Linux's largest default send buffer, which limits a real stream too.
	windowBytes = 4 << 20
	// idleBufferBytes is the most buffer that an empty pipe keeps.
	idleBufferBytes = 32 << 10
	// segmentBytes is the payload of an Ethernet packet, the unit of loss.
	segmentBytes = 1448
	// minRetransmit is what Linux adds to the round trip for its time-out.
	minRetransmit = 200 * time.Millisecond
	// maxRetransmits bounds the losses of one packet.
	maxRetransmits = 6
)

// kind is what a packet does when it arrives.
type kind uint8

const (
	kindData kind = iota
	kindOpen
	kindClose
	kindReset
)

// packet is one read from a socket, or a change in the socket's state.
type packet struct {
	kind kind
	// exposed marks a lost packet that waits for the retransmission time-out,
	// unless a later one reveals the loss first.
	exposed bool
	size    int
	sent    time.Duration
	// late is what jitter and loss add to the path's delay.
	late time.Duration
	// queued is its wait at a thin link, and tooLarge says that it never gets across.
	queued   time.Duration
	tooLarge bool
}

// pipe is one direction of a connection: the packets on their way, in order.
// It decides when each arrives, and does no I/O.
type pipe struct {
	path    path
	packets []packet // those from head on have not arrived
	head    int
	data    bytes.Buffer // the payloads, end to end
	// notBefore holds every packet back, through a handshake or after a heal.
	notBefore time.Duration
	// queue is that of a thin link on the way, which the last packet leaves at drainedAt.
	queue     *queue
	drainedAt time.Duration
}

// send adds a packet that left its node at now.
func (p *pipe) send(now time.Duration, k kind, payload []byte) {
	next := packet{kind: k, size: len(payload), sent: now}
	if p.path.jitter > 0 {
		next.late = rand.N(p.path.jitter)
	}
	if p.path.loss > 0 {
		p.revealLoss(now)
		p.lose(&next)
	}
	next.tooLarge = p.path.PacketBytes > 0 && next.size > p.path.PacketBytes
	if rate := p.path.BytesPerSecond; rate > 0 {
		takes := time.Duration(next.size) * time.Second / time.Duration(rate)
		p.drainedAt = max(p.drainedAt, p.queue.join(now, takes)) + takes
		next.queued = p.drainedAt - now
	}
	p.packets = append(p.packets, next)
	p.data.Write(payload)
}

// lose draws the fate of each of a packet's segments. The stream stalls behind
// a lost one until it has been sent again, and waits twice as long each time.
func (p *pipe) lose(next *packet) {
	losses := 0
	for range 1 + next.size/segmentBytes {
		n := 0
		for n < maxRetransmits && rand.Float64() < p.path.loss {
			n++
		}
		losses = max(losses, n)
	}
	if losses > 0 {
		next.exposed = true
		next.late += p.timeout() * (1<<losses - 1)
	}
}

func (p *pipe) timeout() time.Duration { return p.path.roundTrip + minRetransmit }

// revealLoss shortens the first wait of a lost packet that another follows: the
// acknowledgement of that one shows the hole, a round trip and a quarter later.
func (p *pipe) revealLoss(now time.Duration) {
	if p.empty() {
		return
	}
	if last := &p.packets[len(p.packets)-1]; last.exposed {
		last.exposed = false
		last.late -= max(0, p.timeout()-(now-last.sent+p.path.roundTrip*5/4))
	}
}

// setPath changes the conditions, for the packets on their way too. What a cut
// swallowed is sent again at the heal, and so takes the whole delay from then.
func (p *pipe) setPath(now time.Duration, next path) {
	if p.path.cut && !next.cut {
		p.notBefore = now + next.delay
	}
	if p.path.Limits != next.Limits {
		p.notBefore, p.drainedAt = max(p.notBefore, now+next.delay), 0
		for i := range p.packets {
			p.packets[i].queued, p.packets[i].tooLarge = 0, false
		}
	}
	p.path = next
}

func (p *pipe) empty() bool { return p.head == len(p.packets) }
func (p *pipe) room() int   { return windowBytes - p.data.Len() }

// next returns the first packet's kind and when it arrives, if it ever will.
func (p *pipe) next() (k kind, at time.Duration, ok bool) {
	if p.empty() || p.path.cut || p.packets[p.head].tooLarge {
		return 0, 0, false
	}
	first := p.packets[p.head]
	return first.kind, p.arrival(first), true
}

func (p *pipe) arrival(of packet) time.Duration {
	return max(of.sent+p.path.delay+of.late+of.queued, p.notBefore)
}

// arrived returns the payloads of the leading packets that have arrived by now.
func (p *pipe) arrived(now time.Duration) []byte {
	size := 0
	for _, next := range p.packets[p.head:] {
		if next.kind != kindData || next.tooLarge || p.arrival(next) > now {
			break
		}
		size += next.size
	}
	return p.data.Bytes()[:size]
}

// take removes the first n bytes of payload.
func (p *pipe) take(n int) {
	p.data.Next(n)
	for n > 0 {
		first := &p.packets[p.head]
		if first.size > n {
			first.size -= n
			return
		}
		n -= first.size
		p.pop()
	}
}

// pop removes the first packet, whose payload must be gone.
func (p *pipe) pop() {
	p.head++
	if p.head*2 >= len(p.packets) {
		p.packets, p.head = p.packets[:copy(p.packets, p.packets[p.head:])], 0
	}
	if p.empty() && p.data.Cap() > idleBufferBytes {
		p.clear()
	}
}

func (p *pipe) clear() { p.packets, p.head, p.data = nil, 0, bytes.Buffer{} }
