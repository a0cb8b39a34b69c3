package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/admission/quota"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/node/tracing"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/shard"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eventually waits for something that a goroutine of the gateway is about to do.
func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// fakeCluster plays every member and store. All cells share one route, and each
// runs the real wallet on a state in memory.
type fakeCluster struct {
	mu sync.Mutex
	// route changes under both locks.
	routeMu  sync.Mutex
	route    cell.Route
	states   [cell.Count]kv.Memory
	machines [cell.Count]*wallet.Machine
	position cell.Position
	// spoil, if set, may change a reply, or lose it by returning false.
	spoil func(*msg.Reply) bool
	// buckets gives permits, unless mute is set.
	buckets quota.Buckets
	mute    atomic.Bool
	events  fakeEvents
	// trace and roster are those of the last request to be run.
	trace  *msg.Trace
	roster cell.RosterTag
}

func newFakeCluster(t *cell.Topology) *fakeCluster {
	stores := t.Stores()
	return &fakeCluster{route: cell.Route{Epoch: 5, State: cell.Serving, Home: stores[1].ID, Standby: stores[2].ID}}
}

func (f *fakeCluster) routes() *msg.Routes {
	f.routeMu.Lock()
	defer f.routeMu.Unlock()
	m := &msg.Routes{Routes: make([]cell.Route, cell.Count)}
	for i := range m.Routes {
		m.Routes[i] = f.route
		m.Routes[i].Cell = cell.ID(i)
	}
	return m
}

// answer returns the answer to a gateway's message, or nil.
func (f *fakeCluster) answer(m msg.Message) msg.Message {
	f.mu.Lock()
	defer f.mu.Unlock()
	if q, ok := m.(*msg.EpochQuery); ok {
		return &msg.Reply{ID: q.ID, Cell: q.Cell, Status: msg.Stale, Route: &f.routes().Routes[q.Cell]}
	}
	req, ok := m.(*msg.Request)
	if !ok {
		return f.routes()
	}
	reply := &msg.Reply{ID: req.ID, Cell: req.Cell, Status: msg.Unavailable}
	if req.Permit && f.mute.Load() {
		return nil
	} else if req.Permit {
		reply.Status, reply.Body = msg.Done, f.buckets.Grant(clock.Now(), msg.DecodePermits(req.Body)).Encode()
	} else if req.Events && req.Epoch == f.route.Epoch && f.route.State.Active() {
		reply.Status, reply.Body = msg.Done, f.events.read(f.states[req.Cell], req)
	} else if req.Epoch == f.route.Epoch && f.route.State.Active() {
		reply.Status, reply.Body = msg.Done, f.run(req)
	}
	if f.spoil != nil && !f.spoil(reply) {
		return nil
	}
	return reply
}

func (f *fakeCluster) run(req *msg.Request) []byte {
	f.trace, f.roster = req.Trace, req.Roster
	if f.states[req.Cell] == nil {
		f.states[req.Cell] = kv.Memory{}
		f.machines[req.Cell] = must(wallet.Open(req.Cell, f.states[req.Cell]))
	}
	if !req.Write {
		return must(f.machines[req.Cell].Query(f.states[req.Cell], req.Body))
	}
	f.position++
	at := replica.Stamp{Mark: cell.Mark{Epoch: req.Epoch, Position: f.position}, UnixMicro: 1_800_000_000_500_000, Version: cellgate.V2}
	tx := &indexedTx{Memory: f.states[req.Cell], batch: event.Batch{Schema: wallet.Schema}}
	defer tx.end(f.events.term(), at)
	return must(f.machines[req.Cell].Execute(tx, at, req.Body))
}

// rig is a gateway on a loopback port in front of a fakeCluster.
type rig struct {
	// finalized is the cluster's version.
	finalized atomic.Uint32
	*gateway
	cluster       *fakeCluster
	live          atomic.Pointer[config.Cluster]
	address       string
	secure        bool
	wallet, admin string
	client        *http.Client
	logged        logLines
	loopsWanted   atomic.Int32
	// cut loses all that the gateway sends.
	cut atomic.Bool
	// onRequest, if set, is called once, when the next request has been read.
	onRequest atomic.Pointer[func()]
	network   sync.WaitGroup
	// lastSent is closed once the latest message has been answered.
	lastSent atomic.Pointer[chan struct{}]
	// stop tells the gateway to stop, and stopped is closed when it has.
	stop    context.CancelFunc
	stopped chan struct{}
	// stopTracing sends the last spans, if the environment has turned tracing on.
	stopTracing func()
}

// fakePort has the fakeCluster answer the messages in order, as over a connection. Probes are answered at once. The one
// lock and the goroutines that stand for all its stores can be held up on a loaded machine, which would pass for a cut.
type fakePort struct{ *rig }

func (p fakePort) Send(to msg.Addr, m msg.Message) {
	if p.cut.Load() {
		return
	}
	switch m := m.(type) {
	case *msg.RouteQuery:
		p.shards.Post(to, []msg.Message{p.cluster.routes()})
		return
	case *msg.Ping: // The gateway's site has no cells, so without these it would take itself for remote.
		p.shards.Post(to, []msg.Message{new(m.Echo)})
		return
	}
	encoded := msg.Encode(nil, m)
	done := make(chan struct{})
	earlier := p.lastSent.Swap(&done)
	p.network.Go(func() {
		defer close(done)
		if earlier != nil {
			<-*earlier
		}
		if answer := p.cluster.answer(must(msg.Decode(encoded))); answer != nil {
			p.shards.Post(to, []msg.Message{answer})
		}
	})
}

func (fakePort) Read()               {}
func (fakePort) Commit()             {}
func (fakePort) Flush()              {}
func (fakePort) EndTurn()            {}
func (fakePort) Lull() time.Duration { return poll.Forever }

func (r *rig) attempts() uint64 {
	return r.shards.Sum(func(s route.Stats) uint64 { return s.Attempts })()
}

func newRig(t testing.TB, o Options) *rig { return newRigWith(t, o, nil) }

// newRigWith can serve TLS, to the clients that dial makes.
func newRigWith(t testing.TB, o Options, secure *tls.Config) *rig {
	return newRigFor(t, service.App, o, secure)
}

func newRigFor(t testing.TB, app cellgate.App, o Options, secure *tls.Config) *rig {
	cfg, _ := configtest.New(t, 1, 1)
	var settings net.ListenConfig
	settings.SetMultipathTCP(false) // As in Run.
	tcp := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(strings.HasPrefix(t.Name(), overHTTP2))
	protocols.SetHTTP1(!protocols.UnencryptedHTTP2())
	r := &rig{
		cluster: newFakeCluster(cfg.Topology()),
		address: tcp.Addr().String(),
		wallet:  must(cfg.Token(config.WalletToken)),
		admin:   must(cfg.Token(config.AdminToken)),
		client:  &http.Client{Transport: &http.Transport{Protocols: &protocols}},
		secure:  secure != nil,
		stopped: make(chan struct{}),
	}
	r.live.Store(cfg)
	r.finalized.Store(uint32(cellgate.V2))
	log := slog.New(slog.NewJSONHandler(&r.logged, nil))
	tracer, stopTracing := tracing.Start(config.Node{}, log)
	r.stopTracing = stopTracing
	t.Cleanup(stopTracing)
	r.gateway = newGateway(environment{
		config: r.presentConfig, version: func() cellgate.Version { return cellgate.Version(r.finalized.Load()) },
		log: log, metrics: prometheus.NewRegistry(), spans: newSpans(tracer),
		links: shard.Config{
			Log: log, Layout: func() (route.Layout, <-chan struct{}) { return r.live.Load().Layout(config.Node{}), nil },
			Threads: func() int { return max(int(r.loopsWanted.Load()), 1) }, NewPort: func(*eventloop.Loop) shard.Port { return fakePort{r} },
		},
	}, app, o)
	if err := r.listen(tcp.(*net.TCPListener), secure); err != nil {
		t.Fatal(err)
	}

	var ctx context.Context
	ctx, r.stop = context.WithCancel(t.Context())
	go func() {
		defer close(r.stopped)
		r.serve(ctx)
		r.network.Wait()
		r.clients.Close()
	}()
	t.Cleanup(func() {
		r.client.CloseIdleConnections()
		<-r.stopped
	})
	eventually(t, "the gateway is ready", r.ready)
	return r
}

func (r *rig) presentConfig() *config.Cluster {
	if f := r.onRequest.Swap(nil); f != nil {
		(*f)()
	}
	return r.live.Load()
}

// move gives every cell a new record, and pushes it.
func (r *rig) move(epoch cell.Epoch, state cell.State, stuck bool) {
	r.cluster.mu.Lock()
	r.cluster.routeMu.Lock()
	r.cluster.route.Epoch, r.cluster.route.State, r.cluster.route.Stuck = epoch, state, stuck
	r.cluster.routeMu.Unlock()
	routes := r.cluster.routes()
	r.cluster.mu.Unlock()
	r.shards.Post(msg.To(cell.Member(0)), []msg.Message{routes})
}

func (r *rig) spoil(f func(*msg.Reply) bool) {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	r.cluster.spoil = f
}

func (r *rig) awaitWaiting(t *testing.T, n int) {
	t.Helper()
	eventually(t, "the right number of requests wait", func() bool { return r.shards.Waiting() == n })
}

type response struct {
	*http.Response
	t    *testing.T
	body string
}

// do sends "METHOD PATH" with the wallet token, unless headers has another, and
// checks the answer against the OpenAPI file.
func (r *rig) do(t *testing.T, line, body string, headers ...string) response {
	t.Helper()
	method, target, _ := strings.Cut(line, " ")
	req := must(http.NewRequestWithContext(t.Context(), method, "http://"+r.address, strings.NewReader(body)))
	req.URL.Opaque, req.URL.RawQuery, _ = strings.Cut(target, "?")
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		req.Header.Add(name, value)
	}
	if req.Header["Authorization"] == nil {
		req.Header.Set("Authorization", "Bearer "+r.wallet)
	}
	resp, err := r.client.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	text := must(io.ReadAll(resp.Body))
	checkAgainstSpec(t, req, resp, text)
	return response{resp, t, string(text)}
}

// is checks the status, and that the body has each of parts.
func (r response) is(status int, parts ...string) response {
	r.t.Helper()
	if r.StatusCode != status {
		r.t.Errorf("got %d %s, want %d", r.StatusCode, r.body, status)
	}
	for _, part := range parts {
		if !strings.Contains(r.body, part) {
			r.t.Errorf("got %s, want it to have %s", r.body, part)
		}
	}
	return r
}

func (r response) has(header, want string) response {
	r.t.Helper()
	if got := r.Header.Get(header); got != want {
		r.t.Errorf("%s is %q, want %q", header, got, want)
	}
	return r
}

var spec = sync.OnceValue(func() *openapi3.T { return must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")) })

var walletAPI = newAPI(service.App)

func checkAgainstSpec(t *testing.T, req *http.Request, resp *http.Response, body []byte) {
	t.Helper()
	path := splitPath([]byte(req.URL.Opaque))
	e := walletAPI.find(&path, []byte(req.Method))
	if e == nil {
		return
	}
	item := spec().Paths.Value(e.Path)
	err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: req,
			Route:   &routers.Route{Spec: spec(), PathItem: item, Method: e.Method, Operation: item.GetOperation(e.Method)},
		},
		Status: resp.StatusCode, Header: resp.Header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if err != nil {
		t.Errorf("the answer %d %s breaks openapi.yaml: %v", resp.StatusCode, body, err)
	}
}

func (r *rig) writesRun() cell.Position {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.position
}
