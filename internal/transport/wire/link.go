package wire

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// maxLinkConns bounds the connections that one link reads from.
	maxLinkConns = 3
	// maxHold is how long a message waits for a connection. Those that come within
	// holdGrain of each other are given up together.
	maxHold, holdGrain = 5 * time.Second, 100 * time.Millisecond
)

var errReplaced = errors.New("newer connections have replaced it")

// link is one lane to a member, a store or a router, across its successive connections.
//
// It writes to the newest: a peer that dials again has given up on the last. It
// closes none in favour of another, because two nodes that dial each other at
// once would each close the other's choice. An unused one falls idle and ends.
type link struct {
	net  *Net
	peer *peer
	lane msg.Lane
	// standing says that the link is dialled even when nothing waits for it.
	standing bool

	// current is the last of conns, or nil.
	current atomic.Pointer[conn]

	mu    sync.Mutex
	conns []*conn
	// waiting holds frames only while there is no connection.
	waiting queue
	// arrivals parts those frames by their age, oldest first.
	arrivals []arrival
	// hurry is set while the dialling goroutine runs. It cuts its first pause short.
	hurry context.CancelFunc
}

// arrival is the bytes that began to wait from a time on.
type arrival struct {
	at    time.Time
	bytes int
}

func (l *link) send(f frame) {
	c := l.current.Load()
	if c == nil {
		c = l.hold(f)
	}
	if c != nil {
		c.send(f)
	}
}

// hold keeps f for the next connection, unless it finds and returns one.
func (l *link) hold(f frame) *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.current.Load(); c != nil {
		return c
	}
	l.dropStaleLocked()
	if before := l.waiting.size(); l.peer.ctx.Err() != nil {
		l.net.stats.drop(dropLinkDown, f.count())
	} else if l.waiting.add(f) {
		if n := len(l.arrivals); n == 0 || time.Since(l.arrivals[n-1].at) > holdGrain {
			l.arrivals = append(l.arrivals, arrival{at: time.Now()})
		}
		l.arrivals[len(l.arrivals)-1].bytes += l.waiting.size() - before
		l.maybeDialLocked()
		if l.hurry != nil {
			l.hurry()
		}
	}
	return nil
}

// dropStaleLocked keeps a long wait for a turn from ending in a burst of messages
// that nobody awaits. It spares the later ones, whose callers are still there.
func (l *link) dropStaleLocked() {
	if l.waiting.size() == 0 {
		l.arrivals = nil
	}
	for ; len(l.arrivals) > 0 && time.Since(l.arrivals[0].at) > maxHold; l.arrivals = l.arrivals[1:] {
		l.waiting.discardFirst(l.arrivals[0].bytes)
	}
}

func (l *link) dropWaiting() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.discard()
}

func (l *link) keepUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.maybeDialLocked()
}

func (l *link) wantsDialLocked() bool {
	return len(l.conns) == 0 && (l.standing || l.waiting.size() > 0) && l.peer.ctx.Err() == nil
}

func (l *link) maybeDialLocked() {
	if l.hurry == nil && l.wantsDialLocked() {
		var unhurried context.Context
		unhurried, l.hurry = context.WithCancel(l.peer.ctx)
		l.net.wg.Go(func() { l.dialLoop(unhurried) }) // Net.maintain takes mu before it gives up its count.
	}
}

// keepDialling reports whether to try again. If not, the dialling goroutine must end.
func (l *link) keepDialling() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wantsDialLocked() {
		return true
	}
	l.hurry()
	l.hurry = nil
	return false
}

func (l *link) dialLoop(unhurried context.Context) {
	t := &l.net.tuning
	pause(unhurried, t.minBackoff+t.spreadPerPeer*time.Duration(len(l.net.peers.Load().byID)))
	for backoff := t.minBackoff; l.keepDialling(); backoff = min(2*backoff, t.maxBackoff) {
		c, err := l.net.dial(l.peer, l.lane)
		if err == nil {
			l.attach(c)
			continue
		}
		l.dropWaiting()
		if l.peer.ctx.Err() == nil {
			l.net.stats.dialFailed(l.peer, err)
		}
		pause(l.peer.ctx, backoff)
	}
}

// pause waits for a random time, from a quarter of limit up to it, or until ctx ends.
func pause(ctx context.Context, limit time.Duration) {
	timer := time.NewTimer(limit - rand.N(limit*3/4))
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
}

// attach adds a connection to the link, and starts the goroutine that reads it.
func (l *link) attach(c *conn) {
	if l.lane == msg.LaneMain && l.peer.id.Role() == cell.RoleStore && l.net.node.Self.Role == cell.RoleStore {
		c.socket.reserveWindow(failoverBurstBytes)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.link = l
	l.net.pump.adopt(c)
	at := len(l.conns)
	if at == 0 {
		l.dropStaleLocked()
		if l.net.node.Incarnation() != (incarnation.Claim{ID: c.bound()}) {
			l.waiting.discard() // They may be of an incarnation of which the peer has not been told.
		}
		c.mu.Lock()
		c.queue.buf, c.queue.borrowed = l.waiting.take()
		c.health.waiting.Store(c.queue.size() > 0)
		c.scheduleLocked(false)
		c.mu.Unlock()
	} else if last := l.conns[at-1]; last.senior && !c.senior && c.opened.Sub(last.opened) < l.net.tuning.handshakeTimeout {
		at-- // Both dialled at once. This way both choose the same connection.
	}
	l.conns = slices.Insert(l.conns, at, c)
	if len(l.conns) > maxLinkConns {
		_ = l.conns[0].close(errReplaced)
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.current.Store(l.conns[len(l.conns)-1])
	l.net.wg.Go(func() {
		c.run(l.peer.ctx)
		inUse := l.detach(c)
		if inUse && l.lane == msg.LaneMain && l.net.disconnected != nil && l.net.ctx.Err() == nil {
			l.net.disconnected(l.peer.id)
		}
	})
}

// detach removes a connection that has closed, and reports whether it was the one in use.
func (l *link) detach(c *conn) (inUse bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	inUse = l.current.Load() == c
	l.conns = slices.DeleteFunc(l.conns, func(other *conn) bool { return other == c })
	if len(l.conns) > 0 {
		l.current.Store(l.conns[len(l.conns)-1])
		return inUse
	}
	l.current.Store(nil)
	l.maybeDialLocked()
	return inUse
}

func (l *link) appendConns(all []*conn) []*conn {
	if l.current.Load() == nil {
		return all
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return append(all, l.conns...)
}
