// Package gateway is the gateway process: an application's HTTP API in front of a
// route.Dispatcher. It keeps no state that matters, and makes no routing decision.
//
// A connection has no goroutine. It belongs to an event loop, of which there is one for
// each core that the load needs. Each has its own dispatcher. In a turn it takes the stores'
// replies and writes their answers, reads and parses new requests, and submits those
// together. Only a request that arrives in pieces borrows a goroutine.
//
// Package fasthttp parses requests, but its server is not used. That keeps some
// 12 KiB for each connection, all of which leaves the processor's caches while a
// request crosses to another site. Here a request borrows its memory to be read,
// and again to be answered, and so gets what the last one has just used.
package gateway

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/shard"
)

// The limits of the HTTP server.
const (
	// maxHeaderBytes leaves room for the 8 KiB of baggage that a tracing library may add.
	maxHeaderBytes = 16 << 10
	maxBodyBytes   = 1 << 20
	// smallBodyBytes is the most that a caller without a token may send.
	smallBodyBytes = 4 << 10
	// transferTimeout bounds the reading of a request and the writing of an answer.
	transferTimeout = 10 * time.Second
	// DefaultIdle is longer than most clients and balancers keep an idle connection.
	DefaultIdle = 5 * time.Minute

	defaultTimeout = 5 * time.Second
	maxTimeout     = time.Minute
)

// Options are what an operator may choose for one gateway.
type Options struct {
	// MaxConns bounds the client connections. Zero means as many as the limit
	// on open files allows, up to 65,536.
	MaxConns int
	// Drain is how long a stopping gateway goes on serving with /readyz failing,
	// so that balancers and clients can leave first.
	Drain time.Duration
	// Idle is how long a connection is kept with no request. Zero means DefaultIdle.
	Idle time.Duration
	// Slow is the time from which a request is logged. Zero means DefaultSlow.
	Slow time.Duration
}

// environment is what a gateway takes from its process.
type environment struct {
	// config returns the present configuration.
	config func() *config.Cluster
	// version returns the latest that the cluster is known to have.
	version func() cellgate.Version
	self    config.Node
	log     *slog.Logger
	metrics prometheus.Registerer
	links   shard.Config
	watch   *callWatch
	spans   *spans
}

type gateway struct {
	environment
	shards      *shard.Set[*dispatcher]
	app         cellgate.App
	api         *api
	options     Options
	clients     *eventloop.Server
	meters      *meters
	requests    *requestLog
	adminWrites adminWrites
	sampler     sampler
	events      eventPages
	// limiters has a *limiter for the name of each token that has a rate.
	limiters sync.Map
	// cells is the last table that was asked for, or nil.
	cells atomic.Pointer[cellTable]
	// large counts the large requests in progress, and multiplexed the HTTP/2 connections.
	large, multiplexed atomic.Int64
	// fullUntil is the time.Duration until which it counts as full.
	fullUntil atomic.Int64
	haste     haste
	strays    *rate.Limiter
	// thinned counts the connections that it has closed for being full.
	thinned atomic.Uint64
	// draining is set once the gateway has been told to stop.
	draining atomic.Bool
}

func newGateway(env environment, app cellgate.App, o Options) *gateway {
	if o.MaxConns == 0 {
		o.MaxConns = eventloop.MostConns()
	}
	o.Idle, o.Slow = cmp.Or(o.Idle, DefaultIdle), cmp.Or(o.Slow, DefaultSlow)
	g := &gateway{strays: newStrayHangUps(), environment: env, app: app, api: newAPI(app), options: o}
	g.shards, g.meters = shard.NewSet[*dispatcher](env.links), newMeters(env.metrics)
	g.requests, g.adminWrites.started = newRequestLog(g.meters), time.Now()
	g.events.complaints.Interval = time.Minute
	return g
}
