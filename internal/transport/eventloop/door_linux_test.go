package eventloop

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

func TestTheKernelKeepsOutACrowdWhileItLasts(t *testing.T) {
	c := newCrowd(t, 10)
	// For a listener, this field is the length of its queue.
	queue := func() int {
		return int(must(unix.GetsockoptTCPInfo(c.listener, unix.IPPROTO_TCP, unix.TCP_INFO)).Sacked)
	}
	wide := queue()
	c.join("late")
	eventually(t, "the queue is short", func() bool { return queue() == min(greetingsPerTurn(), wide) })
	c.expectGreetings("late")
	eventually(t, "the queue is long again", func() bool { return queue() == wide })
}

func TestALobbyThatMovesIsNoCrowd(t *testing.T) {
	s := &Server{origin: time.Now().Add(-time.Hour)}
	for range 10 {
		s.lobby.PushBack(new(Conn))
	}
	if !s.hasCrowd() {
		t.Error("ten clients who have waited long, with none let in, are no crowd")
	}
	s.admitted, s.admittedAt = 40, s.now()+time.Minute // However slow this machine is.
	if s.hasCrowd() {
		t.Error("ten clients are a crowd, though forty have just been let in")
	}
}

// A loop once spent all of its time accepting clients, and closing them when it found that they had left.
func TestARushIsACrowdBeforeAnyOfItReachesTheLobby(t *testing.T) {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	for range rushOf {
		defer must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())).Close()
	}
	s := must(New(listener, usual(nil)))
	defer s.Close()
	eventually(t, "all are queued", func() bool {
		return must(unix.GetsockoptTCPInfo(s.listener, unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked == rushOf
	})
	s.first.lag.wait = longTurn
	s.tend([]poll.Event{{FD: s.listener}})
	if !s.Crowded() || s.Crowds() != 1 {
		t.Errorf("crowded is %t, with %d crowds counted", s.Crowded(), s.Crowds())
	}
	for _, c := range s.first.all() {
		c.free()
	}
}

// A starved gateway once spent so long on turning a flood away that it served nobody for seconds.
func TestAFloodIsTurnedAwayOneAtATime(t *testing.T) {
	for queue, want := range map[int]int{longestQueue: 0, 1: 9} {
		s := &Server{origin: time.Now().Add(-time.Hour), first: new(Loop), cfg: Config{LobbyRoom: 100, LobbyTime: time.Second}}
		s.queue, s.first.lag.wait = queue, longTurn
		s.deal.Store(&deal{loops: []*Loop{s.first}})
		for range 10 {
			s.lobby.PushBack(new(Conn))
		}
		s.turnSomeAway()
		if left := s.lobbySize(); left != want {
			t.Errorf("with a queue of %d, a turn left %d of 10 clients, want %d", queue, left, want)
		}
	}
}

// Such clients never filled the lobby, so a starved gateway went on accepting them, and served nobody.
func TestACrowdWhoseClientsHaveLeftIsKeptOut(t *testing.T) {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	address, cfg, leeway := listener.Addr().String(), usual(secure(func(string) {})), time.Hour
	cfg.LobbyRoom, cfg.LobbyTime = 1024, time.Second
	cfg.Leeway, cfg.GaveUp = func() time.Duration { return leeway }, func() { leeway = 0 }
	s := must(New(listener, cfg))
	defer s.Close()
	s.first.lag.wait = longTurn
	s.first.lag.behind.Store(true)
	for range 3 {
		for range fullTurn {
			must(new(net.Dialer).DialContext(t.Context(), "tcp", address)).Close()
		}
		s.tend([]poll.Event{{FD: s.listener}})
		if s.narrow() {
			break
		}
	}
	if !s.narrow() {
		t.Errorf("the door is wide open, with %d in the lobby", s.lobbySize())
	}
	for _, c := range s.first.all() {
		c.free()
	}
}

// behindServer is rationed, and takes a turn only when it is told to. Its clients are patient.
func behindServer(t *testing.T, lobbyRoom int, lobbyTime time.Duration) (s *Server, dial func() net.Conn) {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := must(settings.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	address, cfg := listener.Addr().String(), usual(secure(func(string) {}))
	cfg.LobbyRoom, cfg.LobbyTime = lobbyRoom, lobbyTime
	s = must(New(listener, cfg))
	s.first.lag.wait = longTurn
	s.first.lag.behind.Store(true)
	s.greeting.Store(fullTurn) // It lets nobody in.
	t.Cleanup(func() {
		for _, c := range s.first.all() {
			c.free()
		}
		s.Close()
	})
	return s, func() net.Conn {
		c := must(new(net.Dialer).DialContext(t.Context(), "tcp", address))
		t.Cleanup(func() { c.Close() })
		return c
	}
}

// A turn can take seconds. Such clients once needed one for each fullTurn of them to be accepted, and another in the lobby.
func TestClientsWhoHaveWaitedInTheListenersQueueAreTurnedAwayInOneTurnUnlessTheyAreAFlood(t *testing.T) {
	const clients, lobbyTime = fullTurn + 44, 20 * time.Millisecond
	for room, want := range map[int]int{clients: 0, clients - 1: clients - 1} {
		s, dial := behindServer(t, room, lobbyTime)
		for range clients {
			must(dial().Write([]byte("?")))
		}
		time.Sleep(5 * lobbyTime) // The kernel counts in ticks.
		s.tend([]poll.Event{{FD: s.listener}})
		if s.accepted != clients || s.Conns() != want {
			t.Errorf("with room for %d, a turn accepted %d of %d and kept %d, want %d", room, s.accepted, clients, s.Conns(), want)
		}
	}
}

func TestAClientWhoSpeaksAfterItIsAcceptedNeedsNoEventToReachTheLobby(t *testing.T) {
	s, dial := behindServer(t, 10, time.Hour)
	others := make([]poll.Event, poll.MaxEvents)
	c := dial()
	eventually(t, "it is accepted", func() bool { s.tend(others); return s.Conns() == 1 })
	must(c.Write([]byte("?")))
	eventually(t, "it is in the lobby", func() bool { s.tend(others); return s.lobbySize() == 1 })
}
