package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	// maxDials bounds one pool's dials in progress for polite callers. A job beyond that
	// has no dial of its own, since an answer will most likely free a connection first.
	maxDials = 32
	// maxWarmDials bounds the dials in progress that no request is waiting for.
	maxWarmDials = 64
	// turnSteps bounds the steps of dials in a turn, for probes and again for traffic.
	turnSteps = 8
)

// dialler opens connections, each on a goroutine, since a name's lookup and a TLS
// handshake can only be waited for.
//
// Those goroutines compute only when the loop lets them, a step at a time, and a
// dial begins only if none is waiting to go on. Left alone on a busy core, thousands
// would hold the loop up and then all run out of time together.
type dialler struct {
	dialled  chan dial
	dials    int
	dialling sync.WaitGroup
	// wanted ends when no dial is of any use.
	wanted context.Context
	cancel context.CancelFunc
	// Probes' dials never queue behind those of traffic.
	probeLane, trafficLane lane
	// cold are the pools that lack some of their warm connections.
	cold []*pool
}

// lane is the dials and the writes of one kind of pool.
type lane struct {
	// steps lets one handshake compute until it next waits for its peer.
	steps chan struct{}
	// needy are the pools that may lack a dial, in the order of their turns.
	needy []*pool
	// unflushed has the shared connections that may have something to write.
	unflushed []*conn
}

// dial is the outcome of an attempt to connect.
type dial struct {
	*conn
	err error
	// abandoned says that its caller hung up first.
	abandoned bool
}

func (d *dialler) initDials() {
	d.dialled = make(chan dial, turnRequests)
	d.probeLane.steps, d.trafficLane.steps = make(chan struct{}), make(chan struct{})
	// Stopping the run does not end this, as attempts are seen to their end.
	d.wanted, d.cancel = context.WithCancel(context.Background())
}

func (p *pool) lacksDial() bool {
	if p.multiplexed {
		return p.dials == 0 && len(p.waiting) > 0
	}
	return p.dials < len(p.waiting) && (p.dials < maxDials || p.impatient())
}

// askForDial puts the pool in line, if it lacks one.
func (p *pool) askForDial() {
	if !p.inLine && p.lacksDial() {
		p.inLine, p.lane.needy = true, append(p.lane.needy, p)
	}
}

func (l *loop) dial(p *pool) {
	l.dials, p.dials, p.open = l.dials+1, p.dials+1, p.open+1
	patience := never
	if p.impatient() && !p.multiplexed {
		patience = l.opts.HangUp
	}
	l.dialling.Go(func() {
		ctx, cancel := context.WithTimeout(l.wanted, patience)
		defer cancel()
		began := time.Now()
		d := dial{conn: &conn{pool: p, breaks: p.gateway.breaks.Load()}}
		if p.multiplexed {
			d.Stream, d.multiplex, d.err = p.gateway.Multiplex(ctx, p.lane.steps)
		} else {
			d.Stream, d.err = p.gateway.Stream(ctx, p.lane.steps)
		}
		d.abandoned = time.Since(began) >= patience
		l.dialled <- d
	})
}

// tendDials gives dials their share of a turn, and takes in those that have ended.
func (l *loop) tendDials() {
	spare := l.advance(&l.trafficLane)
	for spare > 0 && len(l.cold) > 0 && l.dials < maxWarmDials {
		p := l.cold[0]
		l.cold = l.cold[1:]
		if p.open < p.warm && l.stopping.Err() == nil {
			l.cold, spare = append(l.cold, p), spare-1
			l.dial(p)
		}
	}
	if spare+l.advance(&l.probeLane) < 2*turnSteps {
		runtime.Gosched() // A loop that is behind would not otherwise let them run.
	}
	for range len(l.dialled) {
		l.adopt(<-l.dialled)
	}
}

// advance gives steps to a lane's handshakes, and then to new dials. It returns those left.
func (l *loop) advance(lane *lane) (spare int) {
	for spare = turnSteps; spare > 0; {
		select {
		case lane.steps <- struct{}{}:
			spare--
			continue
		default:
		}
		if len(lane.needy) == 0 {
			break
		}
		p := lane.needy[0]
		lane.needy, p.inLine = lane.needy[1:], false
		if p.lacksDial() {
			spare--
			l.dial(p)
			p.askForDial()
		}
	}
	return spare
}

// dialsPending reports whether dials need the loop's next turn.
func (d *dialler) dialsPending() bool {
	return d.dials+len(d.cold)+len(d.probeLane.needy)+len(d.trafficLane.needy) > 0
}

// warm returns when every pool is warm, or has had a dial fail.
func (l *loop) warm() {
	for l.tendDials(); l.dialsPending(); l.tendDials() {
		l.poller.Sleep(beat)
	}
}

func (l *loop) adopt(d dial) {
	p := d.pool
	defer p.askForDial()
	l.dials, p.dials = l.dials-1, p.dials-1
	if d.err == nil {
		d.err = l.poller.Watch(d.FD(), 0, poll.Readable)
		if d.err != nil {
			d.Close()
		}
	}
	if d.err != nil {
		p.open, p.warm = p.open-1, 0
		if p.dials < len(p.waiting) && !d.abandoned {
			l.giveUp(p)
		}
		for p.multiplexed && p.dials == 0 && len(p.waiting) > 0 {
			l.giveUp(p) // They all waited for this dial.
		}
		return
	}
	for len(l.conns) <= d.FD() {
		l.conns, l.deadlines = append(l.conns, nil), append(l.deadlines, 0)
	}
	l.conns[d.FD()] = d.conn
	if p.isProbes() {
		l.watchProbe(d.conn)
	}
	if !p.multiplexed {
		l.free(d.conn, time.Now())
		return
	}
	p.shared = append(p.shared, d.conn)
	d.willFlush()
	l.serveWaiting(p)
}

// giveUp fails the job that has waited longest for one of a pool's connections.
func (l *loop) giveUp(p *pool) {
	j := p.nextWaiting()
	l.finish(p.gateway, &j.job, failure(history.Unsent), j.at, l.Elapsed())
}
