package router

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ferrowise/cellgate/internal/gateway/route"
)

const metricPrefix = "cellgate_router_"

// registerMetrics has each figure read from the core when it is scraped.
func (r *router) registerMetrics() {
	factory := promauto.With(r.node.Metrics)
	stats := func() (s route.Stats) {
		r.step(func(time.Duration) { s = r.core.Stats() })
		return s
	}
	counter := func(name, help string, read func(route.Stats) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help}, func() float64 { return float64(read(stats())) })
	}
	gauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, read)
	}
	counter("forwarded", "Attempts passed on.", func(s route.Stats) uint64 { return s.Attempts })
	counter("redirected", "Attempts refused for an old epoch, with the newer route.", func(s route.Stats) uint64 { return s.Redirected })
	counter("lost", "Attempts that had been passed to a next hop which then failed.", func(s route.Stats) uint64 { return s.Lost })
	counter("queued", "Attempts that waited for the next hop's window.", func(s route.Stats) uint64 { return s.Queued })
	counter("shed", "Attempts refused because they had waited too long for it.", func(s route.Stats) uint64 { return s.Shed })
	counter("full", "Attempts refused because too many were unanswered.", func(s route.Stats) uint64 { return s.Full })
	counter("detours", "Times that a store had to be reached through another, or a router was given up.", func(s route.Stats) uint64 { return s.Detours })
	gauge("waiting", "Attempts passed on and not yet answered.", func() float64 { return float64(stats().Waiting) })
	gauge("window_seconds", "How long messages are gathered at present.", func() float64 { return r.window.Get().Seconds() })
	gauge("ready", "1 if every cell that is promised writes can be reached.", func() (ready float64) {
		r.step(func(time.Duration) {
			if r.core.Ready() {
				ready = 1
			}
		})
		return ready
	})
}
