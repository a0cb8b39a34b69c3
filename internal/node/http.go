package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// Limits on the metrics and admin servers, which anyone on the network can reach.
const (
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = 20 * time.Second
	idleTimeout    = 2 * time.Minute
	// FileShare bounds a server to one in so many of the files that the process may open.
	FileShare = 8
)

// HTTPLimits bounds what a server's callers can take from the node's main job.
type HTTPLimits struct {
	// Conns bounds the open connections, and so files and memory.
	Conns int
	// PerSecond bounds new connections, and requests, and so the processor's time.
	PerSecond int
}

// Serve serves HTTP within limits until ctx ends. No answer may be cached.
func (n *Node) Serve(ctx context.Context, listener net.Listener, handler http.Handler, limits HTTPLimits) error {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return errors.Join(err, listener.Close())
	}
	conns := connLimiter{most: int(min(uint64(limits.Conns), max(files.Cur/FileShare, 1)))}
	pace := func() *rate.Limiter { return rate.NewLimiter(rate.Limit(limits.PerSecond), limits.PerSecond) }
	accepts, requests := pace(), pace()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Cache-Control", "no-store")
			if err := requests.Wait(r.Context()); err != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(w, r)
		}),
		// The server accepts nothing more until this returns for a new connection.
		ConnState: func(conn net.Conn, state http.ConnState) {
			conns.note(conn, state)
			if state == http.StateNew {
				_ = accepts.Wait(ctx) // It fails only when the server is closing.
			}
		},
		BaseContext: func(net.Listener) context.Context { return ctx },
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		// Callers choose how often this is written to: `status` hangs up on four members in five.
		ErrorLog: slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { conns.closeAll(); _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// connLimiter makes room for a new connection by closing an old one. If it kept new
// ones waiting instead, a few idle strangers could shut operators and Prometheus out.
type connLimiter struct {
	most int

	mu sync.Mutex
	// open is in the order of each connection's latest change of state.
	open []trackedConn
}

type trackedConn struct {
	net.Conn
	busy bool
}

func (l *connLimiter) note(conn net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.open, func(c trackedConn) bool { return c.Conn == conn }); i >= 0 {
		l.open = slices.Delete(l.open, i, i+1)
	} else if state != http.StateNew {
		return // It was closed to make room.
	}
	if state == http.StateClosed || state == http.StateHijacked {
		return
	}
	if len(l.open) >= l.most {
		oldest := max(slices.IndexFunc(l.open, func(c trackedConn) bool { return !c.busy }), 0)
		l.open[oldest].hangUp()
		l.open = slices.Delete(l.open, oldest, oldest+1)
	}
	l.open = append(l.open, trackedConn{conn, state == http.StateActive})
}

func (l *connLimiter) closeAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.open {
		c.hangUp()
	}
}

// hangUp skips TLS's farewell, which waits for a caller that does not read.
func (c trackedConn) hangUp() {
	conn := c.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close() // Nothing more is wanted of it.
}
