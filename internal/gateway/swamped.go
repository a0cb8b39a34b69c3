package gateway

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrowise/cellgate/internal/transport/h2"
)

// In HTTP/2 a caller who hangs up and tries again needs no new connection, so no door slows a storm. What a
// full gateway cannot read queues at the caller, in order, and it would serve only callers who had left. So a
// connection whose input has grown old is swamped: its requests get 429 unparsed, at a fraction
// of their cost, until the gateway has caught up. See journal/http2.md.

// crowd is how many requests in one read suggest that more are queued at the caller. They take at least crowdBytes.
const crowd, crowdBytes = 256, 4 << 10

// Callers who wait are held back by their streams, and may queue for patientQueue. For hastyFor after one has hung
// up, the limit is hastyQueue, and a loop that is behind takes their requests only in the first hastyTurn of a turn.
const (
	patientQueue, hastyQueue = 500 * time.Millisecond, 150 * time.Millisecond
	hastyTurn                = 50 * time.Millisecond
)

// swamp is what a connection knows of the queue at its caller. It is the h2.Receiver of the streams that are refused.
type swamp struct {
	// swamped is about the present read, which has opened so many streams.
	swamped bool
	opened  int
	refused []refusedStream
	// sounding comes back behind the queue, and queued says that the queue has been too long since it was last short.
	sounding ping
	queued   bool
	// path is the part of a round trip that is no queue: the shortest seen, from that of the settings sent at greeted.
	path    time.Duration
	greeted time.Time
	haste   haste
	// readAt is when the present read began, by the gateway's clock.
	readAt time.Duration
}

type refusedStream struct {
	id   uint32
	head bool
}

// judgeInputLocked comes before a read of so many bytes is parsed.
func (c *multiplex) judgeInputLocked(bytes int) {
	c.readAt = c.now.Sub(c.gateway.shards.Origin)
	tooLong := c.awaitsLocked(c.sounding) && c.soundedQueue() >= c.longestQueue()
	c.queued = c.opened >= crowd && bytes >= crowdBytes && (c.queued || tooLong)
	d := driverOf(c.socket)
	late := d.Loop.Behind() && (d.sought() || bytes >= crowdBytes) && (c.waited >= staleAfter || c.hasty() && c.socket.TurnTime() >= hastyTurn)
	c.swamped, c.opened = c.queued || late, 0
	if c.swamped {
		c.haste.prolong(c.readAt)
	}
}

func (c *multiplex) soundedQueue() time.Duration { return c.now.Sub(c.sounding.at) - c.path }

func (c *multiplex) hasty() bool { return c.haste.hurried(c.readAt) }

func (c *multiplex) longestQueue() time.Duration {
	if c.hasty() {
		return hastyQueue
	}
	return patientQueue
}

// soundLocked follows the parsing.
func (c *multiplex) soundLocked() {
	driverOf(c.socket).readNow.Add(int32(c.opened))
	if c.path == 0 && c.session.Acknowledged {
		c.path = c.now.Sub(c.greeted)
	}
	if c.awaitsLocked(c.sounding) {
		return
	}
	c.path = min(c.path, c.now.Sub(c.sounding.at))
	if c.opened >= crowd {
		c.queued = c.queued && c.soundedQueue() >= c.longestQueue()/4
		c.sounding = c.pingLocked()
	}
}

func (s *swamp) refuse(id uint32) h2.Receiver {
	s.refused = append(s.refused, refusedStream{id: id})
	return s
}

// Headers is called for a new stream before any other is opened.
func (s *swamp) Headers(fields []hpack.HeaderField, _ bool) {
	if method, _, _ := requestLine(fields); method == http.MethodHead && len(s.refused) > 0 {
		s.refused[len(s.refused)-1].head = true
	}
}

func (*swamp) Data([]byte, bool)     {}
func (s *swamp) Reset(http2.ErrCode) { s.haste.note(s.readAt) }

// answerRefusedLocked makes one answer for all of a read's.
func (c *multiplex) answerRefusedLocked() {
	if len(c.refused) == 0 {
		return
	}
	a := newAnswer()
	defer a.release()
	errOverloaded.write(a)
	a.header(headerGatewaySite, c.gateway.self.SiteName)
	a.finish(c.now, true)
	for _, r := range c.refused {
		if !c.session.IsOpen(r.id) {
			continue
		}
		a.encodeHTTP2(&c.session.Block)
		if r.head {
			c.session.Send(r.id, nil)
		} else {
			c.session.Send(r.id, a.body)
		}
	}
	c.gateway.meters.problems.WithLabelValues("none", errOverloaded.Code).Add(float64(len(c.refused)))
	driverOf(c.socket).core.counts.countUnparsed(len(c.refused))
	c.refused, c.idleSince = nil, c.now
}
