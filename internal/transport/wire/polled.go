package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// turnBytes is how much of one connection is read before the others have their turn.
const turnBytes = 1 << 20

// polled is a TCP connection that has left Go's poller for a Pump's. Its Read
// never waits: it gives EAGAIN, which package tls takes as a passing error.
type polled struct {
	// Conn is closed, and serves only for its addresses.
	net.Conn
	poller poll.Poller
	fd     int
	// allowed is how much more Read may take in this turn.
	allowed int
	// peeked is how much that Read has returned is still in the socket.
	peeked int

	// mu is read-locked through each use of fd, so that none meets another
	// socket under the same number.
	mu      sync.RWMutex
	watched poll.Interest
	closed  chan struct{}
}

// detach moves an established socket to a poller. If it cannot, it closes the
// socket and returns nil.
func (s *socket) detach(poller poll.Poller) *polled {
	fd, err := poll.Detach(s.Conn.(*rawio.Conn))
	if err != nil {
		return nil
	}
	p := &polled{Conn: s.Conn, poller: poller, fd: fd, closed: make(chan struct{})}
	s.Conn, s.use, s.inspect = p, p.use, p.use
	return p
}

func (p *polled) isClosed() bool {
	select {
	case <-p.closed:
		return true
	default:
		return false
	}
}

// use calls f unless the socket is closed.
func (p *polled) use(f func(fd uintptr) bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if !p.isClosed() {
		f(uintptr(p.fd))
	}
}

func (p *polled) watch() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed() {
		return net.ErrClosed
	}
	p.watched = poll.Readable
	return p.poller.Watch(p.fd, 0, p.watched)
}

func (p *polled) allowReads() { p.allowed = turnBytes }

// Read takes a short read to mean that the socket is empty, which saves asking.
// If more has come, the poller reports it again.
//
// It leaves the bytes in the socket until release. Once two small packets have come,
// Linux sends a bare acknowledgement as soon as the socket is emptied, though a reply
// that could carry it is about to follow.
func (p *polled) Read(buf []byte) (n int, err error) {
	if p.allowed <= 0 {
		return 0, syscall.EAGAIN
	}
	err = net.ErrClosed
	p.use(func(fd uintptr) bool {
		p.skipLocked()
		n, err = rawio.Peek(int(fd), buf)
		p.peeked = n
		return true
	})
	p.allowed -= n
	if n < len(buf) {
		p.allowed = 0
	}
	switch {
	case poll.WouldBlock(err):
		return 0, syscall.EAGAIN
	case n == 0 && err == nil:
		return 0, io.EOF
	}
	return n, err
}

// release takes from the socket what has been read. Until then the poller reports it as ready.
func (p *polled) release() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	p.skipLocked()
}

func (p *polled) skipLocked() {
	if p.peeked > 0 {
		rawio.Skip(p.fd, p.peeked)
		p.peeked = 0
	}
}

// Write waits until the kernel has taken everything. That is rare, so it lends
// the socket to Go's poller for the time.
func (p *polled) Write(buf []byte) (int, error) {
	lent, err := 0, net.ErrClosed
	p.use(func(fd uintptr) bool {
		lent, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		return true
	})
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(lent), "tcp")
	n, err := file.Write(buf)
	return n, errors.Join(err, file.Close())
}

func (p *polled) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed() {
		return net.ErrClosed
	}
	close(p.closed)
	p.skipLocked()                          // Or the close would be a reset.
	_ = unix.Shutdown(p.fd, unix.SHUT_RDWR) // It ends a Write, and fails only if the peer has gone.
	return errors.Join(p.poller.Watch(p.fd, p.watched, 0), unix.Close(p.fd))
}
