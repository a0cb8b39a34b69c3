package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// A turn costs as much as ten requests: a wake-up, cold caches, and a packet each way for each store.
// So a busy loop turns only once in turnInterval. A request waits up to that long on each way.
const turnInterval = 2 * time.Millisecond

func round() time.Duration { return turnInterval }

// listen takes over the listener. secure is nil for plain HTTP.
func (g *gateway) listen(tcp *net.TCPListener, secure *tls.Config) (err error) {
	if secure != nil {
		secure = secure.Clone()
		secure.NextProtos = []string{http2.NextProtoTLS, "http/1.1", "http/1.0"}
	}
	g.clients, err = eventloop.New(tcp, eventloop.Config{
		TLS:          secure,
		MaxConns:     g.options.MaxConns,
		TurnInterval: round,
		Stretch:      g.newStretch().Get,
		InHand:       g.shards.Waiting,
		Loops:        g.shards.Needed,
		Patience:     transferTimeout,
		Idle:         g.options.Idle,
		Open:         func(c *eventloop.Conn) eventloop.Handler { return newConn(g, c) },
		Prefetch:     func(h eventloop.Handler) { prefetch.Value(h.(*conn)) },
		Start:        g.startDriver,
		HostFull:     g.hostFull,
		Leeway:       g.leeway,
		GaveUp:       g.noteGaveUp,
		LobbyRoom:    lobbyRoom,
		LobbyTime:    lobbyTime,
	})
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	g.meters.watch(g)
	return nil
}

// serve answers clients until ctx ends, and then until the last has its answer.
func (g *gateway) serve(ctx context.Context) {
	open, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		// From here each HTTP/1 answer says "Connection: close". A busy client thus leaves
		// of its own accord, and cannot have a request cut off by the stop. HTTP/2's GOAWAY waits for
		// the stop, since it loses no request then, and Java's client fails all that it has open at one.
		g.draining.Store(true)
		g.log.Info("draining", "for", g.options.Drain.String())
		time.AfterFunc(g.options.Drain, stop)
	})
	g.clients.Run(open)
}
