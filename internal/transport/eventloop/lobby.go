package eventloop

import (
	"container/list"
	"crypto/tls"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// A new client brings more work, and with TLS a handshake that costs as much as tens
// of requests. A crowd can come faster than it can be served. Taken in order, or all at
// once, each would be answered just after it had given up and dialled again.
//
// So a loop serves the connections that it has first. A new client that has spoken waits
// in the lobby, where it costs nothing. Each turn lets in a few, the newest first, and
// passes over those that have gone. Without TLS, the lobby is used only under overload.

const (
	// greetingsPerThread bounds the handshakes that compute between two turns, and so
	// what they add to the wait of a connection that is already in use.
	greetingsPerThread = 8
	// crowdedAfter is the wait in the lobby that shows a crowd.
	crowdedAfter = 400 * time.Millisecond
	// A loop that is behind lets in one client for each rationEvents, or else in each rationGap.
	// With none at all, the clients who keep it busy could keep all others out.
	rationEvents, rationGap = 128, 250 * time.Millisecond
	// longestQueue is cut by the kernel to its own limit.
	longestQueue = math.MaxUint16
)

func greetingsPerTurn() int { return greetingsPerThread * runtime.GOMAXPROCS(0) }

// door is the state of the way in. Only the loop's goroutine uses it.
type door struct {
	// queue is the length of the listener's queue, and shut says that it is not watched.
	queue int
	shut  bool
	// queued says that the last turn to accept may have left some in the queue.
	queued bool
	// served counts the events since admittedAt, when a client was last let in.
	served                 int
	admittedAt, acceptedAt time.Duration
}

// rationed reports whether more clients would only lengthen the wait of those who are in.
func (l *Loop) rationed() bool { return l.lag.late && l.Behind() }

// allowance is how many clients the present turn may let in.
func (l *Loop) allowance() int {
	switch {
	case !l.rationed() && l.cfg.TLS != nil:
		return greetingsPerTurn()
	case !l.rationed():
		return fullTurn
	case l.served >= rationEvents || l.now()-l.admittedAt >= rationGap:
		return 1
	}
	return 0
}

func (l *Loop) narrow() bool { return l.queue < longestQueue }

// fitDoor has the kernel ignore most of a crowd, until the lobby is empty. Merely
// to accept and close them all can take the whole processor, and the listener's
// queue, which is served in order, would then hold only clients that have left.
func (l *Loop) fitDoor() {
	l.mu.Lock()
	oldest := l.lobby.Front()
	crowded := oldest != nil && (l.narrow() || l.now()-oldest.Value.(*Conn).entered > crowdedAfter)
	l.mu.Unlock()
	queue := longestQueue
	if crowded {
		queue = l.allowance()
	}
	if l.listener < 0 {
		return
	}
	// None of these calls can fail on a listener that is open.
	if shut := queue == 0; shut && !l.shut {
		_ = l.poller.Watch(l.listener, poll.Readable, 0)
	} else if !shut && l.shut {
		_ = l.poller.Watch(l.listener, 0, poll.Readable)
	}
	l.shut, queue = queue == 0, max(queue, 1)
	if queue != l.queue {
		l.queue = queue
		_ = unix.Listen(l.listener, queue)
	}
}

func (l *Loop) enterLobby(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.place, c.entered = l.lobby.PushBack(c), l.now()
}

// leaveLobby takes the connection at one end. It is nil if there is none, or if
// its time has just run out.
func (l *Loop) leaveLobby(end func(*list.List) *list.Element) (c *Conn, empty bool) {
	l.mu.Lock()
	place := end(&l.lobby)
	if place != nil {
		c = l.lobby.Remove(place).(*Conn)
	}
	l.mu.Unlock()
	if c == nil || !c.seize() {
		return nil, c == nil
	}
	return c, false
}

// evict makes room by closing the connection that has waited longest.
func (l *Loop) evict() {
	if c, _ := l.leaveLobby((*list.List).Front); c != nil {
		c.free()
	}
}

// greetSome lets in a turn's clients, and reports whether others may be waiting.
func (l *Loop) greetSome() (backlog bool) {
	if l.lobbyEmpty() {
		return false
	}
	room := l.allowance() - int(l.greeting.Load())
	for looked := 0; room > 0 && looked < fullTurn; looked++ {
		switch c, empty := l.leaveLobby((*list.List).Back); {
		case empty:
			return false
		case c == nil:
		case poll.HungUp(c.fd):
			c.free()
		case l.cfg.TLS == nil:
			room, l.served, l.admittedAt = room-1, 0, l.now()
			c.established = true
			c.empty -= l.now() - c.entered // To this client the loop was absent.
			c.rest(poll.Readable)
		default:
			room, l.served, l.admittedAt = room-1, 0, l.now()
			l.greeting.Add(1)
			c.greeting = true
			c.Go(c.handshake)
		}
	}
	return true
}

func (l *Loop) lobbyEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lobby.Len() == 0
}

func (c *Conn) handshake() {
	c.since = c.loop.absence.counted() // No request comes before the server has spoken.
	secure := tls.Server(socket{c}, c.loop.cfg.TLS)
	var err error
	c.abandon = c.loop.stopping
	c.Patiently(func() { err = secure.Handshake() })
	c.abandon = nil
	c.endGreeting()
	if err != nil {
		c.free()
		return
	}
	c.tls, c.established, c.active = secure, true, c.loop.now()
	c.handler.Ready(false) // A request may have come with the handshake's last bytes.
}

// endGreeting gives up the handshake's share of the processor, as soon as it has to
// wait. What remains of it is cheap, and a client that stalls must keep nobody out.
func (c *Conn) endGreeting() {
	if c.greeting {
		c.greeting = false
		c.loop.greeting.Add(-1)
	}
}
