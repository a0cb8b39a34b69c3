package eventloop

import (
	"testing"

	"golang.org/x/sys/unix"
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
