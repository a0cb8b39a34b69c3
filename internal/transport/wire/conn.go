package wire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

const (
	// maxInlineBytes bounds what a sender's own goroutine stops to encrypt.
	maxInlineBytes = 32 << 10
	// fullBytes is a write large enough that waiting for more would save little.
	fullBytes = 4 << 10
)

// conn is an authenticated connection. One goroutine reads it, and none is kept
// for writing, since waking one costs as much as the write.
//
// A sender that finds it idle writes from its own goroutine. One that comes
// within tuning.coalesce of the last write leaves its frame in the queue, and a
// timer writes all that have gathered. Only if the kernel's buffer is full does
// a goroutine stay to wait.
//
// If the node has a Pump, that does the reading and takes the timer's place.
type conn struct {
	net    *Net
	socket *socket
	// polled is set if the Pump has adopted the connection.
	polled *polled
	tls    *tls.Conn
	peer   cell.NodeID
	lane   msg.Lane
	link   *link // Nil for a guest.
	opened time.Time
	// certificate is what the peer proved itself with.
	certificate *x509.Certificate
	// senior says that the node with the higher id dialled it.
	senior bool
	health health
	trust  trust
	// incarnation is the incarnation.ID to which the connection is bound.
	incarnation atomic.Uint64
	// supports is the latest version.Version that the peer's program can run.
	supports atomic.Uint32
	// peerRound is the round that the peer has announced, and toldRound the last that it was told.
	peerRound atomic.Int64
	toldRound time.Duration

	mu    sync.Mutex
	queue queue
	// told is the cluster's version as the peer has last been told it.
	told version.Version
	// busy says that a flush is running or its timer is set. Only that flush
	// writes, and it holds a count in Net.wg.
	busy bool
	// due is the Net.age by which the Pump is to write the queue, or zero.
	// It changes under mu. listed, which Pump.mu guards, says that the Pump knows.
	due       atomic.Int64
	listed    bool
	lastWrite time.Duration
	timer     *time.Timer
	// failure is why the connection was closed, or nil while it is open.
	failure error
}

// send reports whether f was queued.
func (c *conn) send(f frame) bool {
	c.mu.Lock()
	if c.failure != nil || !c.introduceLocked() {
		c.mu.Unlock()
		c.net.stats.drop(dropLinkDown, f.count())
		return false
	}
	spacing := c.spacing()
	if f.batch != nil && (spacing == 0 || c.net.age()-c.lastWrite >= spacing) {
		f.batch.claimLocked(c)
	}
	before := c.queue.size()
	queued := c.queue.add(f)
	flushNow := queued && !c.deferLocked(max(f.gap, spacing)) && c.scheduleLocked(!f.background)
	if before < fullBytes && c.queue.size() >= fullBytes && c.timer != nil && c.timer.Stop() {
		c.timer.Reset(0)
	}
	c.mu.Unlock()
	c.health.spoke(f.kind.callsForAnswer())
	if flushNow {
		c.flush()
	}
	return queued
}

// scheduleLocked sees to it that the queue gets written. If it returns true, the
// caller must do that, by calling flush once it has unlocked.
func (c *conn) scheduleLocked(inline bool) bool {
	if c.busy || c.queue.size() == 0 {
		return false
	}
	c.busy = true
	c.net.wg.Add(1) // The reader holds a count until failure is set, so Close has not returned.
	if c.polled != nil {
		c.net.pump.schedule(c)
		return false
	}
	interval := max(c.writeInterval(), c.spacing())
	wait := interval - (c.net.age() - c.lastWrite)
	if c.lastWrite == 0 || c.lane == msg.LaneBeat || c.queue.size() >= fullBytes {
		wait = 0
	}
	switch {
	case c.queue.size() > maxInlineBytes:
		wait = 0
	case wait <= 0 && inline:
		return true
	case wait > 0:
		// All connections write at the same instants, so the process wakes once.
		wait = interval - c.net.age()%interval
	}
	if c.timer == nil {
		c.timer = time.AfterFunc(wait, c.flush)
	} else {
		c.timer.Reset(wait)
	}
	return false
}

// writeInterval is how often the connection is written while it is busy. Links between
// members and stores are few, and a failover waits on them, so they go twice as often.
func (c *conn) writeInterval() time.Duration {
	if c.net.isGateway() || c.link == nil {
		return c.net.tuning.coalesce
	}
	return c.net.tuning.coalesce / 2
}

// flushEarly writes now what a timer was going to.
func (c *conn) flushEarly() {
	c.mu.Lock()
	stopped := c.timer != nil && c.timer.Stop()
	c.mu.Unlock()
	if stopped {
		c.flush()
	}
}

// flush encrypts and writes the queue, without waiting for the network.
func (c *conn) flush() {
	c.mu.Lock()
	frames, borrowed := c.queue.take()
	c.lastWrite = c.net.age()
	c.due.Store(0)
	c.mu.Unlock()
	if frames == nil { // Closed since the timer was set.
		c.flushed(0, nil)
		return
	}
	frames.bytes = c.appendRound(frames.bytes)
	_, err := c.tls.Write(frames.bytes)
	frames.release()
	if err != nil {
		c.flushed(borrowed, err)
		return
	}
	records := c.socket.takeRecords()
	rest := c.socket.tryWrite(records.bytes)
	if len(rest) == 0 {
		records.release()
		c.flushed(borrowed, nil)
		return
	}
	go func() {
		_, err := c.socket.Conn.Write(rest)
		records.release()
		c.flushed(borrowed, err)
	}()
}

// flushed ends a flush, and schedules the next for what came meanwhile.
func (c *conn) flushed(borrowed int, err error) {
	c.queue.budget.repay(borrowed)
	if err != nil {
		c.close(err)
	}
	c.mu.Lock()
	c.busy = false
	c.scheduleLocked(false)
	c.mu.Unlock()
	c.net.wg.Done()
}

// close ends the connection, and returns the first cause that it was given.
// Frames carry their length, so TLS's own farewell would add nothing.
func (c *conn) close(cause error) error {
	c.mu.Lock()
	if c.failure == nil {
		c.failure = cause
		c.queue.discard()
	}
	cause = c.failure
	c.mu.Unlock()
	_ = c.socket.Close() // It fails only if it was closed before.
	return cause
}

// run reads the connection until it fails or ctx ends, and leaves it closed.
func (c *conn) run(ctx context.Context) {
	up := c.net.stats.links.WithLabelValues(string(c.peer.Role()))
	up.Inc()
	defer up.Dec()
	stop := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	defer stop()
	cause := c.read()
	if ctx.Err() == nil {
		c.net.stats.lost(c, cause)
	}
}

// read returns once the connection is closed, with the cause.
func (c *conn) read() error {
	if c.polled == nil {
		return c.close(newReceiver(c).run())
	}
	c.net.pump.serve(c)
	cause := c.close(net.ErrClosed)
	c.net.pump.Flush() // A flush that is owed holds a count in Net.wg, and the loop may have ended.
	return cause
}
