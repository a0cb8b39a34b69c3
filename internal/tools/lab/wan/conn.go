package wan

import (
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// noSocket is the descriptor of an end that is not connected yet, or is gone.
const noSocket = -1

// end is one of a proxied connection's two sockets, with the traffic that is
// on its way to it. Only its loop touches it, under the loop's mutex.
type end struct {
	loop  *loop
	route Route
	peer  *end
	// server is true at the end that faces the route's target.
	server  bool
	fd      int
	inbound pipe
	// lot, from 0 to 1, is the same at both ends. See Limits.DeadShare.
	lot float64

	watched   poll.Interest // what the poller has been told
	full      bool          // the socket takes no more until it is writable
	readDone  bool          // the node has closed its direction
	writeDone bool          // the close of the other direction has been delivered
	gone      bool          // the socket is closed for good

	due  time.Duration // when inbound next delivers, if scheduled
	slot int           // place in the loop's schedule, or unscheduled
}

// connect starts a connection for an accepted socket. The target hears of it
// only when the opening packet arrives.
func (l *loop) connect(now time.Duration, route Route, fd int, queues *queues) {
	client := &end{loop: l, route: route, fd: fd, slot: unscheduled, lot: rand.Float64()}
	server := &end{loop: l, route: route, fd: noSocket, slot: unscheduled, server: true, peer: client, lot: client.lot}
	server.inbound.queue, client.inbound.queue = &queues[route.From][route.To], &queues[route.To][route.From]
	client.peer = server
	l.adopt(client)
	client.setPaths(now)
	server.inbound.send(now, kindOpen, nil)
	client.settle()
}

func (l *loop) adopt(e *end) {
	l.sockets[e.fd] = e
	stampArrivals(e.fd)
}

// setPaths gives both directions the loop's present conditions.
func (e *end) setPaths(now time.Duration) {
	client, server := e, e.peer
	if e.server {
		client, server = server, client
	}
	out, back := e.loop.spec.paths(e.route)
	out.cut, back.cut = out.cut || e.lot < out.DeadShare, back.cut || e.lot < back.DeadShare
	server.inbound.setPath(now, out)
	client.inbound.setPath(now, back)
}

// opening reports whether the target has yet to be dialled.
func (e *end) opening() bool { return e.fd == noSocket && !e.gone }

// handshakeCut reports whether a cut keeps this end from being dialled. A
// handshake needs both directions.
func (e *end) handshakeCut() bool {
	return e.opening() && (e.inbound.path.cut || e.peer.inbound.path.cut)
}

func (e *end) wantsRead() bool {
	return e.fd != noSocket && !e.readDone && e.peer.inbound.room() > 0
}

// read sends what the node has written on its way to the other end.
func (e *end) read() {
	buf := e.loop.buffer[:min(len(e.loop.buffer), e.peer.inbound.room())]
	n, waited, err := receive(e.fd, buf)
	now := clock.Now()
	switch {
	case poll.WouldBlock(err):
	case err != nil:
		e.fail(now)
	case n == 0:
		e.readDone = true
		e.tellPeer(now, kindClose, nil)
	default:
		e.tellPeer(now-waited, kindData, buf[:n])
	}
}

func (e *end) tellPeer(now time.Duration, k kind, payload []byte) {
	switch {
	case k == kindReset && e.peer.opening(), k == kindClose && e.peer.handshakeCut():
		// The node gave up on a connection that never existed. Keeping each
		// such attempt until the heal would use up the descriptors.
		e.close()
		e.peer.close()
	case !e.peer.gone:
		e.peer.inbound.send(now, k, payload)
	}
}

// deliver hands the node everything that has arrived by now.
func (e *end) deliver(now time.Duration) {
	for {
		k, at, ok := e.next()
		if !ok || at > now {
			return
		}
		if k == kindData {
			e.write(now)
			continue
		}
		e.inbound.pop()
		switch k {
		case kindOpen:
			e.dial(now)
		case kindClose:
			e.writeDone = true
			_ = unix.Shutdown(e.fd, unix.SHUT_WR) // The next read reports a broken socket.
		default:
			_ = unix.SetsockoptLinger(e.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
			e.close()
		}
	}
}

// next is like pipe.next, for packets that this end could take.
func (e *end) next() (k kind, at time.Duration, ok bool) {
	if e.full || e.handshakeCut() {
		return 0, 0, false
	}
	return e.inbound.next()
}

func (e *end) write(now time.Duration) {
	payload := e.inbound.arrived(now)
	n, err := rawio.Write(e.fd, payload)
	if err != nil && !poll.WouldBlock(err) {
		e.fail(now)
		return
	}
	e.inbound.take(n)
	e.full = n < len(payload)
}

// dial connects to the target. The client could not have written before the
// answer came back, so its first bytes follow one round trip behind.
func (e *end) dial(now time.Duration) {
	fd, err := dialSocket(e.route.Target)
	if err != nil {
		e.fail(now)
		return
	}
	e.fd, e.full = fd, true
	e.loop.adopt(e)
	e.inbound.notBefore = now + e.inbound.path.roundTrip
}

// fail closes a broken socket. The other node learns of it by a reset, which
// travels like any packet.
func (e *end) fail(now time.Duration) {
	e.close()
	e.tellPeer(now, kindReset, nil)
}

func (e *end) close() {
	if e.fd != noSocket {
		e.watch(0)
		delete(e.loop.sockets, e.fd)
		_ = unix.Close(e.fd)
	}
	e.fd, e.gone = noSocket, true
	e.inbound.clear()
}

// settle brings the poller and the schedule into line with the connection's
// state. It must follow every change to either end.
func (e *end) settle() {
	both := [2]*end{e, e.peer}
	for _, e := range both {
		if e.readDone && e.writeDone {
			e.close()
		}
	}
	for _, e := range both {
		var want poll.Interest
		if e.wantsRead() {
			want |= poll.Readable
		}
		if e.full && !e.gone {
			want |= poll.Writable
		}
		e.watch(want)
		_, at, ok := e.next()
		e.loop.schedule.set(e, at, ok)
	}
}

func (e *end) watch(want poll.Interest) {
	if want != e.watched {
		e.loop.check(e.loop.poller.Watch(e.fd, e.watched, want))
		e.watched = want
	}
}
