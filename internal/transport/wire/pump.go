package wire

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// maxPolls bounds the looks at the sockets in one Poll.
const maxPolls = 8

// Pump lets a node's own loop decide when its busy connections are read and
// written: those with gateways, and the main and spare lanes between stores. The
// node then wakes once for all of them, where a goroutine and a timer for each
// would cost more than the messages. Other connections work as ever, so beats and
// records do not depend on the loop. A member's busy connections are instead those of beats and gossip.
//
// One goroutine at a time calls Poll, Read or Sleep. Any may call the other methods.
type Pump struct {
	net    *Net
	poller poll.Poller
	// round gives the present length of the loop's rounds.
	round func() time.Duration
	// waiting says that Poll is about to block, or has.
	waiting atomic.Bool

	// Used only by Poll.
	events []poll.Event
	reads  []Job
	// unreleased has those that are being read, or were last.
	unreleased []*receiver

	mu        sync.Mutex
	receivers map[int]*receiver
	// fresh ones have not been read, and TLS may hold bytes from their handshake.
	fresh []*receiver
	// unsent has the connections whose next flush is the Pump's to make.
	unsent []Job
	// later has those whose frames are waiting for company.
	later []*conn
}

// Pump hands the busy connections to the caller's loop. Call it before Serve. The
// loop must have ended by Close, and the poller be closed after it.
func (w *Net) Pump(poller poll.Poller, round func() time.Duration) *Pump {
	w.pump = &Pump{net: w, poller: poller, round: round, receivers: make(map[int]*receiver)}
	return w.pump
}

// Job is the reading or the writing of one connection. It must be done once, by any goroutine, and never waits.
type Job interface{ Do() }

// Read does the jobs of Poll itself, and returns the time that Poll does.
func (p *Pump) Read(idle func() bool) (began time.Duration) {
	reads, began := p.Poll(idle, poll.Forever)
	doAll(reads)
	return began
}

func doAll(jobs []Job) {
	for _, job := range jobs {
		job.Do()
	}
}

// Poll returns a job for each connection on which something has arrived, which passes that to the handler. It leaves
// out a connection whose last such job is not done. If nothing has arrived, and nothing waits to be written, and idle
// returns true, it first waits for a message or for Wake, up to a limit. began is the clock.Now at which the waiting ended.
// The slice is valid until the next call.
func (p *Pump) Poll(idle func() bool, limit time.Duration) (reads []Job, began time.Duration) {
	p.release()
	p.events = p.poller.Wait(0, p.events[:0])
	if len(p.events) == 0 {
		p.waiting.Store(true)
		if own := p.leisure(); limit == poll.Forever || own != poll.Forever && own < limit {
			limit = own
		}
		if limit != 0 && idle() {
			p.events = p.poller.Wait(limit, p.events)
		}
		p.waiting.Store(false)
	}
	began = clock.Now()
	return p.claimAll(), began
}

// look is Poll for a loop that waits elsewhere.
func (p *Pump) look() []Job {
	p.release()
	p.events = p.poller.Wait(0, p.events[:0])
	return p.claimAll()
}

func (p *Pump) claimAll() []Job {
	clear(p.reads)
	p.reads = p.reads[:0]
	p.claimReady()
	for i := 1; i < maxPolls && len(p.events) >= poll.MaxEvents-1; i++ {
		p.events = p.poller.Wait(0, p.events[:0]) // It reports the ready sockets in rotation.
		p.claimReady()
	}
	return p.reads
}

// leisure is how long the Pump itself has nothing to do.
func (p *Pump) leisure() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.fresh) > 0 || len(p.unsent) > 0 {
		return 0
	}
	return p.untilDueLocked()
}

// claimReady adds a job for each connection that is fresh or in events, unless it has one.
func (p *Pump) claimReady() {
	claim := func(r *receiver) {
		if r != nil && r.claimed.CompareAndSwap(false, true) {
			p.reads, p.unreleased = append(p.reads, r), append(p.unreleased, r)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.fresh {
		claim(r)
	}
	p.fresh = nil
	for _, e := range p.events {
		claim(p.receivers[e.FD])
	}
}

// Do implements Job.
func (r *receiver) Do() {
	r.conn.polled.allowReads()
	if err := r.run(); !errors.Is(err, syscall.EAGAIN) {
		_ = r.conn.close(err)
		r.conn.net.pump.forget(r)
	}
	r.conn.answerEarly()
	r.claimed.Store(false)
}

// release takes what has been read out of the sockets, so that only those with more are ready.
func (p *Pump) release() {
	p.unreleased = slices.DeleteFunc(p.unreleased, func(r *receiver) bool {
		done := !r.claimed.Load()
		if done {
			r.conn.polled.release()
		}
		return done
	})
}

// Sleep passes at most the given time, deaf to the connections and to Wake.
func (p *Pump) Sleep(d time.Duration) { p.poller.Sleep(d) }

// Rouse ends the present Sleep, or else the next, if the poller can do that.
func (p *Pump) Rouse() { p.poller.Rouse() }

// Wake ends a Poll that is waiting. Call it after making idle return false.
func (p *Pump) Wake() {
	if p.waiting.Load() && p.waiting.Swap(false) {
		p.poller.Wake()
	}
}

// Flush writes what has been sent since the last one, without waiting for the network.
func (p *Pump) Flush() { doAll(p.Writes()) }

// Writes is like Flush, but leaves each connection's writing to the caller.
func (p *Pump) Writes() []Job {
	for _, c := range p.takeDue() {
		c.mu.Lock()
		c.due.Store(0)
		c.scheduleLocked(false)
		c.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	unsent := p.unsent
	p.unsent = nil
	return unsent
}

// writeJob is the flush of a connection.
type writeJob struct{ conn *conn }

func (j writeJob) Do() { j.conn.flush() }

func (p *Pump) schedule(c *conn) {
	p.mu.Lock()
	p.unsent = append(p.unsent, writeJob{c})
	p.mu.Unlock()
	p.Wake()
}

func (p *Pump) takes(c *conn) bool {
	if p.net.node.Self.Role == cell.RoleController {
		return c.lane == msg.LaneBeat
	}
	return c.peer.Role() != cell.RoleController && (c.lane == msg.LaneMain || c.lane == msg.LaneSpare)
}

// adopt takes over a connection that is not yet shared, if it is of the busy
// kind. One that cannot be taken over is closed, and fails at its first read.
func (p *Pump) adopt(c *conn) {
	if p == nil || !p.takes(c) {
		return
	}
	c.polled = c.socket.detach(p.poller)
}

// serve has Poll attend to an adopted connection, and returns once that is closed.
func (p *Pump) serve(c *conn) {
	r := newReceiver(c)
	p.mu.Lock()
	// While the socket is open, no other can have its number.
	c.polled.use(func(fd uintptr) bool {
		p.receivers[int(fd)], p.fresh = r, append(p.fresh, r)
		return true
	})
	p.mu.Unlock()
	if err := c.polled.watch(); err != nil {
		_ = c.close(err)
	}
	p.Wake()
	<-c.polled.closed
	p.forget(r)
}

func (p *Pump) forget(r *receiver) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fd := r.conn.polled.fd; p.receivers[fd] == r {
		delete(p.receivers, fd)
	}
}
