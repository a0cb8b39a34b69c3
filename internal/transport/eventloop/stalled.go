package eventloop

import (
	"container/list"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what all connections keep for peers that are slow to read.
// The kernel takes little of it: see prepare.
const maxUnsentBytes = 64 << 20

// stalled has the connections that wait to write, oldest first. Guarded by Loop.mu.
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
func (l *Loop) beginStall(fd, bytes int) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.stalled
	place := s.conns.PushBack(&stall{fd, bytes})
	for s.bytes += bytes; s.bytes > maxUnsentBytes; s.remove(s.conns.Front()) {
		_ = unix.Shutdown(s.conns.Front().Value.(*stall).fd, unix.SHUT_RDWR) // It fails only if already broken.
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		s.remove(place)
	}
}
