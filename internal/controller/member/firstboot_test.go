package member

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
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

var foundRequest = failover.Request{Op: failover.OpFound}

// found asks until the leader accepts, as the command does.
func (c *cluster) found() {
	c.t.Helper()
	c.await("the cluster is founded", func() bool { return c.leader() != nil && c.change(c.leader(), foundRequest, false) == nil })
}

func TestEmptyFoldersServeNothingWithoutAnOperatorsWord(t *testing.T) {
	c := newCluster(t)
	refused := func(when string) {
		t.Helper()
		c.await("a leader", func() bool { return c.leader() != nil && c.leader().leadsSettled() })
		if _, ok := errors.AsType[*failover.Refusal](c.change(c.leader(), foundRequest, false)); !ok {
			t.Fatal("founding was not refused ", when)
		}
	}
	refused("in a cluster that serves")
	c.startMembers()
	c.run(3 * time.Second)
	refused("while the stores have records")
	c.emptyAll()
	c.storeDown[0], c.storeDown[1] = true, true
	refused("with two sites' stores missing")
	c.storeDown = [celltest.Sites]bool{}
	c.run(12 * time.Second)
	if err := c.change(c.leader(), foundRequest, true); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	if len(c.published) > 0 || c.folders[0].ID != incarnation.None {
		t.Fatalf("after only refusals and a dry run, %d records were published in %v", len(c.published), c.folders[0].ID)
	}
	c.found()
	c.await("every cell serves", c.serving)
}

// unmountAll is emptyAll, and returns what restarts a site on its true folders.
func (c *cluster) unmountAll() (mount func(cell.Site)) {
	disks, folders, stores, reserved := c.disks, c.folders, c.stores, c.reserved
	c.emptyAll()
	return func(site cell.Site) {
		c.disks[site], c.folders[site], c.stores[site], c.reserved[site] = disks[site], folders[site], stores[site], reserved[site]
		c.restart(site)
	}
}

func (c *cluster) allHaveRecords() bool {
	return !slices.ContainsFunc(c.members[:], func(m *Member) bool { return !m.state.Started() })
}

func TestTrueFoldersThatReturnOneByOneKeepTheirRecords(t *testing.T) {
	c := newCluster(t)
	mount := c.unmountAll()
	for site := range cell.Site(celltest.Sites) {
		c.run(6 * time.Second)
		mount(site)
	}
	c.run(10 * time.Second)
	if !c.allHaveRecords() {
		t.Fatal("a member lacks the records, though each is on its whole folder")
	}
	c.await("every cell serves", c.serving)
}

func TestTwoOldFoldersSeedNoFoundingWhileAThirdIsPutBack(t *testing.T) {
	c := newCluster(t)
	disks := c.disks
	for site := range disks {
		disks[site] = slices.Clone(disks[site])
	}
	c.must(hold)
	c.run(time.Second)
	c.disks[0], c.disks[1] = disks[0], disks[1]
	mount := c.unmountAll()
	for site := range cell.Site(celltest.Sites) {
		c.run(2 * time.Second)
		c.cut[site] = true
		c.run(6 * time.Second)
		mount(site)
		c.cut[site] = false
	}
	c.await("every cell serves", c.serving)
	if m := c.leader(); len(m.state.Holds(m.cfg.Wall())) != 1 {
		t.Error("the hold is lost, though three true folders had it")
	}
}

func TestOneTrueFolderSeedsAFoundingAmongFourEmptyOnes(t *testing.T) {
	c := newCluster(t)
	mount := c.unmountAll()
	c.run(3 * time.Second)
	mount(0)
	c.restart(1, 2)
	c.await("every member has the records", c.allHaveRecords)
}

func TestAMemberThatStayedOutOfAnEmptyHistoryJoinsItAfterARecovery(t *testing.T) {
	c := newCluster(t)
	disk, folder := c.disks[0], c.folders[0]
	c.startMembers()
	c.run(3 * time.Second)
	c.disks[0], c.folders[0] = disk, folder
	c.restart(0)
	c.run(3 * time.Second)
	if !c.members[0].Raft().Booting {
		t.Fatal("the member has given up its log")
	}
	c.await("a recovery", func() bool {
		return c.leader() != nil && c.change(c.leader(), failover.Request{Op: failover.OpRecover, AcceptLoss: true}, false) == nil
	})
	c.await("every member has the records", c.allHaveRecords)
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
	c.found()
	c.await("every cell serves", c.serving)
	for _, f := range c.folders {
		if f.ID <= first || first <= incarnation.Unstamped || f.ID != c.folders[0].ID {
			t.Fatalf("after %d, the members have %+v", first, c.folders)
		}
	}
	c.emptyAll()
	c.stampAll(first) // As a store that was emptied last would.
	c.await("the leader says why it waits", func() bool { return c.leader() != nil && c.leader().Spent() })
	if err := c.change(c.leader(), foundRequest, false); !errors.Is(err, errSpent) {
		t.Errorf("founding gave %v", err)
	}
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
	c.await("a proposal", func() bool {
		c.leader().Found(c.now)
		return len((*disk)[len(*disk)-1]) > 4*cell.Count && len(*disk) > 1
	})
	c.stampAll(first)
	c.run(2 * time.Second)
	if len(c.published) > 0 {
		t.Errorf("%d records were published", len(c.published))
	}
}
