package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// A store that is told to stop waits for its duties to be moved. A copy that was
// once discarded has a boot id of its own, and is as much a duty as the others.
func TestDutiesCountEachCopyByItsOwnBootID(t *testing.T) {
	self := cell.Proc{Store: cell.FirstStore, Boot: 1}
	var records [cell.Count]cell.Record
	l := replica.NewHeartbeater(self, &cell.Topology{Nodes: make([]cell.Node, celltest.Sites)}, func(id cell.ID) *cell.Record { return &records[id] }, nil)
	for id, boots := range []struct{ recorded, own cell.BootID }{{1, 1}, {2, 2}, {3, 3}, {1, 4}} {
		records[id] = cell.Record{Cell: cell.ID(id), Home: cell.Proc{Store: self.Store, Boot: boots.recorded}}
		l.Report(msg.Report{Cell: cell.ID(id), Boot: boots.own})
	}
	if n := l.Duties(); n != 3 {
		t.Errorf("%d duties, want 3", n)
	}
}
