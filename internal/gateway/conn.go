package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/rawio"
	"github.com/ferrowise/cellgate/internal/route"
)

const (
	mostConns = 1 << 16
	// surplusConns are accepted past the limit, only to be told 429. Any more
	// are closed unread.
	surplusConns = 256
	// otherFiles is kept back from the limit on open files, for links to stores.
	otherFiles = 1024
	// A request is large past largeRequestBytes, and at most maxLargeRequests
	// are in progress. So memory grows by kilobytes with each connection, not
	// by maxBodyBytes.
	largeRequestBytes = 32 << 10
	maxLargeRequests  = 128
	// lingerTimeout is how long a refused client may go on sending.
	lingerTimeout = time.Second
	acceptPause   = 50 * time.Millisecond
)

var errTooManyLarge = errors.New("too many large requests are in progress")

func defaultMaxConns() int {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return mostConns
	}
	n := int(min(files.Cur, mostConns+otherFiles+surplusConns))
	return max(n-otherFiles-surplusConns, n/2)
}

// listener counts client connections, and the large requests on them.
type listener struct {
	net.Listener
	limit       int64
	open, large atomic.Int64
}

// accept outlasts a shortage of files or memory, which would end the server.
func (l *listener) accept() (*conn, error) {
	for {
		tcp, err := l.Accept()
		_, shortage := errors.AsType[syscall.Errno](err)
		switch {
		case shortage:
			time.Sleep(acceptPause)
		case err != nil:
			return nil, err
		case l.open.Load() >= l.limit+surplusConns:
			_ = tcp.Close()
		default:
			surplus := l.open.Add(1) > l.limit
			return &conn{Conn: rawio.Wrap(tcp.(*net.TCPConn)), listener: l, surplus: surplus, answers: make(chan route.Answer, 1)}, nil
		}
	}
}

// conn is a client's connection, beneath any TLS. It has one request in
// progress at a time, and so is also that request's route.Caller.
type conn struct {
	*rawio.Conn
	listener *listener
	// stream is this connection or TLS over it, and reader reads that.
	stream net.Conn
	reader *bufio.Reader
	// idle says that no request has begun.
	idle atomic.Bool
	// surplus says that the connection came past the limit.
	surplus bool
	answers chan route.Answer
	// unanswered counts the bytes read since the last write.
	unanswered int
	// large says that it counts among the large requests, and turnedAway that
	// there was no room there.
	large      atomic.Bool
	turnedAway bool
	// linger says that the client may still be sending a refused request.
	linger atomic.Bool
	closed sync.Once
}

// send writes to the client, through any TLS.
func (c *conn) send(now time.Time, p []byte) error {
	err := c.SetWriteDeadline(now.Add(transferTimeout))
	if err == nil {
		_, err = c.stream.Write(p)
	}
	return err
}

func (c *conn) Read(p []byte) (int, error) {
	switch room := largeRequestBytes - c.unanswered; {
	case room > 0:
		p = p[:min(len(p), room)]
	case c.large.Load():
	case c.listener.large.Add(1) <= maxLargeRequests:
		c.large.Store(true)
	default:
		c.listener.large.Add(-1)
		c.turnedAway = true
		return 0, errTooManyLarge
	}
	n, err := c.Conn.Read(p)
	c.unanswered += n
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.unanswered = 0
	c.endLarge()
	return c.Conn.Write(p)
}

func (c *conn) endLarge() {
	if c.large.CompareAndSwap(true, false) {
		c.listener.large.Add(-1)
	}
}

// Close first lets a refused client finish sending: closing on unread bytes
// resets the connection, and the client would never see why it was refused.
func (c *conn) Close() (err error) {
	c.closed.Do(func() {
		if c.linger.Load() && c.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn) // However it ends, the close follows.
		}
		c.endLarge()
		c.listener.open.Add(-1)
		err = c.Conn.Close()
	})
	return err
}

// Answer wakes the connection's goroutine.
func (c *conn) Answer(a route.Answer) { c.answers <- a }

// Gone asks the kernel whether the client has hung up. Nothing reads the
// connection while its request waits, so there is no other way to learn it.
func (c *conn) Gone() (gone bool) {
	raw, err := c.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			watch := [1]unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
			n, err := unix.Poll(watch[:], 0)
			gone = err == nil && n > 0
		})
	}
	return gone || err != nil
}
