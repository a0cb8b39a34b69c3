package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// strand has the leader begin to move a cell, and cuts its site off as the promotion reaches
// its own disk. It returns that site, and the cell, whose next home is there.
func (c *cluster) strand() (cell.Site, cell.ID) {
	c.run(3 * time.Second)
	old := c.leader()
	site := old.site()
	id := cell.ID(slices.IndexFunc(old.state.Records(), func(r cell.Record) bool { return r.Spare == storeAt(site) }))
	home, _ := c.topology.Node(storeAt(site))
	if err := c.change(old, failover.Request{Op: failover.OpMove, Cell: &id, Home: home.Name}, false); err != nil {
		c.t.Fatal(err)
	}
	c.await("the cell has a plan", func() bool { return old.state.Record(id).State == cell.CatchingUp })
	written := len(c.disks[site])
	c.await("the promotion is proposed", func() bool { return len(c.disks[site]) > written })
	c.cut[site] = true
	return site, id
}

// The backups hold a promotion that was never committed. The next leader gives its epochs to another plan.
func TestAProposalInABackupIsNeitherPublishedNorLeaptFrom(t *testing.T) {
	long.Test(t)
	for _, restored := range []int{5, 4} {
		t.Run(fmt.Sprint(restored, " members"), func(t *testing.T) {
			c := newCluster(t)
			site, id := c.strand()
			backups := c.images()
			planned := c.members[site].state.Record(id)
			c.await("another plan is published", func() bool { return c.published[[2]uint64{uint64(id), uint64(planned.Epoch + 2)}].Epoch != 0 })
			rival := c.published[[2]uint64{uint64(id), uint64(planned.Epoch + 2)}]
			if rival.State != cell.CatchingUp {
				t.Fatalf("the next leader made %+v", rival)
			}

			// The cut-off site's store has seen neither record.
			c.inTransit, c.cut = nil, [celltest.Sites]bool{}
			for s := range cell.Site(celltest.Sites) {
				if restored == 4 && s == (site+1)%celltest.Sites {
					c.cut[s] = true
					continue
				}
				c.disks[s] = backups[s]
				c.restart(s)
			}
			c.members[(site+1)%celltest.Sites].Step(c.now, msg.To(cell.FirstGuest), &msg.Subscribe{})
			c.members[site].Step(c.now, msg.To(cell.FirstGuest), &msg.Subscribe{})
			c.run(5 * time.Second)
			if r := c.leader().state.Record(id); r.Epoch != rival.Epoch || r.State != cell.Open {
				t.Fatalf("the cell should wait with the backups' proposal, and has %+v", r)
			}
			if r := c.stores[site][id]; r != planned && r != rival {
				t.Errorf("the store that saw neither has %+v", r)
			}
			for _, l := range c.toGateways {
				for _, r := range l.message.(*msg.Routes).Routes {
					if r.Cell == id && r.Epoch == rival.Epoch && r != rival.Route() {
						t.Fatalf("a gateway was sent %+v", r)
					}
				}
			}

			c.restart((site + 1) % celltest.Sites)
			c.cut = [celltest.Sites]bool{}
			c.run(5 * time.Second)
			if err := c.change(c.leader(), failover.Request{Op: failover.OpRecover, AcceptLoss: true}, false); err != nil {
				t.Fatal(err)
			}
			if r := c.leader().state.Record(id); r.Home != rival.Home || r.Standby != rival.Standby {
				t.Errorf("the cell went on from the proposal, to %+v", r)
			}
			c.await("every cell serves", c.leapt)
		})
	}
}

// On sound disks the same proposal has no rival, though no store has seen it.
func TestACellInMidMoveComesBackAfterAllFiveRestart(t *testing.T) {
	c := newCluster(t)
	site, id := c.strand()
	c.inTransit, c.cut = nil, [celltest.Sites]bool{}
	c.restart(0, 1, 2, 3, 4)
	c.await("every cell serves", func() bool { return c.leapt() && c.leader().state.Record(id).Epoch >= 1<<20 })
	if r := c.leader().state.Record(id); r.Home.Store != storeAt(site) || c.leader().Lost() != 0 {
		t.Errorf("the cell has %+v, and %d are lost", r, c.leader().Lost())
	}
}

// A member that was left behind may hold the lost promotion, and send it at any time.
func TestALostPromotionCannotOvertakeTheLeap(t *testing.T) {
	c := newCluster(t)
	site, id := c.strand()
	planned := c.members[site].state.Record(id)
	backups := c.images()
	backups[site] = nil
	c.inTransit, c.cut, c.disks = nil, [celltest.Sites]bool{}, backups
	c.restart(everySite...)
	c.await("the leap is committed", func() bool { return c.leader() != nil && c.leader().state.Record(id).Epoch >= 1<<20 })
	if r := c.leader().state.Record(id); r.Marker != planned.Marker {
		t.Fatalf("the leap should be from the plan, and is %+v", r)
	}
	for _, p := range []cell.Proc{planned.Plan.Home, planned.Plan.Standby} {
		if at := p.Store - cell.FirstStore; c.stores[at][id] == planned && !c.halted[at][id] {
			t.Errorf("store %d would still open the cell", p.Store)
		}
	}
}
