package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Conn is a TCP connection that transfers with Read and Write, and whose deadlines
// cost nothing to put off. One goroutine may read it while another writes.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out direction
}

// direction is one half of a Conn. It holds a transfer's state, and the function
// that works on it, so that a transfer allocates nothing.
type direction struct {
	rest []byte
	err  error
	try  func(fd uintptr) (done bool)

	mu sync.Mutex
	// The runtime's timer is set for armed, which is never later than wanted.
	// An HTTP server moves a deadline three times a request, nearly always away.
	wanted, armed time.Time
	arm           func(time.Time) error
}

// Wrap takes over a connection.
func Wrap(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	c := &Conn{Conn: tcp, raw: raw}
	c.in.try, c.in.arm = c.in.read, tcp.SetReadDeadline
	c.out.try, c.out.arm = c.out.write, tcp.SetWriteDeadline
	return c
}

func (d *direction) read(fd uintptr) bool {
	n, err := Read(int(fd), d.rest)
	if n == 0 && err == nil {
		err = io.EOF
	}
	d.rest, d.err = d.rest[n:], err
	return !errors.Is(err, syscall.EAGAIN)
}

func (d *direction) write(fd uintptr) bool {
	for d.err = nil; len(d.rest) > 0 && d.err == nil; {
		var n int
		n, d.err = Write(int(fd), d.rest)
		d.rest = d.rest[n:]
	}
	return !errors.Is(d.err, syscall.EAGAIN)
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.in.rest = p
	err := c.raw.Read(c.in.try)
	for c.in.early(err) {
		err = c.raw.Read(c.in.try)
	}
	return c.in.finish("read", p, err)
}

func (c *Conn) Write(p []byte) (int, error) {
	c.out.rest = p
	err := c.raw.Write(c.out.try)
	for c.out.early(err) {
		err = c.raw.Write(c.out.try)
	}
	return c.out.finish("write", p, err)
}

func (d *direction) finish(op string, p []byte, err error) (int, error) {
	n := len(p) - len(d.rest)
	d.rest = nil
	if err == nil {
		err = d.err
	}
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // Only a bare one lacks its context.
		err = &net.OpError{Op: op, Net: "tcp", Err: errno}
	}
	return n, err
}

// early reports whether err comes from a deadline that has since been put off,
// and if so sets the timer again.
func (d *direction) early(err error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.armed.Equal(d.wanted) {
		return false
	}
	d.armed = d.wanted
	return d.arm(d.armed) == nil
}

func (d *direction) setDeadline(t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wanted = t
	if !t.IsZero() && !d.armed.IsZero() && !t.Before(d.armed) {
		return nil
	}
	d.armed = t
	return d.arm(t)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.in.setDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(t) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.in.setDeadline(t), c.out.setDeadline(t))
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// CloseWrite ends the sending half.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }
