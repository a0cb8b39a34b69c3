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
	// A request is large if its body may pass largeRequestBytes, and at most
	// maxLargeRequests are in progress. So memory grows by kilobytes with each
	// connection, not by maxBodyBytes.
	largeRequestBytes = 32 << 10
	maxLargeRequests  = 128
	// lingerTimeout is how long a client may go on sending after its last answer.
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
	// large says that its request counts among the large ones.
	large bool
	// linger says that the client may still be sending.
	linger bool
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

// beginLarge counts the request among the large ones, if there is room.
func (c *conn) beginLarge() bool {
	if c.large = c.listener.large.Add(1) <= maxLargeRequests; !c.large {
		c.listener.large.Add(-1)
	}
	return c.large
}

func (c *conn) endLarge() {
	if c.large {
		c.large = false
		c.listener.large.Add(-1)
	}
}

// Close first lets the client finish sending: closing on unread bytes resets the
// connection, and the client might never see its last answer.
func (c *conn) Close() (err error) {
	c.closed.Do(func() {
		if c.linger && c.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn) // However it ends, the close follows.
		}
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
