package eventloop

import (
	"container/list"
	"crypto/tls"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// A new client brings more work, and with TLS a handshake that costs as much as tens
// of requests. A crowd can come faster than it can be served. Taken in order, or all at
// once, each would be answered just after it had given up and dialled again.
//
// So a loop serves the connections that it has first. A new client that has spoken waits
// in the lobby, where it costs nothing. Each turn lets in a few, the newest first, and
// passes over those that have gone. Without TLS, the lobby is used only under overload.
//
// Those for whom no room comes are turned away, but only after a wait, or they would be back at once.
// A crowd that is too large even for that is left to the kernel, which ignores most of it, and then refuses it (refusal.go).

const (
	// fullTurn is the most connections that a turn accepts, unless they only go to the lobby.
	fullTurn = 256
	// greetingsPerThread bounds the handshakes that compute between two turns, and so
	// what they add to the wait of a connection that is already in use.
	greetingsPerThread = 4
	// A crowd is more clients than have been let in during about the last second. It shows
	// by a wait of crowdedAfter, or at once if there are rushOf and the server is slow.
	crowdedAfter, rushOf = 400 * time.Millisecond, 128
	// A server that is behind lets in a client in each rationGap at least. With none at all, those who
	// keep it busy could keep all others out.
	rationGap = 250 * time.Millisecond
	// A door that has been narrowed stays so until its short queue has sufficed for calmAfter. While it is shut, that
	// queue is still emptied once in freshFor: it is served in order, and would hold only clients about to give up.
	calmAfter, freshFor = time.Second, 50 * time.Millisecond
	// longestQueue is cut by the kernel to its own limit.
	longestQueue = math.MaxUint16
)

func greetingsPerTurn() int { return greetingsPerThread * runtime.GOMAXPROCS(0) }

// door is the state of the way in. Only the first loop's goroutine uses it.
type door struct {
	// queue is the length of the listener's queue, and shut says that it is not watched.
	queue int
	shut  bool
	// refusing says that it does not listen at all. narrowedAt is when its queue became short.
	refusing   bool
	narrowedAt time.Duration
	// crowded says, to any goroutine, that most new clients are being kept out.
	crowded atomic.Bool
	// crowds counts the times that this began.
	crowds atomic.Uint64
	// queued says that the last turn to accept may have left some in the queue, and leftOver that it may
	// have left any number, from before the queue was shortened.
	queued, leftOver bool
	// served counts the events since admittedAt, when a client was last let in.
	served                 int
	admittedAt, acceptedAt time.Duration
	// accepted counts the present turn's new connections, and waiting those that it found in the lobby.
	accepted, waiting int
	// silent has the new clients that had yet to speak, while events wait long.
	silent []*Conn
	// admitted counts the clients let in, as of admittedAt. It fades.
	admitted float64
	// filledAt is when the queue was last found full.
	filledAt time.Duration
}

// tend ends each turn of the first loop. It reports whether new clients may be waiting. The loop then
// keeps turning, so that the gaps between its turns show how short of processor time it is.
func (s *Server) tend(events []poll.Event) (backlog bool) {
	s.fitLoops()
	s.hearSilent(len(events) >= poll.MaxEvents)
	s.served, s.accepted, s.waiting = s.served+len(events)*s.Loops(), 0, s.lobbySize()
	if s.acceptsAfter(events) {
		s.acceptedAt = s.now()
		s.acceptSome()
		// The next turn may be a second away, and only the lobby shows how large a crowd is.
		for s.leftOver && !s.narrow() && s.Behind() && s.rationed() && s.lobbyServes() {
			s.acceptSome()
		}
	}
	backlog = s.greetSome()
	s.turnSomeAway()
	s.fitDoor()
	return backlog || s.narrow()
}

// hearSilent takes to the lobby those who have spoken since they were accepted. After a full turn, their
// events would wait behind those of all the connections. One that says nothing for Config.LobbyTime is left to its event.
func (s *Server) hearSilent(wasFull bool) {
	s.silent = slices.DeleteFunc(s.silent, func(c *Conn) bool { return !wasFull || c.hear() || s.now()-c.came >= s.cfg.LobbyTime })
}

// hear takes a new client to the lobby if it has spoken. It reports false if that is still to be done.
func (c *Conn) hear() (done bool) {
	c.mu.Lock()
	awaited := c.resting && !c.established && c.watched == poll.Readable && c.loop == c.server.first
	spoken := awaited && rawio.Ready(c.fd, unix.POLLIN)
	c.mu.Unlock()
	if spoken {
		c.stir(c.server.first)
	}
	return spoken || !awaited
}

// acceptsAfter reports whether a turn is to look for new clients.
func (s *Server) acceptsAfter(events []poll.Event) bool {
	switch {
	case s.refusing:
		return false
	case s.shut && (s.allowance() > 0 || s.now()-s.acceptedAt >= freshFor):
		return true
	case len(events) >= poll.MaxEvents && s.listener >= 0 && (!s.rationed() || !s.narrow()):
		return true // The listener's event would wait behind those of all the connections.
	}
	return slices.ContainsFunc(events, func(e poll.Event) bool { return e.FD == s.listener })
}

// acceptSome outlasts a shortage of files or memory: the next turn tries again.
func (s *Server) acceptSome() {
	most := min(fullTurn, s.queue+1) // Linux keeps one more than it is asked to.
	if s.leftOver {
		most = fullTurn
	}
	for taken := range most {
		fd, err := accept(s.listener)
		s.queued, s.leftOver = !poll.WouldBlock(err), taken == fullTurn-1
		if err != nil {
			return
		}
		s.accepted++
		if taken == s.queue {
			s.filledAt = s.now()
		}
		if s.Conns() >= s.cfg.MaxConns {
			s.evict()
		}
		if open := s.Conns(); open < s.cfg.MaxConns+surplusConns {
			s.openConn(fd, open >= s.cfg.MaxConns)
		} else {
			_ = unix.Close(fd)
		}
	}
}

// rationed reports whether more clients would only make those who are in give up. One slow loop among
// several shows no more than an uneven deal.
func (s *Server) rationed() bool {
	if !s.first.lag.slow() || s.Loops() > 1 && !s.Behind() {
		return false
	}
	return s.first.lag.hostFull || s.cfg.Leeway == nil || s.first.lag.timeFor(s.Conns()/s.Loops()) >= s.cfg.Leeway()
}

// allowance is how many clients the present turn may let in.
func (s *Server) allowance() int {
	switch {
	case s.cfg.TLS != nil && s.sparesHost():
		return 0
	case !s.rationed() && s.cfg.TLS != nil:
		return greetingsPerTurn()
	case !s.rationed() && s.narrow():
		// A moment's ease must not let in hundreds, whose cost would end it.
		return min(max(int(s.latelyAdmitted())/ampleTurn, ampleTurn/2), fullTurn)
	case !s.rationed():
		return fullTurn
	case s.first.lag.lacksClients():
		return s.Loops()
	case s.served < fullRation && s.now()-s.admittedAt < rationGap:
		return 0
	}
	return min(max(s.served/fullRation, 1), s.Loops())
}

func (s *Server) narrow() bool { return s.queue < longestQueue }

// Crowded reports whether most new clients are being kept out.
func (s *Server) Crowded() bool { return s.crowded.Load() }

// Crowds counts the times that the server has begun to keep new clients out.
func (s *Server) Crowds() uint64 { return s.crowds.Load() }

// hasCrowd is false for a line that moves, since each client that the kernel ignores loses a second.
func (s *Server) hasCrowd() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting, admitted := s.lobby.Len(), int(s.latelyAdmitted())
	// Those just accepted count too. A loop that is far behind hears from them only once they have left, and its lobby stays empty.
	if waiting+s.accepted >= max(rushOf, admitted+1) && s.rationed() {
		return true
	}
	return waiting > admitted && (s.Crowded() || s.now()-s.lobby.Front().Value.(*Conn).entered > crowdedAfter)
}

func (s *Server) latelyAdmitted() float64 {
	return s.admitted * max(1-(s.now()-s.admittedAt).Seconds(), 0)
}

func (s *Server) noteAdmitted() {
	s.admitted, s.admittedAt, s.served = s.latelyAdmitted()+1, s.now(), 0
}

// lobbyServes reports whether a crowd can wait there for its refusals. Clients in a hurry never fill it, as they leave first.
func (s *Server) lobbyServes() bool {
	hurried := s.cfg.Leeway != nil && s.cfg.Leeway() < s.cfg.LobbyTime
	return !hurried && !s.first.lag.hostFull && !s.overflows()
}

func (s *Server) overflows() bool { return s.waiting+s.accepted > s.cfg.LobbyRoom }

// hasLeft reports whether a client from the lobby has hung up.
func (s *Server) hasLeft(c *Conn) bool {
	left := poll.HungUp(c.fd)
	if left && s.cfg.GaveUp != nil && s.Behind() {
		s.cfg.GaveUp()
	}
	return left
}

// fitDoor has the kernel ignore most of a crowd that overflows the lobby, until it has gone. Merely
// to accept and close them all can take the whole processor, and the listener's
// queue, which is served in order, would then hold only clients that have left.
func (s *Server) fitDoor() {
	crowded := s.hasCrowd() || s.narrow() && s.now()-s.filledAt < calmAfter
	if was := s.crowded.Swap(crowded || s.refusing); crowded && !was {
		s.crowds.Add(1)
	}
	queue := longestQueue
	if crowded && (s.narrow() || !s.lobbyServes()) {
		queue = s.allowance()
	}
	if s.listener < 0 {
		return
	}
	if !s.narrow() && queue < longestQueue {
		s.narrowedAt = s.now()
	}
	if queue < longestQueue && s.refusalDue() {
		s.refuse()
	} else if s.refusing || max(queue, 1) != s.queue {
		s.listenWith(max(queue, 1))
	}
	// Neither of these calls can fail on a listener that is open.
	shut := queue == 0 || s.refusing
	if shut && !s.shut {
		_ = s.first.poller.Watch(s.listener, poll.Readable, 0)
	} else if !shut && s.shut {
		_ = s.first.poller.Watch(s.listener, 0, poll.Readable)
	}
	s.shut = shut
}

func (s *Server) enterLobby(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.place, c.entered = s.lobby.PushBack(c), s.now()
}

// leaveLobby takes the connection at one end. It is nil if there is none, or if
// its time has just run out.
func (s *Server) leaveLobby(end func(*list.List) *list.Element) (c *Conn, empty bool) {
	s.mu.Lock()
	place := end(&s.lobby)
	if place != nil {
		c = s.lobby.Remove(place).(*Conn)
	}
	s.mu.Unlock()
	if c == nil || !c.seize() {
		return nil, c == nil
	}
	return c, false
}

// evict makes room by closing the connection that has waited longest.
func (s *Server) evict() {
	if c, _ := s.leaveLobby((*list.List).Front); c != nil {
		c.free()
	}
}

// greetSome lets in a turn's clients, and reports whether others may be waiting.
func (s *Server) greetSome() (backlog bool) {
	if s.lobbyEmpty() {
		return false
	}
	room := s.allowance() - int(s.greeting.Load())
	for looked := 0; room > 0 && looked < fullTurn; looked++ {
		switch c, empty := s.leaveLobby((*list.List).Back); {
		case empty:
			return false
		case c == nil:
		case s.hasLeft(c):
			c.free()
		case s.cfg.TLS == nil:
			room--
			s.noteAdmitted()
			c.servePlain()
		default:
			room--
			s.noteAdmitted()
			s.greeting.Add(1)
			c.greeting = true
			c.Go(c.handshake)
		}
	}
	return true
}

// turnSomeAway ends the wait of those who have had Config.LobbyTime, there or in the listener's queue. With TLS a refusal
// would cost a handshake, so they are only closed.
func (s *Server) turnSomeAway() {
	if s.cfg.LobbyTime == 0 || !s.rationed() {
		return
	}
	overdue := func(lobby *list.List) *list.Element {
		if first := lobby.Front(); first != nil && s.now()-first.Value.(*Conn).came >= s.cfg.LobbyTime {
			return first
		}
		return nil
	}
	most, answered := s.cfg.LobbyRoom, s.cfg.LobbyRoom
	if s.narrow() || s.overflows() {
		// A flood leaves thousands in the lobby, whose refusals would take the time of those who are in. They are closed at a pace.
		most, answered = 1+int(time.Duration(2*most)*s.first.lag.gap/s.cfg.LobbyTime), 1
	}
	for i := range most {
		switch c, none := s.leaveLobby(overdue); {
		case none:
			return
		case c == nil:
		case s.hasLeft(c) || s.cfg.TLS != nil || i >= answered:
			c.free()
		default:
			c.surplus = true
			c.servePlain()
		}
	}
}

// servePlain hands a client from the lobby to its handler. Another event for it would wait behind those of all the connections.
func (c *Conn) servePlain() {
	c.empty -= c.server.now() - c.entered // To this client the loop was absent.
	c.established, c.since = true, c.empty
	c.Go(func() { c.handler.Ready(false) })
}

func (s *Server) lobbyEmpty() bool { return s.lobbySize() == 0 }

func (s *Server) lobbySize() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lobby.Len()
}

func (c *Conn) handshake() {
	c.since = c.loop.absence.counted() // No request comes before the server has spoken.
	secure := tls.Server(socket{c}, c.server.cfg.TLS)
	var err error
	c.abandon = c.server.stopping
	c.Patiently(func() { err = secure.Handshake() })
	c.abandon = nil
	c.endGreeting()
	if err != nil {
		c.free()
		return
	}
	c.tls, c.established, c.active = secure, true, c.server.now()
	c.readKeys, c.sendKeys = findCipher(secure, "in"), findCipher(secure, "out")
	c.handler.Ready(false) // A request may have come with the handshake's last bytes.
}

// endGreeting gives up the handshake's share of the processor, as soon as it has to
// wait. What remains of it is cheap, and a client that stalls must keep nobody out.
func (c *Conn) endGreeting() {
	if c.greeting {
		c.greeting = false
		c.server.greeting.Add(-1)
	}
}
