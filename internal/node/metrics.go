package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	maxScrapes = 4
	// A profile costs CPU, and a trace memory, for as long as it runs.
	maxProfiles       = 2
	maxProfileSeconds = 120
)

var metricsLimits = HTTPLimits{Conns: 32, PerSecond: 50}

func (n *Node) registerMetrics() {
	n.Metrics = prometheus.NewRegistry()
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics, build := promauto.With(n.Metrics), Build()
	metrics.NewGauge(prometheus.GaugeOpts{
		Name: "cellgate_build_info",
		Help: "Always 1. The labels describe the program and the node.",
		ConstLabels: prometheus.Labels{
			"version": build.Version, "commit": build.Commit, "node": n.Self.Name, "role": string(n.Self.Role), "site": n.Self.SiteName,
		},
	}).Set(1)
	n.reloadFailed = metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cellgate_config_reload_failed",
		Help: "1 while the files on disk are wrong and the node runs on older ones.",
	}, func() float64 { return float64(min(len(n.ReloadFailure()), 1)) })
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "cellgate_log_dropped_lines_total",
		Help: "Lines that were lost because standard error did not take them.",
	}, func() float64 { return float64(n.logQueue.dropped.Load()) })
	expiry := func(certificate string, at func() time.Time) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "cellgate_certificate_expiry_timestamp_seconds",
			Help:        "When the node's certificate, or the authority that signed it, runs out.",
			ConstLabels: prometheus.Labels{"certificate": certificate},
		}, func() float64 { return float64(at().Unix()) })
	}
	expiry("node", func() time.Time { return n.Credentials().Certificate.Leaf.NotAfter })
	expiry("ca", func() time.Time { return n.Credentials().AuthorityExpiry })
}

// serveMetrics serves on address, if there is one, until ctx ends.
func (n *Node) serveMetrics(ctx context.Context, address string) error {
	if address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	n.wg.Go(func() {
		if err := n.Serve(ctx, listener, n.metricsHandler(), metricsLimits); err != nil {
			n.Log.Error("metrics are no longer served", "error", err)
		}
	})
	return nil
}

// ReportReadiness has the metrics address answer /readyz, which until then fails. Ready must not wait long.
// A balancer can still connect there while a full gateway leaves new connections to the kernel.
func (n *Node) ReportReadiness(ready func() bool) { n.ready.Store(&ready) }

// ReportRoom has /readyz?room fail as well while hasRoom returns false.
func (n *Node) ReportRoom(hasRoom func() bool) { n.hasRoom.Store(&hasRoom) }

func (n *Node) metricsHandler() http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	// It depends on no other node, and passes while data is opened: a restart would only make those slower.
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if live := n.live.Load(); live != nil && !(*live)() {
			http.Error(w, "a worker is halted", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if ready := n.ready.Load(); ready == nil || !(*ready)() {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		} else if hasRoom := n.hasRoom.Load(); hasRoom != nil && r.URL.Query().Has("room") && !(*hasRoom)() {
			http.Error(w, "full", http.StatusServiceUnavailable)
		}
	})
	running := make(chan struct{}, maxProfiles)
	mux.HandleFunc("GET /debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
		// This server has no TLS, so it must not invite callers to send a token.
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // The zero address is not loopback.
		if !peer.Addr().IsLoopback() {
			http.Error(w, "profiles need a loopback connection", http.StatusForbidden)
			return
		}
		// Package pprof deals with what is not a number.
		if seconds, _ := strconv.ParseFloat(r.FormValue("seconds"), 64); seconds > maxProfileSeconds {
			http.Error(w, fmt.Sprintf("a profile may last %d seconds at most", maxProfileSeconds), http.StatusBadRequest)
			return
		}
		select {
		case running <- struct{}{}:
			defer func() { <-running }()
			profiles.ServeHTTP(w, r)
		default:
			http.Error(w, "too many profiles at once", http.StatusTooManyRequests)
		}
	})
	return mux
}

// ReportLiveness has /healthz ask live, which must not wait.
func (n *Node) ReportLiveness(live func() bool) { n.live.Store(&live) }
