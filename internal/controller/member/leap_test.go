package member

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Only the fifth site hears of the first leap. It is away when the members go back to disks from
// before it, and their clocks go back by years.
func TestASecondLeapFromOneBackupPassesTheFirst(t *testing.T) {
	long.Test(t)
	for _, first := range []string{"restart", "recover"} {
		t.Run(first, func(t *testing.T) {
			c := newCluster(t)
			c.wallAtZero = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
			c.run(time.Second)
			backups := c.images()
			if first == "restart" {
				c.restart(0, 1, 2, 3, 4)
			} else {
				c.inTransit = nil
				c.startMembers()
				c.run(5 * time.Second)
				c.leader().Change(c.now, failover.Request{Op: failover.OpRecover, AcceptLoss: true}, false, func(failover.Change, error) {})
			}
			c.await("the leap is committed", func() bool { return c.leader() != nil && c.leader().state.Record(0).Epoch >= 1<<20 })
			copy(c.stores[fifth][:], c.leader().state.Records())

			c.inTransit, c.disks, c.cut[fifth] = nil, backups, true
			c.wallAtZero = c.wallAtZero.AddDate(-3, 0, 0)
			c.restart(0, 1, 2, 3, 4)
			c.await("every cell serves", c.leapt)
			for _, e := range c.leader().state.Events(0) {
				if lost := c.stores[fifth][e.Cell].Epoch; e.Epoch >= 1<<20 && e.Epoch <= lost {
					t.Fatalf("cell %d went through epoch %d, and the missing site has %d", e.Cell, e.Epoch, lost)
				}
			}
			c.cut[fifth] = false
			c.await("the missing site follows", func() bool { return c.serving() && slices.Equal(c.stores[fifth][:], c.leader().state.Records()) })
		})
	}
}

func (c *cluster) emptyStore(site cell.Site) {
	c.reserved[site] = msg.SavedReservation{}
	for id := range c.stores[site] {
		c.stores[site][id] = cell.Record{Cell: cell.ID(id)}
	}
}

// The emptied store and the missing one may have been the only two to know of a failover or a leap.
func TestAnEmptiedStoreIsNoWitnessUntilALeaderHasVouchedForIt(t *testing.T) {
	long.Test(t)
	for _, vouched := range []bool{false, true} {
		c := newCluster(t)
		c.run(time.Second)
		c.emptyStore(0)
		if vouched {
			c.run(2 * time.Second)
		}
		c.inTransit, c.cut[fifth] = nil, true
		c.restart(0, 1, 2, 3, 4)
		c.run(6 * time.Second)
		if leapt := c.leader().state.Record(0).Epoch >= msg.LeapSpan; leapt != vouched {
			t.Fatalf("vouched for: %t; leapt: %t", vouched, leapt)
		}
		c.cut[fifth] = false
		c.await("every cell serves", c.leapt)
		c.await("every store is a witness of the leap", func() bool {
			return !slices.ContainsFunc(c.reserved[:], func(r msg.SavedReservation) bool { return !r.Vouched || r.Epoch < msg.LeapSpan })
		})
	}
}
