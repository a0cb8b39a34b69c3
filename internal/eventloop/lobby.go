package eventloop

import (
	"container/list"
	"crypto/tls"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/poll"
)

// A handshake costs as much as tens of requests, and a crowd can ask for them
// faster than they can be made. Taken in order, or all at once, each would end
// just after its client had given up and dialled again, and nobody would be served.
//
// So a client that has said hello waits in the lobby, where it costs nothing. Each
// turn lets in a few, the newest first, and passes over those that have gone.

const (
	// greetingsPerThread bounds the handshakes that compute between two turns, and so
	// what they add to the wait of a connection that is already in use.
	greetingsPerThread = 8
	// crowdedAfter is the wait in the lobby that shows a crowd. It is also how soon
	// a client's kernel repeats a request to connect that got no answer.
	crowdedAfter = time.Second
)

func greetingsPerTurn() int { return greetingsPerThread * runtime.GOMAXPROCS(0) }

// fitDoor has the kernel ignore most of a crowd, until the lobby is empty. Merely
// to accept and close them all can take the whole processor, and the listener's
// queue, which is served in order, would then hold only clients that have left.
func (l *Loop) fitDoor() {
	l.mu.Lock()
	oldest := l.lobby.Front()
	narrow := oldest != nil && (l.narrow || l.now()-oldest.Value.(*Conn).entered > crowdedAfter)
	l.mu.Unlock()
	if narrow == l.narrow {
		return
	}
	queue := math.MaxUint16 // The kernel cuts it to its own limit.
	if l.narrow = narrow; narrow {
		queue = greetingsPerTurn()
	}
	_ = unix.Listen(l.listener, queue) // It fails only once the listener is closed.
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

// greetSome starts a turn's handshakes, and reports whether others may be waiting.
func (l *Loop) greetSome() (backlog bool) {
	room := greetingsPerTurn() - int(l.greeting.Load())
	for looked := 0; room > 0 && looked < fullTurn; looked++ {
		switch c, empty := l.leaveLobby((*list.List).Back); {
		case empty:
			return false
		case c == nil:
		case poll.HungUp(c.fd):
			c.free()
		default:
			room--
			l.greeting.Add(1)
			c.greeting = true
			c.Go(c.handshake)
		}
	}
	return true
}

func (c *Conn) handshake() {
	secure := tls.Server(socket{c}, c.loop.cfg.TLS)
	var err error
	c.abandon = c.loop.stopping
	c.Patiently(func() { err = secure.Handshake() })
	c.abandon = nil
	if c.endGreeting(); err != nil {
		c.free()
		return
	}
	c.tls, c.active = secure, c.loop.now()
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
