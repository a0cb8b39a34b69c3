package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Readings registers metrics that are read when they are scraped, and so cost nothing in between.
type Readings struct {
	Registry prometheus.Registerer
	// Prefix starts each name.
	Prefix string
}

// Counter registers a count, whose name gets the suffix "_total".
func (r Readings) Counter(name, help string, read func() uint64) {
	opts := prometheus.CounterOpts{Name: r.Prefix + name + "_total", Help: help}
	promauto.With(r.Registry).NewCounterFunc(opts, func() float64 { return float64(read()) })
}

// Gauge registers a value that goes up and down.
func (r Readings) Gauge(name, help string, read func() float64) {
	promauto.With(r.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: r.Prefix + name, Help: help}, read)
}

// Flag registers a gauge that is 1 or 0.
func (r Readings) Flag(name, help string, read func() bool) {
	r.Gauge(name, help, func() float64 {
		if read() {
			return 1
		}
		return 0
	})
}
