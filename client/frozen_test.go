package client

import (
	"io"
	"net"
	"testing"
	"time"
)

// The kernel of a frozen gateway still accepts connections, and net/http lets a handshake outlive its request.
func TestAHandshakeWithAFrozenGatewayEndsWithItsAttempt(t *testing.T) {
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	c, err := New(Config{Gateways: []string{"https://" + frozen.Addr().String()}, Token: "secret", AttemptTimeout: 200 * time.Millisecond, RetryFor: 200 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Transfer(t.Context(), "a", "b", 1); err == nil {
		t.Fatal("the call succeeded")
	}
	conn, err := frozen.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Errorf("the client keeps the connection: %v", err)
	}
}
