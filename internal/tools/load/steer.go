package load

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const (
	// Each gateway's readiness is asked every readyEvery, or less often if that
	// would be more than one question in each readyGap.
	readyEvery, readyGap = 250 * time.Millisecond, 5 * time.Millisecond
	// unreadyShare is how much of its traffic a gateway keeps while it is not
	// ready. A cut-off site is where a stale answer would come from, so it is
	// never left alone.
	unreadyShare = 0.05
)

// gateway is what the run knows about one gateway.
type gateway struct {
	*caller.Endpoint
	url, siteName string
	site          history.Site
	unready       atomic.Bool
	// breaks counts broken connections. After one, the rest are dialled afresh,
	// so that a gateway's crash fails the requests that it had in flight, and
	// not one more on each idle connection.
	breaks atomic.Uint64

	traffic, probes pool
	// attempts counts those in progress. Only the loop touches it.
	attempts int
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
	if r.opts.LeastBusy {
		site := r.bySite[g.siteName]
		if other := site[rand.IntN(len(site))]; other.attempts < g.attempts && !other.unready.Load() {
			return other
		}
	}
	return g
}

// readyElsewhere draws a ready gateway of another site. It is nil if a few draws find none.
func (r *Run) readyElsewhere(from *gateway) *gateway {
	for range 16 {
		if g := r.gateways[rand.IntN(len(r.gateways))]; g.site != from.site && !g.unready.Load() {
			return g
		}
	}
	return nil
}

// watch follows a gateway's readiness until the run stops.
func (r *Run) watch(g *gateway, every time.Duration) {
	ctx := r.stopping
	conn := g.Conn(time.Second)
	defer conn.Close()
	for clock.Sleep(ctx, every/2+rand.N(every)) {
		response, err := conn.Ready(ctx)
		g.unready.Store(err != nil || response.Status != http.StatusOK)
		if g.unready.Load() && r.opts.Balanced {
			g.breaks.Add(1)
		}
	}
}
