package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAStoreThatALeaderHasJustLearnedOfGetsTimeToConnect(t *testing.T) {
	c := newCluster(t, 2)
	c.run(5 * time.Second)
	leader, last := c.coordinators[c.leader], len(c.topology.Nodes)-1
	c.unheard[c.leader] = c.topology.Nodes[last].ID
	leader.SetTopology(c.now, &cell.Topology{SiteNames: c.topology.SiteNames, Nodes: c.topology.Nodes[:last]})
	c.run(4 * time.Second)
	leader.SetTopology(c.now, c.topology)
	c.run(time.Second)
	for _, e := range c.state.Events(0) {
		if e.Cause == meta.CauseLinkCut {
			t.Fatalf("a cell failed over: %+v", e)
		}
	}
}
