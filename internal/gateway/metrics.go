package gateway

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
)

const metricPrefix = "cellgate_gateway_"

// An application may build its codes from what callers send, and each label takes memory for ever.
// So a code is cut to maxCodeBytes, and those after the first maxCodes share the label "other".
const maxCodes, maxCodeBytes = 256, 64

var (
	requestsDesc = prometheus.NewDesc(metricPrefix+"requests_total", requestsHelp, []string{"endpoint", "code"}, nil)
	secondsDesc  = prometheus.NewDesc(metricPrefix+"request_seconds", "Time from reading a request for a cell to having its answer.", []string{"kind"}, nil)
)

const requestsHelp = `Requests answered, by endpoint and by the answer's code, or "ok".`

// meters are the gateway's metrics. Only problems are counted here. The rest is read from the loops when it is scraped.
type meters struct {
	gateway  *gateway
	factory  promauto.Factory
	readings node.Readings
	problems *prometheus.CounterVec
	// codes has the labels in use, and may grow to room. Guarded by mu.
	codes map[string]bool
	room  int
	mu    sync.RWMutex
}

func newMeters(registry prometheus.Registerer) *meters {
	m := &meters{codes: map[string]bool{}, factory: promauto.With(registry), readings: node.Readings{Registry: registry, Prefix: metricPrefix}}
	// Alerts go by the gateway's own failures, so no application may crowd those out.
	for _, p := range append([]*problem{errInternal}, refusals[:]...) {
		if p != nil {
			m.codes[p.Code] = true
		}
	}
	m.room = len(m.codes) + maxCodes
	m.problems = prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "requests_total", Help: requestsHelp}, []string{"endpoint", "code"})
	return m
}

func (m *meters) count(x *exchange, p *problem, took time.Duration) {
	name := "none"
	if x.endpoint != nil {
		name = x.endpoint.Name
		x.driver.core.counts.count(x, p, took)
	}
	if p != nil {
		m.problems.WithLabelValues(name, m.label(p.Code)).Inc()
	}
}

// Describe implements prometheus.Collector.
func (m *meters) Describe(all chan<- *prometheus.Desc) {
	all <- requestsDesc
	all <- secondsDesc
}

// Collect implements prometheus.Collector.
func (m *meters) Collect(all chan<- prometheus.Metric) {
	m.problems.Collect(all)
	endpoints := m.gateway.api.endpoints
	total := counts{successes: make([]uint64, len(endpoints))}
	for d := range m.gateway.shards.Cores {
		d.counts.addTo(&total)
	}
	byName := map[string]uint64{} // Endpoints may share a name.
	for i, n := range total.successes {
		byName[endpoints[i].Name] += n
	}
	for name, n := range byName {
		if n > 0 {
			all <- prometheus.MustNewConstMetric(requestsDesc, prometheus.CounterValue, float64(n), name, "ok")
		}
	}
	all <- total.reads.metric("read")
	all <- total.writes.metric("write")
}

func (h *histogram) metric(kind string) prometheus.Metric {
	var count uint64
	upTo := map[float64]uint64{}
	for i, bound := range timeBuckets {
		count += h.buckets[i]
		upTo[bound] = count
	}
	return prometheus.MustNewConstHistogram(secondsDesc, count+h.buckets[len(timeBuckets)], h.sum, upTo, kind)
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
	if len(m.codes) >= m.room || code == "ok" {
		return "other"
	}
	code = strings.Clone(code)
	m.codes[code] = true
	return code
}

func (m *meters) watch(g *gateway) {
	m.gateway = g
	g.metrics.MustRegister(m)
	read := m.readings
	read.Gauge("connections", "Client connections that are open.", func() float64 { return float64(g.clients.Conns()) })
	read.Gauge("http2_connections", "Those of them that speak HTTP/2.", func() float64 { return float64(g.multiplexed.Load()) })
	read.Gauge("loops", "Event loops that serve them: one for each core that the load needs.", func() float64 { return float64(g.clients.Loops()) })
	read.Counter("crowded", "Times that it began to keep new connections out, for want of time.", g.clients.Crowds)
	read.Counter("thinned", "Connections closed after an answer, because requests waited too long to be read.", g.thinned.Load)

	counter := func(name, help string, count func(route.Stats) uint64) {
		read.Counter(name, help, g.shards.Sum(count))
	}
	counter("attempts", "Attempts sent to stores.", func(s route.Stats) uint64 { return s.Attempts })
	counter("resent", "Attempts after a request's first.", func(s route.Stats) uint64 { return s.Resent })
	counter("early", "Attempts sent to a next home before it opened.", func(s route.Stats) uint64 { return s.Early })
	counter("standby_reads", "Reads sent to a standby.", func(s route.Stats) uint64 { return s.AtStandby })
	counter("passed_home", "Reads sent to the home after their standby had not answered them.", func(s route.Stats) uint64 { return s.PassedHome })
	counter("held", "Requests that waited for a switch.", func(s route.Stats) uint64 { return s.Held })
	counter("shed", "New requests refused because their store, or the path to it, was full.", func(s route.Stats) uint64 { return s.Shed })
	counter("full", "Requests refused because too many were waiting.", func(s route.Stats) uint64 { return s.Full })
	counter("route_queries", "Questions and probes sent to stores.", func(s route.Stats) uint64 { return s.Queries })
	counter("detours", "Times that a store had to be reached through another.", func(s route.Stats) uint64 { return s.Detours })

	read.Gauge("waiting", "Requests held or in flight.", func() float64 { return float64(g.shards.Waiting()) })
	read.Flag("ready", "1 if most homes can be reached.", g.shards.First.Ready)
	read.Gauge("epoch_sum", "The sum of the cells' epochs, modulo 2^53. A gateway whose sum differs from the others' has old routes.", func() float64 {
		var sum uint64
		for _, r := range g.routes() {
			sum += uint64(r.Epoch)
		}
		return float64(sum % (1 << 53)) // A larger float would hide a difference of one.
	})
}
