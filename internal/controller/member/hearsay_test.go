package member

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// restartAfterAFailover restarts every member and store, on folders from before the failover if onOldFolders
// is set. It returns the sum of the epochs that a gateway has learnt.
func restartAfterAFailover(t *testing.T, onOldFolders bool) (c *cluster, sum uint64) {
	return newCluster(t).failOverAndRestart(onOldFolders)
}

// failOver cuts the first site off, and returns the sum of the epochs once its cells have moved.
func (c *cluster) failOver() (sum uint64) {
	c.cut[0] = true
	c.await("the site's cells fail over", c.serving)
	for _, r := range c.leader().state.Records() {
		sum += uint64(r.Epoch)
	}
	return sum
}

func (c *cluster) failOverAndRestart(onOldFolders bool) (_ *cluster, sum uint64) {
	c.run(time.Second)
	disks, stores := c.images(), c.stores
	sum = c.failOver()
	c.makeCut()
	if onOldFolders {
		c.disks, c.stores = disks, stores
	}
	c.cut[0] = false
	c.cutPower()
	return c, sum
}

func TestMembersOnOldFoldersAwaitARecoveryIfAGatewayKnowsMore(t *testing.T) {
	t.Parallel()
	for name, subscription := range map[string]func(sum uint64) (cell.NodeID, *msg.Subscribe){
		"it subscribes to a member": func(sum uint64) (cell.NodeID, *msg.Subscribe) { return cell.FirstGuest, &msg.Subscribe{Sum: sum} },
		"it subscribes to a store": func(sum uint64) (cell.NodeID, *msg.Subscribe) {
			return storeAt(0), &msg.Subscribe{Gateways: msg.RouteCoverage{Ahead: sum}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, sum := restartAfterAFailover(t, true)
			c.run(3 * time.Second)
			follower := cell.Member((c.leader().site() + 1) % cell.Members)
			from, m := subscription(sum)
			for range 2 * censusEvery / TickEvery {
				c.inTransit = append(c.inTransit, envelope{from, follower, m})
				c.tick()
			}
			c.staysPut()

			leader := c.leader()
			if leader.recordsMessage(nil).(*msg.Records).Led || leader.routesMessage(nil).(*msg.Routes).Age != 0 {
				t.Error("the leader lets gateways forget their routes")
			}
			if w := leader.coordinator.Cell(c.now, leader.cfg.Wall(), leader.state, 0).Wait; !strings.Contains(w.Detail, "gateways know") || !strings.Contains(w.Remedy, "cellgate recover") {
				t.Errorf("the cell waits with %+v", w)
			}
			recovery := failover.Request{Op: failover.OpRecover, AcceptLoss: true}
			change, err := leader.coordinator.Change(c.now, leader.cfg.Wall(), leader.state, recovery)
			if err != nil || !slices.ContainsFunc(change.Warnings, func(w string) bool { return strings.Contains(w, "gateways know") }) {
				t.Errorf("a recovery gives %v, and the warnings %q", err, change.Warnings)
			}
			c.must(recovery)
			c.await("every cell serves", c.leapt)
			if !c.leader().vouchesForTable() {
				t.Error("gateways would keep the lost routes")
			}
		})
	}
}

func TestGatewaysStopNoMembersThatKeptTheirFolders(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster){
		"a power cut": (*cluster).cutPower,
		"the controller's crash in a site's loss": func(c *cluster) {
			c.cut[0], c.inTransit = true, nil
			c.restart(everySite...)
		},
	} {
		c := newCluster(t)
		c.run(time.Second)
		sum := c.failOver()
		c.cut[0] = false
		fault(c)
		epochs := new(cell.Epochs)
		for id, r := range c.stores[1] {
			epochs[id] = r.Epoch
		}
		c.await("every cell serves after "+name, func() bool {
			for _, m := range c.members {
				m.Step(c.now, msg.To(cell.FirstGuest), &msg.Subscribe{Sum: sum, Gateways: msg.RouteCoverage{Later: epochs}})
			}
			return c.leapt()
		})
	}
}

// hearGateway has a gateway tell every member of its epochs for ten seconds.
func (c *cluster) hearGateway(sum uint64) {
	for range 10 * time.Second / TickEvery {
		for _, m := range c.members {
			m.Step(c.now, msg.To(cell.FirstGuest), &msg.Subscribe{Sum: sum})
		}
		c.tick()
	}
}

func TestARecoveryOnEmptyFoldersWarnsIfAGatewayKnowsMore(t *testing.T) {
	t.Parallel()
	c, sum := restartAfterAFailover(t, true)
	clear(c.disks[:])
	c.restart(everySite...)
	c.hearGateway(sum)
	leader := c.leader()
	change, err := leader.coordinator.Change(c.now, leader.cfg.Wall(), leader.state, failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(change.Warnings, func(w string) bool { return strings.Contains(w, "gateways know") }) {
		t.Errorf("a recovery warns only %q", change.Warnings)
	}
	if w := leader.coordinator.Cell(c.now, leader.cfg.Wall(), leader.state, 0).Wait; !strings.Contains(w.Remedy, "old folders") {
		t.Errorf("the remedy is %q", w.Remedy)
	}
	if leader.vouchesForTable() {
		t.Error("the leader lets gateways forget their routes")
	}
}

func TestARecoveryGivesGatewaysTimeToReport(t *testing.T) {
	t.Parallel()
	c, _ := restartAfterAFailover(t, true)
	clear(c.disks[:])
	c.restart(everySite...)
	start := c.now
	c.await("a recovery is accepted", func() bool {
		leader := c.leader()
		if leader == nil {
			return false
		}
		_, err := leader.coordinator.Change(c.now, leader.cfg.Wall(), leader.state, failover.Request{Op: failover.OpRecover, AcceptLoss: true})
		return err == nil
	})
	if waited := c.now - start; waited < 4*time.Second {
		t.Errorf("a recovery is accepted after %v", waited)
	}
}

// A gateway keeps any route that it learnt within the table's age, and during the wait it can learn lost ones from its router.
func TestATablesAgeLeavesOutTheWaitForARecovery(t *testing.T) {
	t.Parallel()
	c, sum := restartAfterAFailover(t, true)
	c.hearGateway(sum)
	waitEnded := c.now
	c.must(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	c.await("every cell serves", c.leapt)
	if age := c.leader().routesMessage(nil).(*msg.Routes).Age; age > c.now-waitEnded {
		t.Errorf("%v after the recovery, the table is said to be %v old", c.now-waitEnded, age)
	}
}

func TestMovesThatAGatewayMissedHideNoLaterEpoch(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]cell.NodeID{"it subscribes to a member": cell.FirstGuest, "it subscribes to a store": storeAt(0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := restartAfterAFailover(t, true)
			c.run(3 * time.Second)
			follower, epoch := cell.Member((c.leader().site()+1)%cell.Members), c.leader().state.Record(7).Epoch+1
			m := &msg.Subscribe{Sum: uint64(epoch), Gateways: msg.RouteCoverage{Later: &cell.Epochs{7: epoch}}}
			for range 2 * censusEvery / TickEvery {
				c.inTransit = append(c.inTransit, envelope{from, follower, m})
				c.tick()
			}
			c.staysPut()
		})
	}
}

func TestAGatewayThatIsHeardLateKeepsOldFoldersClosed(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]*cluster{"with a backup": newBackedUpCluster(t), "with none": newClusterThatLacksItsBackup(t)} {
		c, sum := before.failOverAndRestart(true)
		c.run(6 * time.Second)
		c.hearGateway(sum)
		if c.leapt() {
			t.Errorf("%s, the cells have reopened on the old folders", name)
		}
	}
}
