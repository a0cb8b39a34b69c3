package load

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/poll"
)

// maxWarmDials bounds the dials in progress that no request is waiting for.
const maxWarmDials = 64

// dialler opens connections, each on a goroutine, since a name's lookup and a TLS
// handshake can only be waited for.
type dialler struct {
	dialled  chan dial
	dials    int
	dialling sync.WaitGroup
	// cold are the gateways that lack some of their warm connections.
	cold []*gateway
}

// dial is the outcome of an attempt to connect.
type dial struct {
	*conn
	err error
}

func (l *loop) dial(g *gateway) {
	l.dials, g.dials, g.open = l.dials+1, g.dials+1, g.open+1
	l.dialling.Go(func() {
		d := dial{conn: &conn{gateway: g, breaks: g.breaks.Load()}}
		d.Stream, d.err = g.Stream(context.WithoutCancel(l.stopping)) // Attempts are seen to their end.
		l.dialled <- d
		l.poller.Wake()
	})
}

// tendDials takes in the dials that have ended, and goes on warming the pools.
func (l *loop) tendDials() {
	for range len(l.dialled) {
		l.adopt(<-l.dialled)
	}
	for len(l.cold) > 0 && l.dials < maxWarmDials {
		g := l.cold[0]
		if l.cold = l.cold[1:]; g.open < g.warm && l.stopping.Err() == nil {
			l.cold = append(l.cold, g)
			l.dial(g)
		}
	}
}

// warm returns when every pool is warm, or has had a dial fail.
func (l *loop) warm() {
	for l.tendDials(); l.dials > 0; l.tendDials() {
		l.adopt(<-l.dialled)
	}
}

func (l *loop) adopt(d dial) {
	g := d.gateway
	l.dials, g.dials = l.dials-1, g.dials-1
	if d.err == nil {
		if d.err = l.poller.Watch(d.FD(), 0, poll.Readable); d.err != nil {
			d.Close()
		}
	}
	if d.err != nil {
		if g.open, g.warm = g.open-1, 0; g.dials < len(g.waiting) {
			j := g.nextWaiting()
			l.finish(g, &j.job, history.Answer{Code: history.Unsent}, j.at, l.Elapsed())
		}
		return
	}
	for len(l.conns) <= d.FD() {
		l.conns, l.deadlines = append(l.conns, nil), append(l.deadlines, 0)
	}
	l.conns[d.FD()] = d.conn
	l.free(d.conn, time.Now())
}
