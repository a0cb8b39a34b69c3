package eventloop

import (
	"errors"
	"io"
	"net"
	"strconv"
	"sync/atomic"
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

// A transfer that a short queue had kept out was once run 18 s after its caller had hung up.
func TestARequestThatOutlastsACrowdIsAbandonedIfItsClientHasGone(t *testing.T) {
	var full atomic.Bool
	cfg := usual(nil)
	cfg.HostFull = full.Load
	cfg.Open = func(c *Conn) Handler {
		return handlerFunc(func(bool) {
			if _, err := c.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
				c.Close()
				return
			} else if err == nil {
				c.Send([]byte(strconv.FormatBool(c.Abandoned())))
			}
			c.Release(false)
		})
	}
	r := newRig(t, poll.NewParking, cfg)
	// askAndHangUp corks the socket, so that the request and the hang-up arrive together.
	askAndHangUp := func(c net.Conn, abandoned string) {
		t.Helper()
		tcp := c.(*net.TCPConn)
		_ = must(tcp.SyscallConn()).Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
		must(io.WriteString(c, "?"))
		_ = tcp.CloseWrite()
		r.expectEnd(c, abandoned)
	}
	askAndHangUp(r.dial(), "false")

	regular := r.dial()
	r.exchange(regular, "?", "false")
	narrow := func() bool {
		return must(unix.GetsockoptTCPInfo(r.listener, unix.IPPROTO_TCP, unix.TCP_INFO)).Sacked == 1
	}
	full.Store(true)
	eventually(t, "the queue is short", func() bool {
		must(io.WriteString(r.dial(), "?"))
		time.Sleep(10 * time.Millisecond)
		return narrow()
	})
	full.Store(false)
	eventually(t, "it is calm", func() bool {
		r.exchange(regular, "?", "false")
		return !r.Behind() && !narrow()
	})

	askAndHangUp(r.dial(), "true")
	present := r.dial()
	r.exchange(present, "?", "false")
	askAndHangUp(present, "false")
}
