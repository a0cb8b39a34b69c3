package wire

import (
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAMalformedMessageInAParcelClosesItsConnection(t *testing.T) {
	c := newCluster(t)
	store, gateway := c.start("a-store-1"), c.start("a-gateway-1")
	gateway.connect(store, msg.LaneMain)
	link := gateway.conn(store.node.Self.ID, msg.LaneMain)
	reply := func(id uint64) []byte { return msg.Encode(nil, &msg.Reply{ID: id, Body: make([]byte, 100)}) }
	p := &Parcel{conn: link}
	for _, encoded := range [][]byte{reply(1), reply(2)[:50], reply(3)} {
		p.frames = append(p.frames, encodeFrame(frame{encoded: encoded})...)
	}
	var got []uint64
	p.Open(func(m msg.Message) { got = append(got, m.(*msg.Reply).ID) })
	if cause := link.close(net.ErrClosed); !slices.Equal(got, []uint64{1}) || !errors.Is(cause, errProtocol) {
		t.Errorf("the replies %v were used, and the connection ended with %v", got, cause)
	}
}
