package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admission/quota"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// askTime is the longest that an ask for permits keeps requests waiting. It is about the longest failover.
	askTime = 500 * time.Millisecond
	// A token's bucket is at the home of the first of askCells cells that is not stuck. They lie askStride apart, to span regions.
	askCells, askStride = 3, 85
)

var errRate = &problem{429, "rate_limited", "the token is past its rate, and the request was not applied; send it again later"}

// limiter holds one token's requests at this gateway to what its store permits: see package quota.
type limiter struct {
	gateway *gateway
	token   string

	mu        sync.Mutex
	allowance quota.Allowance
	// counted is the configuration whose gateways the allowance has.
	counted *config.Cluster
	waiting []*exchange
}

func (g *gateway) limiterOf(token config.TokenKind) *limiter {
	l, found := g.limiters.Load(token)
	if !found {
		l, _ = g.limiters.LoadOrStore(token, &limiter{gateway: g, token: string(token)})
	}
	return l.(*limiter)
}

func (l *limiter) now() time.Duration { return time.Since(l.gateway.shards.Origin) }

// take judges a request. One that is to wait is the limiter's from then on.
func (l *limiter) take(x *exchange) quota.Verdict {
	l.mu.Lock()
	defer l.mu.Unlock()
	if cfg := l.gateway.config(); cfg != l.counted {
		l.counted, l.allowance.Gateways = cfg, max(len(cfg.Gateways()), 1)
	}
	l.allowance.Rate = x.rate
	now := l.now()
	verdict := l.allowance.Take(now)
	if verdict == quota.Wait {
		l.waiting = append(l.waiting, x)
	}
	if ask, due := l.allowance.Ask(now); due {
		x.socket.Go(func() { l.replenish(ask) })
	}
	return verdict
}

// replenish asks until no more is due, and sends on or refuses the requests that have waited.
func (l *limiter) replenish(ask msg.Permits) {
	for due := true; due; {
		granted, answered := l.ask(ask)
		var pass, refuse int
		l.mu.Lock()
		if answered {
			pass, refuse = l.allowance.Answer(l.now(), granted)
		} else {
			pass, refuse = l.allowance.Fail(l.now())
		}
		ended := slices.Clone(l.waiting[:pass+refuse])
		l.waiting = slices.Delete(l.waiting, 0, len(ended))
		ask, due = l.allowance.Ask(l.now())
		l.mu.Unlock()
		for i, x := range ended {
			if i < pass && !x.deserted() {
				x.driver.submit(x)
			} else {
				x.respond(errRate)
			}
		}
	}
}

// permitCall is the route.Caller of an ask.
type permitCall chan route.Answer

func (c permitCall) Answer(a route.Answer) { c <- a }
func (permitCall) Gone() bool              { return false }

func (l *limiter) ask(permits msg.Permits) (granted int, answered bool) {
	permits.Token = l.token
	request := route.Request{Cell: cell.Of(l.token), Permit: true, Urgent: true, Timeout: askTime, Cost: 1, Body: permits.Encode()}
	late := time.After(askTime) // A dispatcher that is renewed answers only its exchanges.
	for range askCells {
		call := make(permitCall, 1)
		l.gateway.shards.First.Step(func(d *dispatcher, now time.Duration) { d.Submit(now, request, call) })
		select {
		case a := <-call:
			if a.Outcome == route.Served {
				return msg.DecodePermits(a.Body).Count, true
			}
		case <-late:
			return 0, false
		}
		request.Cell += askStride
	}
	return 0, false
}
