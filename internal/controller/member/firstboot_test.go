package member

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// emptyAll restarts every member and store on an empty folder.
func (c *cluster) emptyAll() {
	c.stores, c.reserved, c.inTransit = [celltest.Sites][cell.Count]cell.Record{}, [celltest.Sites]msg.SavedReservation{}, nil
	clear(c.published)
	c.startMembers()
}

func (c *cluster) stampAll(id incarnation.ID) {
	for site := range c.folders {
		c.folders[site].ID = id
	}
}

func TestEachFirstBootFoundsAnIncarnationOfItsOwn(t *testing.T) {
	c := newCluster(t)
	first := c.folders[0].ID
	c.emptyAll()
	c.await("every cell serves", c.serving)
	for _, f := range c.folders {
		if f.ID <= first || first <= incarnation.Unstamped || f.ID != c.folders[0].ID {
			t.Fatalf("after %d, the members have %+v", first, c.folders)
		}
	}
	c.emptyAll()
	c.stampAll(first) // As a store that was emptied last would.
	c.await("the leader says why it waits", func() bool { return c.leader() != nil && c.leader().Spent() })
	c.run(2 * time.Second)
	if len(c.published) > 0 {
		t.Errorf("%d records were published", len(c.published))
	}
}

func TestAFirstBootIsVoidInAnIncarnationThatOvertookIt(t *testing.T) {
	c := newCluster(t)
	first := c.folders[0].ID
	c.emptyAll()
	c.await("a leader", func() bool { return c.leader() != nil && c.leader().leadsSettled() })
	disk := &c.disks[c.leader().site()]
	c.await("a proposal", func() bool { return len((*disk)[len(*disk)-1]) > 4*cell.Count && len(*disk) > 1 })
	c.stampAll(first)
	c.run(2 * time.Second)
	if len(c.published) > 0 {
		t.Errorf("%d records were published", len(c.published))
	}
}
