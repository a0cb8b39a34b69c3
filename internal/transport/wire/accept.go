package wire

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// Limits on peers that have not yet proved who they are.
const (
	// acceptQueueSize lets all of a cluster's gateways arrive at once.
	acceptQueueSize = 2048
	// acceptRetry is the pause when accepting fails, as it does with no files left.
	acceptRetry = 100 * time.Millisecond
)

// acceptQueue holds connections during their handshake. When full it closes the one
// that has been there longest, so peers that stall cannot keep others out.
type acceptQueue struct {
	limiter *handshakeLimiter

	mu      sync.Mutex
	waiting list.List // Of io.Closer.
}

func (l *acceptQueue) enter(tcp io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= acceptQueueSize {
		_ = l.waiting.Remove(l.waiting.Front()).(io.Closer).Close() // The list holds nothing else.
	}
	place := l.waiting.PushBack(tcp)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
	}
}

// waiter is a connection that gives up its place in the line when it is closed.
type waiter struct {
	tcp   net.Conn
	evict context.CancelFunc
}

func (w waiter) Close() error {
	w.evict()
	return w.tcp.Close()
}

// acceptor sorts arrivals by whether their first TLS message has a pass, so
// that a crowd of gateways or strangers never stands before a store or a member.
type acceptor struct {
	net                     *Net
	silent, gateways, peers acceptQueue
}

// accept serves the listener until Close.
func (w *Net) accept(listener net.Listener) {
	a := &acceptor{net: w}
	a.gateways.limiter, a.peers.limiter = w.guestLimiter, newHandshakeLimiter(0)
	w.wg.Go(func() {
		<-w.ctx.Done()
		_ = listener.Close() // Nothing is lost if this fails.
	})
	for w.ctx.Err() == nil {
		tcp, err := listener.Accept()
		if err == nil {
			w.wg.Go(func() { a.admit(tcp) })
			runtime.Gosched() // Or a whole crowd would be ready to run ahead of the work in hand.
		} else if !errors.Is(err, net.ErrClosed) {
			w.stats.refused(listener.Addr(), err)
			pause(w.ctx, acceptRetry)
		}
	}
}

// admit runs the handshake of a connection, and then starts its reader: on a
// fresh goroutine, which has not the large stack that a handshake leaves.
func (a *acceptor) admit(tcp net.Conn) {
	w := a.net
	var p *peer
	c, err := w.establish(w.ctx, tcp, w.tuning.acceptTimeout, func(c *conn) (err error) {
		p, err = a.authenticate(c)
		if err == nil {
			err = a.greet(c, p)
		}
		return err
	})
	switch {
	case err != nil && w.ctx.Err() == nil:
		w.stats.refused(tcp.RemoteAddr(), err)
	case err != nil:
	case p != nil:
		c.peer, c.senior = p.id, p.id > w.node.Self.ID
		p.links[c.lane].attach(c)
	default:
		w.handshakes.Add(1)
		c.queue.budget = &w.guestBudget
		w.addGuest(c)
		w.wg.Go(func() {
			c.run(w.ctx)
			w.removeGuest(c)
		})
	}
}

// authenticate runs TLS, and returns the peer, or nil for a gateway.
func (a *acceptor) authenticate(c *conn) (p *peer, err error) {
	w, leave := a.net, a.silent.enter(c.socket)
	defer func() { leave() }()
	c.tls = tls.Server(c.socket, &tls.Config{GetConfigForClient: func(first *tls.ClientHelloInfo) (*tls.Config, error) {
		// The kernel keeps every dial of the time in which this node was paused. If each
		// had a turn, those who are still there would give up in the line behind them.
		if c.socket.hungUp() {
			return nil, io.EOF
		}
		claimed, next := cell.Role(first.ServerName), &a.gateways
		if w.hasPass(first.SupportedProtos) {
			next = &a.peers
		}
		leave()
		waiting, evict := context.WithCancel(w.ctx)
		defer evict()
		leave = next.enter(waiter{c.socket, evict})
		if err := next.limiter.pass(waiting); err != nil {
			return nil, err
		}
		return tlsConfig(w.node.Credentials(), func(id pki.Identity) (err error) {
			if id.Role != claimed {
				return fmt.Errorf("%v claims to be a %q", id, claimed)
			}
			p, err = w.identify(id)
			return err
		}), c.socket.SetDeadline(time.Now().Add(w.tuning.acceptTimeout)) // The wait was not the peer's doing.
	}})
	err = c.tls.Handshake() // establish closes the socket when its context ends.
	return p, err
}

// greet answers even a hello that it refuses, so that both ends can log why.
func (a *acceptor) greet(c *conn, p *peer) error {
	theirs, err := readHello(c.tls, a.net.node.Config().ID)
	c.lane = theirs.lane
	if id := cell.FirstGuest; err == nil {
		if p != nil {
			id = p.id
		}
		err = c.meet(id, theirs.greeting)
	}
	if err != nil {
		return errors.Join(err, c.hello().write(c.tls))
	}
	// The roster goes before any route, so a gateway that starts on an old file serves nobody whom that refuses.
	return c.hello().write(c.tls, c.rosterFrames(true)...)
}
