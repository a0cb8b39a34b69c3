package main

import (
	"net"
	"os"
	"testing"
	"time"
)

func TestANodeThatCannotListenNeverSaysThatItIsUp(t *testing.T) {
	t.Chdir(t.TempDir()) // A socket's path must be short.
	manager, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify"})
	noError(t, err)
	defer manager.Close()
	for _, name := range []string{"a-controller", "a-store-1", "a-gateway-1"} {
		n := newLoneNode(t, name)
		address := n.self.HTTP
		if address == "" {
			address = n.self.Address
		}
		taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		noError(t, err)
		n.cmd.Env = append(os.Environ(), "NOTIFY_SOCKET=notify")
		if n.cmd.Run() == nil {
			t.Errorf("%s ran on a port that was taken", name)
		}
		noError(t, taken.Close())
		noError(t, manager.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := manager.Read(make([]byte, 100)); err == nil {
			t.Errorf("%s said that it was up", name)
		}
	}
}
