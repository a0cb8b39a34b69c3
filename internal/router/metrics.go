package router

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
)

// registerMetrics has each figure read from the core when it is scraped.
func (r *router) registerMetrics() {
	read := node.Readings{Registry: r.node.Metrics, Prefix: "cellgate_router_"}
	stats := func() (s route.Stats) {
		r.step(func(time.Duration) { s = r.core.Stats() })
		return s
	}
	read.Counter("forwarded", "Attempts passed on.", func() uint64 { return stats().Attempts })
	read.Counter("redirected", "Attempts refused for an old epoch, with the newer route.", func() uint64 { return stats().Redirected })
	read.Counter("lost", "Attempts that had been passed to a next hop which then failed.", func() uint64 { return stats().Lost })
	read.Counter("shed", "Attempts refused because the path to the next hop was full.", func() uint64 { return stats().Shed })
	read.Counter("full", "Attempts refused because too many were unanswered.", func() uint64 { return stats().Full })
	read.Counter("detours", "Times that a store had to be reached through another, or a router was given up.", func() uint64 { return stats().Detours })
	read.Gauge("waiting", "Attempts passed on and not yet answered.", func() float64 { return float64(stats().Waiting) })
	read.Gauge("window_seconds", "How long messages are gathered at present.", func() float64 { return r.window.Get().Seconds() })
	read.Flag("ready", "1 if every cell that is promised writes can be reached.", func() (ready bool) {
		r.step(func(time.Duration) { ready = r.core.Ready() })
		return ready
	})
}
