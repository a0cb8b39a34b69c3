package gateway

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

var errOldConfig = refusals[route.Unavailable].because("this gateway had started on an old configuration, and the request was not applied")

// receiver returns the handler of the gateway's messages.
//
// A gateway may start on an old configuration, and hold requests with tokens that have
// been withdrawn. The cluster's roster comes before its first message. If that is news, what is held
// is refused. None of it has been sent, since no route is known.
func (g *gateway) receiver() wire.Handler {
	var first sync.Once
	started := g.config()
	g.unheard.Store(true)
	return func(from msg.Addr, batch []msg.Message) {
		first.Do(func() {
			g.unheard.Store(false)
			if g.config() != started {
				g.refuseHeld()
			}
			g.nameHeld()
		})
		g.shards.Post(from, batch)
	}
}

func (g *gateway) refuseHeld() {
	g.shards.Renew(func(d *dispatcher) { d.endAll(func(*exchange) *problem { return errOldConfig }) })
}

// nameHeld gives the requests that are held their callers, if the cluster's version lets it.
func (g *gateway) nameHeld() {
	g.shards.Tell(func(d *dispatcher, _ time.Duration) {
		d.Reword(func(caller route.Caller) []byte {
			if x, ok := caller.(*exchange); ok {
				return x.maybeName()
			}
			return nil
		})
	})
}

// maybeName returns the request's new body, or nil if it stays as it is. It is called within a step, before any attempt.
func (x *exchange) maybeName() []byte {
	if x.namedBody == nil || x.gateway.version() < cellgate.V2 {
		return nil
	}
	x.request.Body, x.namedBody = x.namedBody, nil
	return x.request.Body
}

// bodyFor returns the body that the request has for a caller, and leaves it to be parsed again.
func (r *request) bodyFor(caller cellgate.Caller, e *endpoint, regions cellgate.Regions) []byte {
	headers, text, own := r.headers, r.text, r.caller
	r.caller = caller
	parsed, _, _ := r.parse(e, regions)
	r.headers, r.text, r.caller, r.query = headers, text, own, r.query[:0]
	return parsed.Body
}
