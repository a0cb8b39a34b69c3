package eventloop

import (
	"container/list"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what all connections keep for peers that are slow to read.
// The kernel takes little of it: see prepare.
const maxUnsentBytes = 64 << 20

// stalled has the connections that wait to write, oldest first. Guarded by Server.mu.
type stalled struct {
	conns list.List
	bytes int
}

type stall struct{ fd, bytes int }

func (s *stalled) remove(place *list.Element) {
	entry := s.conns.Remove(place).(*stall)
	s.bytes -= entry.bytes
	entry.bytes = 0 // It is removed again when its wait ends.
}

// beginStall makes room by breaking the connections that have been stalled longest.
// The caller must call end before it closes the socket.
func (s *Server) beginStall(fd, bytes int) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := &s.stalled
	place := all.conns.PushBack(&stall{fd, bytes})
	for all.bytes += bytes; all.bytes > maxUnsentBytes; all.remove(all.conns.Front()) {
		_ = unix.Shutdown(all.conns.Front().Value.(*stall).fd, unix.SHUT_RDWR) // It fails only if already broken.
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		all.remove(place)
	}
}
