package wan

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

const (
	// acceptRetry is the pause after a failed accept, as when descriptors run out.
	acceptRetry = 50 * time.Millisecond
	// fullSockets is what a loop takes before the next is used. One site of a lab
	// with one store and one gateway in each has about half as many.
	fullSockets = 128
)

// Proxy carries the connections that one site's nodes open.
type Proxy struct {
	site   cell.Site
	log    *slog.Logger
	loops  []*loop
	queues queues

	mu        sync.Mutex
	listeners map[Route]*net.TCPListener // guarded by mu

	accepting, looping sync.WaitGroup
}

// Accuracy says how much CPU a proxy spends on keeping its delays exact.
type Accuracy struct {
	// Threads share the connections. The process needs one more in GOMAXPROCS.
	Threads int
	// Tick is the shortest time between a thread's deliveries. A packet may be
	// that much late, and is never early.
	Tick time.Duration
	// InStep has all of the machine's proxies deliver at the same instants, so that
	// a node wakes once for what every site has sent it.
	InStep bool
}

// wait returns when a loop's next turn is, given when its last began and when a
// packet is due. The loop may sleep deaf to its sockets if that is within lazy.
func (e Accuracy) wait(began, due time.Duration) (until, lazy time.Duration) {
	if e.InStep {
		return max(due+e.Tick-1, began+e.Tick).Truncate(e.Tick), e.Tick
	}
	return max(due, began+e.Tick), lazyTicks * e.Tick
}

// NewProxy starts a site's proxy. It has no routes yet.
func NewProxy(site cell.Site, accuracy Accuracy, log *slog.Logger) (*Proxy, error) {
	return newProxy(site, accuracy, log, poll.New)
}

func newProxy(site cell.Site, accuracy Accuracy, log *slog.Logger, makePoller func() (poll.Poller, error)) (*Proxy, error) {
	p := &Proxy{site: site, log: log, listeners: map[Route]*net.TCPListener{}}
	for range accuracy.Threads {
		poller, err := makePoller()
		if err != nil {
			p.Close()
			return nil, err
		}
		l := newLoop(poller, accuracy)
		p.loops = append(p.loops, l)
		p.looping.Go(l.run)
	}
	return p, nil
}

// Apply puts a spec in force: once it returns, nothing crosses a cut, not even
// what was on its way. It opens new routes, and keeps those that it has.
func (p *Proxy) Apply(spec Spec) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.loops {
		l.setSpec(&spec)
	}
	for _, route := range spec.Routes {
		if route.From != p.site || p.listeners[route] != nil {
			continue
		}
		if route.To >= cell.MaxSites || !route.Target.Addr().Is4() {
			return fmt.Errorf("the route from %s must lead to an IPv4 address in one of the sites", route.Listen)
		}
		listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(route.Listen))
		if err != nil {
			return err
		}
		p.listeners[route] = listener
		p.accepting.Go(func() { p.accept(listener, route) })
	}
	return nil
}

func (p *Proxy) accept(listener *net.TCPListener, route Route) {
	for {
		fd, err := acceptSocket(listener)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.log.Warn("cannot accept a connection", "listen", route.Listen, "error", err)
			time.Sleep(acceptRetry)
			continue
		}
		l := p.loopForNew()
		l.do(func(now time.Duration) { l.connect(now, route, fd, &p.queues) })
	}
}

// loopForNew fills one loop before it starts on the next, since each that has any
// traffic wakes at nearly every tick. When all are full it takes the emptiest.
func (p *Proxy) loopForNew() *loop {
	return slices.MinFunc(p.loops, func(a, b *loop) int { return cmp.Compare(max(a.size(), fullSockets-1), max(b.size(), fullSockets-1)) })
}

// Close ends every connection, and returns when the proxy's goroutines have.
func (p *Proxy) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, listener := range p.listeners {
		_ = listener.Close()
	}
	p.accepting.Wait()
	for _, l := range p.loops {
		l.stop()
	}
	p.looping.Wait()
}
