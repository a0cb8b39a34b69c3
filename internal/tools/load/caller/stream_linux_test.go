package caller

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestARequestThatHasNotArrivedEndsWithItsStream(t *testing.T) {
	long.Test(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	e, err := NewEndpoint("http://"+listener.Addr().String(), "token", nil)
	must(t, err)
	s, err := e.Stream(t.Context(), nil)
	must(t, err)
	server, err := listener.Accept()
	must(t, err)
	defer server.Close()
	raw, err := server.(*net.TCPConn).SyscallConn()
	must(t, err)

	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	must(t, err)
	must(t, s.Send([]byte("pay")))
	s.Close()
	must(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }))
	must(t, err)

	// The first two retransmissions would come within this time.
	must(t, server.SetReadDeadline(time.Now().Add(time.Second)))
	if n, _ := server.Read(make([]byte, 16)); n > 0 {
		t.Errorf("%d bytes arrived after the stream was closed", n)
	}
}
