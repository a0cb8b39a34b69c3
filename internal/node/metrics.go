package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ferrowise/cellgate/internal/config"
)

// Limits on the metrics server, which anyone on the network can reach.
const (
	maxScrapes     = 4
	maxHeaderBytes = 16 << 10
	requestTimeout = 10 * time.Second
	idleTimeout    = 2 * time.Minute
)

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
	n.reloadFailed = metrics.NewGauge(prometheus.GaugeOpts{
		Name: "cellgate_config_reload_failed",
		Help: "1 while the files on disk are wrong and the node runs on older ones.",
	})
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
	server := &http.Server{
		Handler:        n.metricsHandler(),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ReadTimeout:    requestTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
	}
	n.wg.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Log.Error("metrics are no longer served", "error", err)
		}
	})
	n.wg.Go(func() {
		<-ctx.Done()
		_ = server.Close() // Only the listener can fail to close, and it is done with.
	})
	return nil
}

func (n *Node) metricsHandler() http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
		// A profile costs CPU, so strangers may not ask for one.
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // The zero address is not loopback.
		if !peer.Addr().IsLoopback() && !n.Config().AcceptsHeader(config.AdminToken, r.Header.Get("Authorization")) {
			http.Error(w, "profiles need a loopback connection or the admin token", http.StatusForbidden)
			return
		}
		profiles.ServeHTTP(w, r)
	})
	return mux
}
