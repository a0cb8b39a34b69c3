package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// hedgeAfter is the silence after which a call is sent to another site as well. It is about as long as the
	// cluster takes to give up a site. Each further hedge waits twice as long, and maxInFlight attempts are open at most.
	hedgeAfter  = 600 * time.Millisecond
	maxInFlight = 3
	// The first hedge goes from hedgeSoonest on, which is above the slowest calm write, if the gateway has answered no
	// call at all for quietTime. So it is there when the cell reopens, while a gateway that is only busy causes no more.
	hedgeSoonest = 2 * quietTime
	quietTime    = hedgeAfter / 4
	// promptAttempts is how many of a call's attempts may go elsewhere without a backoff.
	promptAttempts = 5
)

// call is one use of the API, which may take several attempts.
type call struct {
	method, path, key string
	body              any
	// account and pathKey are the names in the path, escaped as they are there.
	account, pathKey string
	ifMatch          string
	// terms is the body of a keyed write, and wait says that its answer waits for the settlement.
	terms *terms
	wait  bool
	// began, if set, is when an earlier call began whose time for retries this one shares.
	began time.Time
	// pending says that the write has been answered, and is repeated only to wait for its settlement.
	pending bool
	// bulk says that it is slow by nature, and so is never hedged.
	bulk bool
	// heldFor is how long the gateway has been asked to hold it.
	heldFor time.Duration
	// stays says that it is for events, and goes first to the client's eventSource.
	stays bool
	// invalid, if set, says why the call must not be sent.
	invalid string
}

func (w call) unsent(ctx context.Context) error {
	if w.invalid != "" {
		return &Error{Key: w.key, Code: ErrInvalidRequest, Detail: w.invalid}
	}
	return &Error{Key: w.key, Err: ctx.Err()}
}

// crowdedOut is the error of a call that got no place for its first attempt.
func (w call) crowdedOut(ctx context.Context) error {
	if ctx.Err() != nil {
		return w.unsent(ctx)
	}
	return &Error{Key: w.key, Code: ErrOverloaded, Detail: "this client has too many calls in flight", passing: true}
}

// attempts is the course of one call.
type attempts[T any] struct {
	client *Client
	call
	giveUp time.Time
	// tried has each attempt's gateway. The last had given heard answers when its attempt began.
	tried []*gateway
	heard uint64
	// ended gets the result of the attempt at each of the gateways inFlight.
	ended    chan result[T]
	inFlight []*gateway
	// unknown says that an attempt that has ended may take effect.
	unknown bool
	backoff time.Duration
	// place is where in the client's room the call has one, or nil.
	place places
}

type result[T any] struct {
	gateway *gateway
	answer  T
	failure *failure
}

// do makes attempts until one is answered for good, or there is no more time.
func do[T any](ctx context.Context, c *Client, w call) (answer T, err error) {
	w = w.inPocket(c.pocket)
	if w.invalid != "" || ctx.Err() != nil {
		return answer, w.unsent(ctx)
	}
	c.hedges.earn()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // That ends the attempts that have been outrun.
	a := attempts[T]{
		client: c, call: w, giveUp: cmp.Or(w.began, time.Now()).Add(c.config.RetryFor), ended: make(chan result[T], maxInFlight), backoff: firstBackoff,
	}
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(a.giveUp) {
		a.giveUp = deadline
	}
	if !a.enter(ctx, c.room.first, time.Now().Add(max(c.config.RetryFor, c.config.AttemptTimeout))) {
		return answer, w.crowdedOut(ctx)
	}
	for g := c.first(ctx, w); ; {
		a.begin(ctx, g)
		answer, f := a.await(ctx)
		if f == nil {
			return answer, nil
		}
		f.Unknown, f.Key, f.Attempts = a.unknown, w.key, len(a.tried)
		f.passing = f.retry
		var wait time.Duration
		g, wait = a.plan(f)
		if !f.retry || ctx.Err() != nil || time.Until(a.giveUp) < wait {
			return answer, &f.Error
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
		if ctx.Err() != nil || !a.enter(ctx, c.room.again, a.giveUp) {
			f.Err = cmp.Or(ctx.Err(), f.Err)
			return answer, &f.Error
		}
		if g == nil {
			g = c.next()
		}
	}
}

// enter takes a place for an attempt and its hedges. A call that only waits, for events or for a settlement,
// needs none. It is idle for long, and those for one closed cell could take every place.
func (a *attempts[T]) enter(ctx context.Context, p places, by time.Time) bool {
	if a.heldFor > 0 || a.pending || a.place != nil {
		return true
	}
	if p.take(ctx, by) {
		a.place = p
	}
	return a.place != nil
}

func (a *attempts[T]) leave() {
	if a.place != nil {
		a.place.release()
		a.place = nil
	}
}

func (a *attempts[T]) begin(ctx context.Context, g *gateway) {
	a.tried, a.heard = append(a.tried, g), g.answers.Load()
	a.inFlight = append(a.inFlight, g)
	go func() {
		r := result[T]{gateway: g}
		r.failure = a.client.attempt(ctx, g, a.call, &r.answer)
		switch {
		case r.failure == nil || !r.failure.ofGateway:
			g.answers.Add(1)
			g.failed.Store(nil)
		case r.failure.retry && ctx.Err() == nil:
			g.avoid()
		}
		a.ended <- r
	}()
}

// await returns the first answer that settles the call, or else a failure once no
// attempt is in flight. Meanwhile it hedges.
func (a *attempts[T]) await(ctx context.Context) (none T, last *failure) {
	silence, first := time.NewTimer(a.heldFor+quietTime), patience{gateway: a.inFlight[0], waits: a.wait || a.stays}
	defer silence.Stop()
	for len(a.inFlight) > 0 {
		select {
		case <-silence.C:
			if first.lasts() {
				silence.Reset(quietTime)
			} else if last == nil || last.retry {
				a.hedge(ctx, first.quiet && len(a.tried) == 1)
				silence.Reset(hedgeAfter << (len(a.inFlight) - 1))
			}
		case r := <-a.ended:
			a.leave() // Any further hedge is a retry.
			a.inFlight = slices.DeleteFunc(a.inFlight, func(g *gateway) bool { return g == r.gateway })
			f := r.failure
			if f == nil {
				if a.stays {
					a.client.notePage(a.tried[0], r.gateway, any(r.answer).(lagging))
				}
				return r.answer, nil
			}
			// A refusal speaks only for its own attempt, so doubt stays until the
			// key's recorded result ends it.
			harmless := a.method == http.MethodGet || f.Code.recorded()
			a.unknown = (a.unknown || f.Unknown) && !harmless
			if harmless && !f.retry {
				return none, f
			}
			if last == nil || last.retry {
				last = f
			}
			if f.retryAfter > 0 {
				silence.Reset(f.retryAfter)
			}
		}
	}
	return none, last
}

// patience times a call's first hedge.
type patience struct {
	gateway *gateway
	// waits says that the call waits for a settlement or for events, and so can be slower than hedgeSoonest in a calm.
	waits bool
	spent time.Duration
	// heard is the gateway's count of answers, a quietTime ago.
	heard uint64
	// quiet says that it has answered no call since the look before.
	quiet bool
}

// lasts is called after each quietTime. Once it has reported false, it always does.
func (p *patience) lasts() bool {
	before := p.heard
	p.spent, p.heard = p.spent+quietTime, p.gateway.answers.Load()
	p.quiet = p.heard == before
	if p.spent >= hedgeSoonest && p.quiet && !p.waits {
		p.spent = hedgeAfter
	}
	return p.spent < hedgeAfter
}

// hedge adds an attempt at another site. Those in flight go on, since a sound gateway
// is also silent while it holds a request through a failover. Only a call's first way out of a quiet gateway is free of the budget.
func (a *attempts[T]) hedge(ctx context.Context, free bool) {
	if a.bulk || len(a.inFlight) == maxInFlight || time.Now().After(a.giveUp) {
		return
	}
	if latest := a.tried[len(a.tried)-1]; latest.answers.Load() == a.heard {
		latest.avoid() // It has answered no other call either.
	}
	if g := a.client.elsewhere(a.inFlight); g != nil && a.enter(ctx, a.client.room.again, time.Now()) && (free || a.client.hedges.spend()) {
		a.begin(ctx, g)
	}
}

// plan says where and when to try again. A nil gateway means the next in turn.
func (a *attempts[T]) plan(f *failure) (*gateway, time.Duration) {
	if f.ofGateway && len(a.tried) < promptAttempts {
		if g := a.client.elsewhere(a.tried); g != nil {
			return g, 0
		}
	}
	wait := f.retryAfter + rand.N(a.backoff+f.retryAfter/2)
	a.backoff = min(2*a.backoff, maxBackoff)
	return nil, wait
}
