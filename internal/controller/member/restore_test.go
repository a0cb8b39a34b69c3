package member

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// fifth is the member that keeps its disk.
const fifth = celltest.Sites - 1

// backUp returns a function that restarts the other four on their disks as they are now.
func (c *cluster) backUp() (restore func()) {
	var backups [fifth]consensus.MemoryDisk
	for site := range backups {
		backups[site] = slices.Clone(c.disks[site])
	}
	return func() {
		copy(c.disks[:], backups[:])
		c.restart(0, 1, 2, 3)
	}
}

func (c *cluster) mustHold() {
	c.t.Helper()
	c.await("there is a leader", func() bool { return c.leader() != nil && c.leader().Raft().Settled && c.leader().raft.PastSeed() })
	if err := c.change(c.leader(), hold, false); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) leapt() bool { return c.serving() && c.leader().state.Record(0).Epoch >= 1<<20 }

// The fifth member's log has later terms than the four would reach by themselves, and more entries.
func TestTheFifthMemberGivesUpTheLogThatFourBackupsLack(t *testing.T) {
	long.Test(t)
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			c := newCluster(t)
			restore := c.backUp()
			for range 8 {
				c.restart(0)
				c.run(time.Second)
				c.mustHold()
			}
			c.run(time.Second)
			c.cut[fifth] = true
			restore()
			c.await("the four go on", c.leapt)
			if restarts {
				c.restart(fifth)
			}
			c.cut[fifth] = false
			c.run(3 * time.Second)
			if holds := c.leader().state.Holds(c.leader().cfg.Wall()); len(holds) > 0 || !c.leapt() {
				t.Fatalf("the lost log has come back, with the holds %v", holds)
			}
			c.mustHold()
			c.await("all five agree", func() bool {
				return !slices.ContainsFunc(c.members[:], func(m *Member) bool { return !bytes.Equal(m.state.Snapshot(), c.members[0].state.Snapshot()) })
			})
		})
	}
}

// The fifth member has lived, but knows nothing of what the four have lost.
func TestAMemberThatWasCutOffDoesNotVouchForBackups(t *testing.T) {
	long.Test(t)
	t.Run("it answers their boots, but lacks entries that they have", func(t *testing.T) {
		c := newCluster(t)
		c.cut[fifth] = true
		c.await("its site's cells fail over", c.serving)
		c.run(time.Second)
		c.backUp()()
		c.cut[fifth] = false
		c.await("the records are doubted", c.leapt)
	})
	t.Run("it answers their boots, and was cut off after the backups", func(t *testing.T) {
		c := newCluster(t)
		c.run(time.Second)
		restore := c.backUp()
		c.cut[fifth] = true
		c.await("its site's cells fail over", c.serving)
		c.storeDown = [celltest.Sites]bool{true, true, true}
		restore()
		c.inTransit, c.cut[fifth] = nil, false
		c.staysPut()
	})
	t.Run("it returns once they have booted", func(t *testing.T) {
		c := newCluster(t)
		c.run(time.Second)
		c.cut[fifth] = true
		c.backUp()()
		c.await("the four have booted", func() bool {
			return !slices.ContainsFunc(c.members[:], func(m *Member) bool { return m.Raft().Booting })
		})
		c.cut[fifth] = false
		c.await("the records are doubted", c.leapt)
	})
}

// If it came to lead, the fifth member would otherwise confirm the backups' records by what stores said long ago.
func TestTheFifthMemberWaitsForStoresToReportAgain(t *testing.T) {
	c := newCluster(t)
	c.run(time.Second)
	restore := c.backUp()
	c.cut[fifth], c.storeDown[0], c.storeDown[1] = true, true, true
	restore()
	c.run(time.Second)
	c.cut[fifth] = false
	c.run(time.Second)
	m := c.members[fifth]
	if missing := m.coordinator.Unreported(c.now, m.state); !m.state.Unconfirmed(0) || !slices.Equal(missing, []cell.NodeID{storeAt(0), storeAt(1)}) {
		t.Errorf("it waits for the stores %v, and cell 0 is unconfirmed: %t", missing, m.state.Unconfirmed(0))
	}
}

var everySite = []cell.Site{0, 1, 2, 3, 4}

func (c *cluster) images() (backups [celltest.Sites]consensus.MemoryDisk) {
	for site, disk := range c.disks {
		backups[site] = slices.Clone(disk)
	}
	return backups
}

func (c *cluster) must(req failover.Request) {
	c.t.Helper()
	c.await(fmt.Sprint(req.Op, " is taken"), func() bool { return c.leader() != nil && c.change(c.leader(), req, false) == nil })
}

// staysPut demands that the members elect a leader, doubt every record, and move no cell.
func (c *cluster) staysPut() {
	c.t.Helper()
	c.await("a leader doubts the records", func() bool { return c.leader() != nil && c.leader().state.Unconfirmed(0) })
	before := c.leader().state.Records()
	c.run(10 * time.Second)
	if !slices.Equal(c.leader().state.Records(), before) {
		c.t.Fatal("cells have moved")
	}
}

// The folder is of an abandoned history, and has far higher terms than the present one.
func TestOneOldFolderOverwritesNothing(t *testing.T) {
	long.Test(t)
	for _, restarted := range [][]cell.Site{{0}, {0, 1, 2}, everySite} {
		t.Run(fmt.Sprint(len(restarted), " restart"), func(t *testing.T) {
			c := newCluster(t)
			for range 8 {
				c.restart(fifth)
				c.run(time.Second)
			}
			old := c.images()[0]
			c.startMembers()
			c.must(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
			c.await("every cell serves", c.leapt)
			c.mustHold()
			c.run(time.Second)

			c.disks[0] = old
			c.restart(restarted...)
			c.run(5 * time.Second)
			for site, m := range c.members {
				if len(m.state.Holds(m.cfg.Wall())) != 1 || m.Lost() != 0 || !c.leapt() {
					t.Errorf("member %d has the holds %v, and has lost %d cells", site, m.state.Holds(m.cfg.Wall()), m.Lost())
				}
			}
		})
	}
}

// The fifth member sleeps with a log that has been through more foundings than the backups will.
func TestALongerLineageDoesNotBringBackAnAbandonedLog(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.run(time.Second)
	restore := c.backUp()
	for range 2 {
		c.restart(everySite...)
		c.run(3 * time.Second)
	}
	c.cut[fifth] = true
	restore()
	c.must(failover.Request{Op: failover.OpRetire, Store: "e-store", ConfirmStopped: true})
	c.must(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	c.await("every cell serves", c.serving)
	c.run(time.Second)
	kept := c.leader().state.Record(0).Epoch

	c.storeDown = [celltest.Sites]bool{true, true, true}
	c.restart(0, 1, 2)
	c.cut[fifth] = false
	c.staysPut()
	if got := c.leader().state.Record(0).Epoch; got != kept {
		t.Errorf("cell 0 is in epoch %d, and was in %d", got, kept)
	}
}

func TestARetirementInABackupExcusesNoStore(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.storeDown[2] = true
	retire := failover.Request{Op: failover.OpRetire, Store: "c-store", ConfirmStopped: true}
	c.must(retire)
	c.run(5 * time.Second)
	c.storeDown[1] = true
	c.restart(everySite...)
	c.staysPut()
	m := c.leader()
	if missing := m.coordinator.Unreported(c.now, m.state); !slices.Equal(missing, []cell.NodeID{storeAt(1), storeAt(2)}) || m.state.Mode(storeAt(2)) != failover.ModeRetired {
		t.Fatalf("it waits for %v, and the store is %s", missing, m.state.Mode(storeAt(2)))
	}
	c.must(retire)
	c.await("cells leap", func() bool { return c.leader().state.Record(0).Epoch >= 1<<20 })
}

// A store's later configuration may list stores that the members' lacks.
func TestMembersOnAnOldConfigurationNeitherLeapNorRecover(t *testing.T) {
	long.Test(t)
	for _, disks := range []string{"kept", "lost"} {
		t.Run(disks, func(t *testing.T) {
			c := newCluster(t)
			old := *c.topology
			old.Revision--
			c.files = [...]*cell.Topology{&old, &old, &old, &old, &old}
			if disks == "kept" {
				c.restart(everySite...)
				c.staysPut()
			} else {
				c.startMembers()
				c.run(10 * time.Second)
				if err := c.change(c.leader(), failover.Request{Op: failover.OpRecover, AcceptLoss: true}, false); !strings.Contains(fmt.Sprint(err), "configuration is older") {
					t.Fatalf("a recovery gave %v", err)
				}
			}
			for _, m := range c.members {
				m.SetTopology(c.now, c.topology)
			}
			if disks == "lost" {
				c.must(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
			}
			c.await("every cell serves", c.leapt)
		})
	}
}

func TestALeaderThatLacksAStoreMovesNothingAndYields(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.run(time.Second)
	old := *c.topology
	old.Nodes, old.Revision = old.Nodes[:len(old.Nodes)-1], 1
	wanted := func() (all []failover.Placement) {
		for id := range cell.Count {
			all = append(all, c.leader().coordinator.Cell(c.now, time.Time{}, c.leader().state, cell.ID(id)).Wanted)
		}
		return all
	}
	before, belonged := c.leader().state.Records(), wanted()
	for _, m := range c.members {
		m.SetTopology(c.now, &old)
	}
	c.run(70 * time.Second) // longer than a lost spare is waited for
	leader := c.leader()
	onIt := cell.ID(slices.IndexFunc(before, func(r cell.Record) bool { return r.Home.Store == storeAt(fifth) }))
	if wait := leader.coordinator.Cell(c.now, time.Time{}, leader.state, onIt).Wait; wait == nil || wait.Reason != failover.WaitOldConfig {
		t.Errorf("a cell on the unknown store waits for %+v", wait)
	}
	if err := c.change(leader, failover.Request{Op: failover.OpRebalance}, false); !strings.Contains(fmt.Sprint(err), "lacks stores") {
		t.Errorf("a rebalance gave %v", err)
	}
	current := c.members[(leader.site()+2)%celltest.Sites]
	current.SetTopology(c.now, c.topology)
	c.run(time.Second)
	if c.leader() != current {
		t.Fatal("the one member that lists the store does not lead")
	}
	c.run(5 * time.Second)
	if !slices.Equal(current.state.Records(), before) || !slices.Equal(wanted(), belonged) {
		t.Error("cells have moved, or belong elsewhere")
	}
}

func TestAStoreIsAddedOnlyOnceItsConfigurationHasSpread(t *testing.T) {
	c := newCluster(t)
	grown := *c.topology
	late := cell.Node{ID: storeAt(fifth) + 1, Name: "late-store"}
	grown.Nodes, grown.Revision = append(slices.Clone(grown.Nodes), late), grown.Revision+1
	leader := c.leader()
	add := func() error {
		c.run(time.Second)
		for range 3 {
			leader.Step(c.now, msg.To(late.ID), &msg.Beat{Boot: 1, Seq: uint64(c.now), Whole: true, Revision: grown.Revision})
			c.tick()
		}
		return c.change(leader, failover.Request{Op: failover.OpAdd, Store: late.Name}, true)
	}
	for n := range cell.Site(3) {
		c.members[(leader.site()+n)%celltest.Sites].SetTopology(c.now, &grown)
		if err := add(); !strings.Contains(fmt.Sprint(err), "must first reach") {
			t.Fatalf("with the file on %d members and no other store, it gave %v", n+1, err)
		}
	}
	c.topology = &cell.Topology{SiteNames: grown.SiteNames, Nodes: c.topology.Nodes, Revision: grown.Revision}
	if c.run(time.Second); strings.Contains(fmt.Sprint(add()), "must first reach") {
		t.Error("it is refused with the file on three members and every store")
	}
}

func TestUnconfirmedCellsHoldUpNoPlannedMove(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	for id := range cell.ID(failover.MaxSwitches) {
		c.must(failover.Request{Op: failover.OpHold, Cell: &id, Failover: true, Reason: "test", For: time.Hour})
	}
	c.restart(everySite...)
	c.run(5 * time.Second)
	id := cell.ID(failover.MaxSwitches)
	standby, _ := c.topology.Node(c.leader().state.Record(id).Standby.Store)
	c.must(failover.Request{Op: failover.OpMove, Cell: &id, Home: standby.Name})
	c.await("the cell moves", func() bool { return c.leader().state.Record(id).Home.Store == standby.ID })
}

func TestAMemberStopsAtACommandThatItCannotRead(t *testing.T) {
	c := newCluster(t)
	if c.leader().propose([]byte{0xff}) {
		t.Error("the leader proposed one")
	}
	if err := (machine{c.members[0]}).Apply([][]byte{{0xff}}); err == nil {
		t.Error("it skipped the command")
	}
}

func TestACellThatLeapsLaterNeedsNoSecondReservation(t *testing.T) {
	c := newCluster(t)
	c.must(failover.Request{Op: failover.OpHold, Cell: new(cell.ID), Failover: true, Reason: "test", For: time.Hour})
	c.restart(everySite...)
	c.run(5 * time.Second)
	c.storeDown[3], c.storeDown[4] = true, true
	c.must(failover.Request{Op: failover.OpRelease})
	c.await("the held cell leaps", func() bool { return !c.leader().state.Unconfirmed(0) })
}

// ee73f9b leapt by the clock, to below 2^52, and reserved nothing.
func TestTheFirstLeapPassesAnyThatWasNotReserved(t *testing.T) {
	c := newCluster(t)
	c.reserved, c.stores[fifth][0].Epoch, c.storeDown[fifth] = [celltest.Sites]msg.SavedReservation{}, 1<<52-1, true
	c.inTransit = nil
	c.restart(everySite...)
	c.run(6 * time.Second) // No store is a witness, so the missing one is waited for until it is retired.
	if epoch := c.leader().state.Record(0).Epoch; epoch >= 1<<20 {
		t.Fatalf("it leapt to %d with no witness", epoch)
	}
	if err := c.change(c.leader(), failover.Request{Op: failover.OpRetire, Store: "e-store", ConfirmStopped: true}, false); err != nil {
		t.Fatal(err)
	}
	c.await("the cell leaps", func() bool { return c.leader() != nil && c.leader().state.Record(0).Epoch >= 1<<20 })
	if epoch := c.leader().state.Record(0).Epoch; epoch < 1<<52+1<<20 || epoch > 1<<52+1<<30 {
		t.Errorf("it leapt to %d", epoch)
	}
}
