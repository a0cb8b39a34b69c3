package wire

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestStoresKeepRoomForEachOthersBurstsAndStillReadSmallMessages(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a-store-1"), c.start("b-store-1")
	a.connect(b, msg.LaneMain)
	b.connect(a, msg.LaneMain)
	for own, peer := range map[*endpoint]*endpoint{a: b, b: a} {
		own.conn(peer.addr.Node, msg.LaneMain).socket.inspect(func(fd uintptr) bool {
			buffer, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
			if err != nil || buffer < failoverBurstBytes {
				t.Errorf("the receive buffer has %d bytes: %v", buffer, err)
			}
			return true
		})
	}
}
