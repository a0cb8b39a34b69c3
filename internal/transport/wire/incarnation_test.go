package wire

import (
	"os"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

const earlier, later incarnation.ID = 100, 200

// startIn starts a node that is of an incarnation already.
func (c *cluster) startIn(id incarnation.ID, name string) *endpoint {
	c.incarnation = id
	defer func() { c.incarnation = incarnation.None }()
	return c.start(name)
}

func TestAnIncarnationGoesAheadOfItsFirstMessage(t *testing.T) {
	c := newCluster(t)
	member, store := c.start("a-controller"), c.start("a-store-1")
	member.connect(store, msg.LaneMain)
	conn := member.conn(store.addr.Node, msg.LaneMain)
	must(t, member.node.Join(later))
	member.Send(store.addr, &msg.Records{})
	store.next()
	if got := store.node.Incarnation(); got.ID != later || member.conn(store.addr.Node, msg.LaneMain) != conn {
		t.Errorf("the store took a message while it was of %v, or the connection was replaced", got)
	}
}

func TestAConnectionFromBeforeTwoIncarnationsCarriesNothingBetweenThem(t *testing.T) {
	c := newCluster(t)
	member, store := c.start("a-controller"), c.start("a-store-1")
	member.connect(store, msg.LaneMain)
	must(t, member.node.Join(earlier))
	must(t, store.node.Join(later))
	member.Send(store.addr, &msg.Records{})
	eventually(t, "the member to stand down", func() bool { return member.node.Incarnation().Superseded })
	if len(store.inbox) > 0 || store.node.Incarnation().Superseded {
		t.Errorf("the store has %d messages, and is of %v", len(store.inbox), store.node.Incarnation())
	}
}

func TestANodeIsSupersededUntilItsWitnessGivesUp(t *testing.T) {
	c := newCluster(t)
	old, fellow := c.startIn(earlier, "a-store-1"), c.startIn(earlier, "b-store-1")
	old.connect(fellow, msg.LaneMain)
	witness := c.startIn(later, "c-store-1")
	eventually(t, "the old ones to part", func() bool { return old.node.Incarnation().Superseded && !old.Connected(fellow.addr.Node) })
	eventually(t, "the witness to name them", func() bool {
		names, _ := witness.node.Outsiders()
		return slices.Equal(names, []string{"a-store-1", "b-store-1"})
	})
	witness.halt()
	fellow.halt()
	old.halt()
	old = c.start("a-store-1")
	blank := c.start("d-store-1")
	eventually(t, "a refusal", func() bool { names, _ := blank.node.Outsiders(); return names != nil })
	if got := blank.node.Incarnation(); got.ID != incarnation.None || !old.node.Incarnation().Superseded {
		t.Errorf("after its restart the old one is of %v, and an empty one that it met of %v", old.node.Incarnation(), got)
	}
	must(t, os.RemoveAll(witness.node.Self.DataDir))
	c.start("c-store-1")
	eventually(t, "the old one to return", func() bool { return blank.node.Incarnation().ID == earlier })
}

func TestAGatewayMovesOnAndNeverBack(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	gateway, blank := c.startIn(earlier, "a-gateway-1"), c.start("a-store-1")
	gateway.connect(blank, msg.LaneMain)
	gateway.Send(blank.addr, &msg.Request{Epoch: 9})
	must(t, blank.node.Join(later))
	eventually(t, "the gateway to move on", func() bool { return gateway.reincarnations.Load() == 1 })
	gateway.connect(blank, msg.LaneMain)
	gateway.Send(blank.addr, &msg.Request{Epoch: 1})
	if r := blank.next().message.(*msg.Request); r.Epoch != 1 {
		t.Errorf("the store took %+v", r)
	}
	blank.halt()
	old := c.startIn(earlier, "b-store-1")
	eventually(t, "a refusal", func() bool { _, names := old.node.Outsiders(); return names != nil })
	if gateway.node.Incarnation().ID != later || old.node.Incarnation().Superseded || old.Guests() > 0 {
		t.Errorf("the gateway is of %v, and the old store of %v", gateway.node.Incarnation(), old.node.Incarnation())
	}
}
