package router

import (
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// registerMetrics has each figure read from the core when it is scraped.
func (r *router) registerMetrics(loops *eventloop.Server) {
	read := node.Readings{Registry: r.node.Metrics, Prefix: "cellgate_router_"}
	read.Counter("forwarded", "Attempts passed on.", r.shards.Sum(func(s route.Stats) uint64 { return s.Attempts }))
	read.Counter("redirected", "Attempts refused for an old epoch, with the newer route.", r.shards.Sum(func(s route.Stats) uint64 { return s.Redirected }))
	read.Counter("lost", "Attempts that had been passed to a next hop which then failed.", r.shards.Sum(func(s route.Stats) uint64 { return s.Lost }))
	read.Counter("shed", "Attempts refused because the path to the next hop was full.", r.shards.Sum(func(s route.Stats) uint64 { return s.Shed }))
	read.Counter("full", "Attempts refused because too many were unanswered.", r.shards.Sum(func(s route.Stats) uint64 { return s.Full }))
	read.Counter("detours", "Times that a store had to be reached through another, or a router was given up.", r.shards.Sum(func(s route.Stats) uint64 { return s.Detours }))
	read.Gauge("waiting", "Attempts passed on and not yet answered.", func() float64 { return float64(r.shards.Waiting()) })
	read.Gauge("window_seconds", "How long messages are gathered at present.", func() float64 { return r.window.Get().Seconds() })
	read.Flag("ready", "1 if every cell that is promised writes can be reached.", r.shards.First.Ready)
	read.Gauge("loops", "Event loops in use: one for each core that the load needs.", func() float64 { return float64(loops.Loops()) })
}
