package wire

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"
)

// hangingUp ends its side of a connection with its first write, as a peer does that has tired of waiting.
type hangingUp struct{ *net.TCPConn }

func (c hangingUp) Write(p []byte) (int, error) {
	n, _ := c.TCPConn.Write(p) // The server's silence would show a failure.
	_ = c.CloseWrite()
	return n, io.EOF
}

// A node that was paused finds every dial of that time in the kernel's queue.
func TestADialThatWasGivenUpGetsNoHandshake(t *testing.T) {
	e := newCluster(t).start("a-store-1")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer dialled.Close()
	_ = tls.Client(hangingUp{dialled.(*net.TCPConn)}, &tls.Config{ServerName: "store"}).Handshake()
	must(t, dialled.SetDeadline(time.Now().Add(30*time.Second)))

	tcp, err := listener.Accept()
	must(t, err)
	a := &acceptor{net: e.Net}
	a.gateways.limiter = newHandshakeLimiter(0)
	a.admit(tcp)
	const alertBytes = 7
	if answer, _ := io.ReadAll(dialled); len(answer) > alertBytes {
		t.Errorf("the node answered with %d bytes", len(answer))
	}
}
