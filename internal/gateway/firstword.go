package gateway

import (
	"sync"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

var errOldConfig = refusals[route.Unavailable].because("this gateway had started on an old configuration, and the request was not applied")

// receiver returns the handler of the gateway's messages.
//
// A gateway keeps nothing on disk, so it may start on an old file, and hold requests with tokens that have
// been withdrawn. The cluster's revocations come before its first message. If they are news, what is held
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
		})
		g.shards.Post(from, batch)
	}
}

func (g *gateway) refuseHeld() {
	g.shards.Renew(func(d *dispatcher) { d.endAll(func(*exchange) *problem { return errOldConfig }) })
}
