package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/load/caller"
)

const (
	// answerTimeout outlasts a gateway's longest default hold.
	answerTimeout = 8 * time.Second
	// Each gateway's readiness is asked every readyEvery, or less often if that
	// would be more than one question in each readyGap.
	readyEvery, readyGap = 250 * time.Millisecond, 5 * time.Millisecond
	// unreadyShare is how much of its traffic a gateway keeps while it is not
	// ready. A cut-off site is where a stale answer would come from, so it is
	// never left alone.
	unreadyShare = 0.05
	// One request in oldestEvery takes the connection that has been idle longest,
	// which keeps them all open for a burst.
	oldestEvery = 32
)

// gateway is what the run knows about one gateway.
type gateway struct {
	*caller.Endpoint
	siteName string
	site     history.Site
	unready  atomic.Bool
	// breaks counts broken connections. After one, the rest are dialled afresh,
	// so that a gateway's crash fails the requests that it had in flight, and
	// not one more on each idle connection.
	breaks atomic.Uint64
	// Probes have connections of their own, which traffic cannot use up.
	traffic, probes pool
}

// pool is a set of connections, each with a goroutine that makes one attempt at
// a time. Like most HTTP clients it takes the one that was used last, whose memory
// is still in the processor's caches at both ends.
type pool struct {
	gateway *gateway
	// room is how many more connections may be opened.
	room atomic.Int64

	mu sync.Mutex
	// idle has the inbox of each connection that is free, the last used at the end.
	idle   []chan job
	taken  uint
	closed bool
}

func (p *pool) init(g *gateway, limit int) {
	p.gateway = g
	p.room.Store(int64(max(limit, 1)))
}

func (p *pool) reserve() bool { return p.room.Load() > 0 && p.room.Add(-1) >= 0 }

// take returns an idle connection's inbox, or nil.
func (p *pool) take() (inbox chan job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	switch p.taken++; {
	case last < 0:
	case p.taken%oldestEvery == 0:
		inbox, p.idle = p.idle[0], p.idle[1:]
	default:
		inbox, p.idle = p.idle[last], p.idle[:last]
	}
	return inbox
}

// offer makes a connection idle, unless the pool is closed.
func (p *pool) offer(inbox chan job) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		p.idle = append(p.idle, inbox)
	}
	return !p.closed
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.idle, p.closed = nil, true
}

// dispatch hands a job to an idle connection or a new one. It never waits,
// since that would close the loop.
func (r *Run) dispatch(ctx context.Context, p *pool, j job) {
	if inbox := p.take(); inbox != nil {
		inbox <- j
		return
	}
	if p.reserve() {
		first := j // Only this copy escapes to the heap.
		r.workers.Go(func() { r.work(ctx, p, p.gateway.Conn(answerTimeout), &first) })
		return
	}
	now := r.Elapsed()
	r.record(&history.Attempt{
		Request: j.Request, Answer: history.Answer{Code: history.Dropped},
		Try: j.try, From: p.gateway.site, Sent: now, Received: now,
	})
	r.requests.Done()
}

func (r *Run) work(ctx context.Context, p *pool, conn *caller.Conn, first *job) {
	defer conn.Close()
	breaks := p.gateway.breaks.Load()
	if first != nil {
		r.serve(ctx, p.gateway, conn, *first)
	}
	for inbox := make(chan job, 1); p.offer(inbox); {
		j, ok := <-inbox
		if !ok {
			return
		}
		if now := p.gateway.breaks.Load(); now != breaks {
			breaks = now
			conn.Close()
		}
		r.serve(ctx, p.gateway, conn, j)
	}
}

// attempt sends a job once and records the outcome.
func (r *Run) attempt(ctx context.Context, g *gateway, conn *caller.Conn, j job) (code history.Code, retryAfter time.Duration) {
	a := history.Attempt{Request: j.Request, Try: j.try, From: g.site}
	var hold time.Duration
	a.Sent = r.Elapsed()
	if r.opts.storming(a.Sent) && j.Purpose != history.Probe {
		hold = stormPatience
	}
	response, err := conn.Send(ctx, r.client.Run, &j.Request, hold)
	a.Received = r.Elapsed()
	switch {
	case err == nil:
		a.Answer, retryAfter = response.Answer(j.Op), response.RetryAfter
		a.Site = r.out.Site(response.Site)
	case errors.Is(err, caller.ErrUnsent):
		a.Code = history.Unsent
	default:
		a.Code = history.NoAnswer
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			g.breaks.Add(1)
		}
	}
	if epoch := &r.epochs[a.Cell]; a.Code.Served() && epoch.Load() < uint64(a.Epoch) {
		epoch.Store(uint64(a.Epoch))
	}
	r.record(&a)
	return a.Code, retryAfter
}

// pick chooses a gateway as an edge load balancer would, steering away from
// those that are not ready.
func (r *Run) pick(gateways []*gateway) *gateway {
	g := gateways[rand.IntN(len(gateways))]
	if r.opts.Balanced && g.unready.Load() {
		if i := slices.IndexFunc(r.gateways, func(g *gateway) bool { return !g.unready.Load() }); i >= 0 {
			return r.gateways[i]
		}
	}
	for tries := 0; tries < 8 && g.unready.Load() && rand.Float64() > unreadyShare; tries++ {
		g = gateways[rand.IntN(len(gateways))]
	}
	return g
}

// watch follows a gateway's readiness until the run stops.
func (r *Run) watch(g *gateway, every time.Duration) {
	ctx := r.stopping
	conn := g.Conn(time.Second)
	defer conn.Close()
	for Sleep(ctx, every/2+rand.N(every)) {
		response, err := conn.Ready(ctx)
		g.unready.Store(err != nil || response.Status != http.StatusOK)
		if g.unready.Load() && r.opts.Balanced {
			g.breaks.Add(1)
		}
	}
}

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
