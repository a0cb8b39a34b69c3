package eventloop

import (
	"testing"
	"time"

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

func TestALobbyThatMovesIsNoCrowd(t *testing.T) {
	s := &Server{origin: time.Now().Add(-time.Hour)}
	for range 10 {
		s.lobby.PushBack(new(Conn))
	}
	if !s.hasCrowd() {
		t.Error("ten clients who have waited long, with none let in, are no crowd")
	}
	s.admitted, s.admittedAt = 40, s.now()+time.Minute // However slow this machine is.
	if s.hasCrowd() {
		t.Error("ten clients are a crowd, though forty have just been let in")
	}
}
