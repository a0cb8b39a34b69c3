package wire

import (
	"runtime"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestKernelTellsOfThePath(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	c := newCluster(t)
	store, gateway := c.start("a-store-1"), c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{})
	store.next()
	link := &gateway.peers.Load().byID[store.addr.Node].links[msg.LaneMain]
	eventually(t, "a round trip to be measured", func() bool {
		c := link.current.Load()
		return c != nil && c.socket.path().roundTrip > 0
	})
}
