package wire

import (
	"os"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

func deputyOf(e *endpoint) *Deputy {
	b, err := Brief(e.node)
	must(e.t, err)
	d := NewDeputy()
	e.t.Cleanup(d.Close)
	must(e.t, d.Take(b))
	return d
}

// peersOf starts a store, another store and a member.
func peersOf(c *cluster) (store *endpoint, peers []*endpoint) {
	c.incarnation = 1 << 60
	topology := c.cfg.Topology()
	return c.start(topology.Stores()[0].Name), []*endpoint{c.start(topology.Stores()[1].Name), c.start(topology.Members()[0].Name)}
}

func lastWord() msg.Message { return &msg.Runaways{Verdicts: []quarantine.Verdict{{Nonce: 7}}} }

func (e *endpoint) expectLastWord(of cell.NodeID) {
	e.t.Helper()
	d := e.next()
	if m, ok := d.message.(*msg.Runaways); !ok || d.from != msg.To(of) || len(m.Verdicts) != 1 || m.Verdicts[0].Nonce != 7 {
		e.t.Errorf("%s got %+v from %v", e.node.Self.Name, d.message, d.from)
	}
}

func TestADeputySpeaksOnConnectionsThatWereOpenBeforehand(t *testing.T) {
	store, peers := peersOf(newCluster(t))
	deputy := deputyOf(store)
	var ready []*conn
	for _, p := range peers {
		lane := deputyLane(p.node.Self.Role)
		eventually(t, "the deputy's connection", func() bool { return p.conn(store.addr.Node, lane) != nil })
		ready = append(ready, p.conn(store.addr.Node, lane))
	}
	store.halt()
	deputy.Say(lastWord())
	for i, p := range peers {
		p.expectLastWord(store.addr.Node)
		if p.conn(store.addr.Node, deputyLane(p.node.Self.Role)) != ready[i] {
			t.Errorf("the word reached %s on a new connection", p.node.Self.Name)
		}
	}
}

func TestADeputyReachesAPeerThatReturnsAfterItHasSpoken(t *testing.T) {
	c := newCluster(t)
	store, peers := peersOf(c)
	deputy := deputyOf(store)
	peers[0].halt()
	deputy.Say(lastWord())
	c.start(peers[0].node.Self.Name).expectLastWord(store.addr.Node)
}

func TestTheDeputyOfAPausedStoreGivesAnEmptiedPeerNoIncarnation(t *testing.T) {
	c := newCluster(t)
	store, peers := peersOf(c)
	deputy, member := deputyOf(store), peers[1]
	eventually(t, "the deputy's connection", func() bool { return member.conn(store.addr.Node, msg.LaneSpare) != nil })
	for _, e := range append(peers, store) {
		e.halt()
	}
	must(t, os.RemoveAll(member.node.Self.DataDir))
	c.incarnation = incarnation.None
	member = c.start(member.node.Self.Name)
	time.Sleep(10 * deputyBackoff) // Nothing is to happen.
	if got := member.node.Incarnation(); got.ID != incarnation.None {
		t.Fatalf("the member has joined %v", got)
	}
	eventually(t, "a connection, once the store runs again", func() bool {
		deputy.Redial()
		return member.conn(store.addr.Node, msg.LaneSpare) != nil
	})
}
