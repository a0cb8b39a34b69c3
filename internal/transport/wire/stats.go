package wire

import (
	"errors"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/node"
)

type dropReason int

const (
	dropNoRoute dropReason = iota
	dropLinkDown
	dropQueueFull
	dropTooLarge
	dropReasons
)

var dropNames = [dropReasons]string{"no_route", "link_down", "queue_full", "too_large"}

// logInterval is the least time between two log lines of one kind. A cut breaks
// hundreds of links, and strangers choose how often they knock.
const logInterval = 5 * time.Second

// stats reports to the node's metrics and log.
type stats struct {
	node       *node.Node
	collectors []prometheus.Collector

	dropped        [dropReasons]prometheus.Counter
	links          *prometheus.GaugeVec
	relayed        prometheus.Counter
	skipped        prometheus.Counter
	failures       struct{ dial, refused, silent, closed, violation failure }
	ignoredRosters rate.Sometimes
}

// failure counts one kind of event, and logs a few of them.
type failure struct {
	count prometheus.Counter
	log   rate.Sometimes
}

func newStats(n *node.Node) *stats {
	s := &stats{node: n, ignoredRosters: rate.Sometimes{Interval: logInterval}}
	dropped := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "cellgate_wire_dropped_messages_total", Help: "Messages dropped before they were written.",
	}, []string{"reason"})
	failures := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "cellgate_wire_failures_total", Help: "Connections that could not be made, were refused or were lost.",
	}, []string{"reason"})
	s.links = prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cellgate_wire_links", Help: "Connections that are up, by the role of the peer.",
	}, []string{"peer"})
	s.relayed = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "cellgate_wire_relayed_messages_total", Help: "Messages passed on for other nodes.",
	})
	s.skipped = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "cellgate_wire_skipped_total", Help: "Frames and messages of kinds that only a later release knows.",
	})
	for reason, name := range dropNames {
		s.dropped[reason] = dropped.WithLabelValues(name)
	}
	f := &s.failures
	for name, kind := range map[string]*failure{
		"dial": &f.dial, "refused": &f.refused, "silent": &f.silent, "closed": &f.closed, "violation": &f.violation,
	} {
		kind.count, kind.log.Interval = failures.WithLabelValues(name), logInterval
	}
	s.collectors = []prometheus.Collector{dropped, failures, s.links, s.relayed, s.skipped}
	n.Metrics.MustRegister(s.collectors...)
	return s
}

func (s *stats) unregister() {
	for _, c := range s.collectors {
		s.node.Metrics.Unregister(c)
	}
}

func (s *stats) drop(reason dropReason, messages int) { s.dropped[reason].Add(float64(messages)) }

func (s *stats) report(f *failure, what string, details ...any) {
	f.count.Inc()
	f.log.Do(func() { s.node.Log.Warn(what, details...) })
}

func (s *stats) dialFailed(p *peer, err error) {
	s.report(&s.failures.dial, "cannot connect", "peer", p.identity.Name, "address", (*p.addresses.Load())[0], "error", err)
}

func (s *stats) rosterIgnored(p *peer, err error) {
	s.ignoredRosters.Do(func() { s.node.Log.Warn("a peer's roster is ignored", "peer", p.identity.Name, "error", err) })
}

func (s *stats) refused(from net.Addr, err error) {
	s.node.NoteRefusal(from, err)
	s.report(&s.failures.refused, "connection refused", "address", from.String(), "error", err)
}

func (s *stats) lost(c *conn, cause error) {
	kind, peer := &s.failures.closed, "a gateway"
	switch {
	case errors.Is(cause, errProtocol):
		kind = &s.failures.violation
	case errors.Is(cause, errSilent):
		kind = &s.failures.silent
	}
	if c.link != nil {
		peer = c.link.peer.identity.Name
	}
	s.report(kind, "connection lost", "peer", peer, "address", c.socket.RemoteAddr().String(), "lane", c.lane, "error", cause)
}
