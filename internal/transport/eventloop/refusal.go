package eventloop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A client whom the kernel ignores hangs for as long as the flood lasts. The only refusal that costs the process
// nothing is that of a port with no listener. So in a lasting flood the server listens only for a part of the time.

const (
	// Until refuseAfter, to be ignored is the better lot: a pool that dials may well have another connection come free.
	refuseAfter = 3 * time.Second
	// From then it listens for listenFor in each refusalCycle. TCP dials again after 1, 2 or 4 s, each of which is a
	// third of a cycle away from a whole number of them. So a client that was ignored once is refused the next time.
	refusalCycle, listenFor = 750 * time.Millisecond, 180 * time.Millisecond
)

// refusesAt is the timetable of a door that has been narrow for some time.
func refusesAt(narrow time.Duration) bool {
	return narrow >= refuseAfter && (narrow-refuseAfter)%refusalCycle < refusalCycle-listenFor
}

// refusalDue reports whether the server is not to listen now.
func (s *Server) refusalDue() bool {
	return s.cfg.LobbyTime > 0 && refusesAt(s.now()-s.narrowedAt) && (s.rationed() || s.allowance() == 0)
}

// refuse stops listening, and keeps the socket.
func (s *Server) refuse() {
	if !s.refusing {
		s.acceptSome() // Those who are queued would be reset.
		s.refusing = unix.Shutdown(s.listener, unix.SHUT_RD) == nil
	}
}

// listenWith gives the listener a queue of some length. If another program has taken the port, the next turn tries again.
func (s *Server) listenWith(queue int) {
	if s.refusing {
		// A port that the kernel chose has been given up. Any other is still bound, which is EINVAL.
		err := unix.Bind(s.listener, s.address)
		if err != nil && !errors.Is(err, unix.EINVAL) {
			return
		}
	}
	err := unix.Listen(s.listener, queue)
	if err == nil {
		s.queue, s.refusing = queue, false
	}
}
