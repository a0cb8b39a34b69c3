package wire

import (
	"errors"
	"testing"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func TestAVersionGoesAheadOfTheNextMessage(t *testing.T) {
	c := newCluster(t)
	member, store, gateway := c.startIn(later, "a-controller"), c.startIn(later, "a-store-1"), c.start("a-gateway-1")
	member.connect(store, msg.LaneMain)
	gateway.connect(store, msg.LaneMain)
	gateway.Send(store.addr, &msg.Request{})
	guest := store.next().from
	conn := member.conn(store.addr.Node, msg.LaneMain)

	must(t, member.node.Advance(version.V2))
	member.Send(store.addr, &msg.Records{})
	store.next()
	if got := store.node.ClusterVersion(); got != version.V2 || member.conn(store.addr.Node, msg.LaneMain) != conn {
		t.Errorf("the store took a message at version %d, or the connection was replaced", got)
	}
	store.Send(guest, &msg.Reply{})
	gateway.next()
	if got := gateway.node.ClusterVersion(); got != version.V2 || gateway.reincarnations.Load() != 0 {
		t.Errorf("the gateway took a message at version %d, or dropped its routes", got)
	}
}

func TestAGatewayCannotRaiseTheVersion(t *testing.T) {
	c := newCluster(t)
	store, gateway := c.startIn(later, "a-store-1"), c.startIn(later, "a-gateway-1")
	must(t, gateway.node.Advance(version.V2))
	gateway.connect(store, msg.LaneMain)
	gateway.Send(store.addr, &msg.Request{})
	store.next()
	if got := store.node.ClusterVersion(); got != version.V1 {
		t.Errorf("the store is at version %d", got)
	}
}

func TestAnOpenConnectionCarriesNothingMoreToAnOldProgram(t *testing.T) {
	c := newCluster(t)
	member, store := c.startIn(later, "a-controller"), c.startIn(later, "a-store-1")
	member.connect(store, msg.LaneMain)
	conn := member.conn(store.addr.Node, msg.LaneMain)
	conn.supports.Store(uint32(version.V1))
	if !conn.send(frame{message: &msg.Records{}}) {
		t.Fatal("an old program is refused before the upgrade is finalized")
	}
	must(t, member.node.Advance(version.V2))
	if old, ok := errors.AsType[*node.OldProgramError](conn.barred()); conn.send(frame{message: &msg.Records{}}) || !ok || old.Name != "a-store-1" {
		t.Errorf("the connection is still in use: %v", conn.barred())
	}
}
