package wire

import (
	"fmt"
	"net"
	"sync"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// maxHandshakeBytes bounds what a peer can make us read before it has proved
// who it is. Most of it is for a certificate that lists a site's gateway hosts.
const maxHandshakeBytes = 64 << 10

// socket is the connection beneath TLS.
//
// Package tls cannot resume a write that would have waited. So after the
// handshake its writes only collect records here, and conn sends them: without
// waiting if it can, and in one system call however many there are.
type socket struct {
	net.Conn
	// use calls f on the descriptor, unless it is closed.
	use func(f func(fd uintptr) bool)
	// inspect is like use, but does not wait for a write that is under way.
	inspect func(f func(fd uintptr) bool)
	// established is set once, before the connection is shared.
	established   bool
	handshakeRead int

	mu      sync.Mutex // The reader writes too, when TLS changes its keys or fails.
	records *buffer

	// attempt is tryWrite's state, kept here to save an allocation on each write.
	attempt struct {
		bytes   []byte
		written int
		run     func(fd uintptr) bool
	}
}

func newSocket(c net.Conn) (*socket, error) {
	wrapped := rawio.Wrap(c.(*net.TCPConn))
	raw, err := wrapped.SyscallConn() // It is always TCP.
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: wrapped, use: func(f func(uintptr) bool) { _ = raw.Write(f) }}
	s.inspect = func(f func(uintptr) bool) { _ = raw.Control(func(fd uintptr) { f(fd) }) }
	s.attempt.run = func(fd uintptr) bool {
		s.attempt.written, _ = rawio.Write(int(fd), s.attempt.bytes)
		return true
	}
	return s, nil
}

// hungUp reports whether the peer has closed or reset the connection, though what it sent may be unread.
func (s *socket) hungUp() (closed bool) {
	s.inspect(func(fd uintptr) bool {
		closed = poll.HungUp(int(fd))
		return true
	})
	return closed
}

func (s *socket) Read(p []byte) (int, error) {
	if s.established {
		return s.Conn.Read(p)
	}
	if s.handshakeRead > maxHandshakeBytes {
		return 0, fmt.Errorf("%w: a handshake of over %d bytes", errProtocol, maxHandshakeBytes)
	}
	n, err := s.Conn.Read(p)
	s.handshakeRead += n
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.established {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records == nil {
		s.records = getBuffer()
	}
	s.records.bytes = extend(s.records.bytes, p)
	return len(p), nil
}

// takeRecords returns what TLS has written since the last call.
func (s *socket) takeRecords() *buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	records := s.records
	s.records = nil
	return records
}

// tryWrite writes what the kernel takes at once, and returns the rest. It leaves
// any error for the write of that rest to find. Calls must not overlap.
func (s *socket) tryWrite(p []byte) (rest []byte) {
	s.attempt.bytes, s.attempt.written = p, 0
	s.use(s.attempt.run)
	s.attempt.bytes = nil
	return p[s.attempt.written:]
}
