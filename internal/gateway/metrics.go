package gateway

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
)

const metricPrefix = "cellgate_gateway_"

// An application may build its codes from what callers send, and each label takes memory for ever.
// So a code is cut to maxCodeBytes, and those after the first maxCodes share the label "other".
const maxCodes, maxCodeBytes = 256, 64

// meters are the gateway's metrics. A request touches one counter and one
// histogram; the rest are read from the dispatcher when they are scraped.
type meters struct {
	factory       promauto.Factory
	readings      node.Readings
	requests      *prometheus.CounterVec
	reads, writes prometheus.Observer
	tally         tally
	// codes has the labels in use, and may grow to room. Guarded by mu.
	codes map[string]bool
	room  int
	mu    sync.RWMutex
}

func newMeters(registry prometheus.Registerer, d *driver) *meters {
	m := &meters{codes: map[string]bool{}, factory: promauto.With(registry), readings: node.Readings{Registry: registry, Prefix: metricPrefix}}
	// Alerts go by the gateway's own failures, so no application may crowd those out.
	for _, p := range append([]*problem{errInternal}, refusals[:]...) {
		if p != nil {
			m.codes[p.Code] = true
		}
	}
	m.room = len(m.codes) + maxCodes
	m.requests = m.factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "requests_total",
		Help: `Requests answered, by endpoint and by the answer's code, or "ok".`,
	}, []string{"endpoint", "code"})
	seconds := m.factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "request_seconds",
		Help:    "Time from reading a request for a cell to having its answer.",
		Buckets: []float64{.001, .005, .025, .05, .075, .1, .15, .2, .3, .5, .75, 1, 2, 5},
	}, []string{"kind"})
	m.reads, m.writes = seconds.WithLabelValues("read"), seconds.WithLabelValues("write")
	m.watchDispatcher(d)
	return m
}

func (m *meters) count(e *endpoint, p *problem, took time.Duration) {
	m.counter(e, p).Inc()
	switch {
	case e == nil || !e.needsCell():
		return
	case e.Kind != cellgate.Read:
		m.writes.Observe(took.Seconds())
	default:
		m.reads.Observe(took.Seconds())
	}
	m.tally.count(p, took)
}

// counter looks up an endpoint's successes only once, since that costs more than the rest of counting.
func (m *meters) counter(e *endpoint, p *problem) prometheus.Counter {
	name, code := "none", "ok"
	if e != nil {
		name = e.Name
	}
	if p != nil {
		code = m.label(p.Code)
	}
	if e == nil || p != nil {
		return m.requests.WithLabelValues(name, code)
	}
	if e.successes.Load() == nil {
		e.successes.Store(new(m.requests.WithLabelValues(name, code)))
	}
	return *e.successes.Load()
}

// label returns the label for a code. The library panics on one that is not UTF-8.
func (m *meters) label(code string) string {
	code = strings.ToValidUTF8(code[:min(len(code), maxCodeBytes)], "\uFFFD")
	m.mu.RLock()
	known := m.codes[code]
	m.mu.RUnlock()
	if known {
		return code
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.codes) >= m.room {
		return "other"
	}
	code = strings.Clone(code)
	m.codes[code] = true
	return code
}

func (m *meters) watchDispatcher(d *driver) {
	read := m.readings
	read.Counter("attempts", "Attempts sent to stores.", func() uint64 { return d.stats().Attempts })
	read.Counter("resent", "Attempts after a request's first.", func() uint64 { return d.stats().Resent })
	read.Counter("early", "Attempts sent to a next home before it opened.", func() uint64 { return d.stats().Early })
	read.Counter("held", "Requests that waited for a switch.", func() uint64 { return d.stats().Held })
	read.Counter("merged", "Requests that joined an equal held write.", func() uint64 { return d.stats().Merged })
	read.Counter("shed", "New requests refused because their store, or the path to it, was full.", func() uint64 { return d.stats().Shed })
	read.Counter("full", "Requests refused because too many were waiting.", func() uint64 { return d.stats().Full })
	read.Counter("route_queries", "Questions and probes sent to stores.", func() uint64 { return d.stats().Queries })
	read.Counter("detours", "Times that a store had to be reached through another.", func() uint64 { return d.stats().Detours })

	read.Gauge("waiting", "Requests held or in flight.", func() float64 { return float64(d.stats().Waiting) })
	read.Flag("ready", "1 if most homes can be reached.", d.ready)
	read.Gauge("epoch_sum", "The sum of the cells' epochs, modulo 2^53. A gateway whose sum differs from the others' has old routes.", func() float64 {
		var sum uint64
		for _, r := range d.routes() {
			sum += uint64(r.Epoch)
		}
		return float64(sum % (1 << 53)) // A larger float would hide a difference of one.
	})
}
