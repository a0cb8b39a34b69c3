package failover_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// unmount restarts a store on an empty folder, and returns what restarts it on its true one.
func (c *cluster) unmount(s *puppet) (mount func()) {
	was := *s
	s.cells, s.reserved, s.blank = [cell.Count]puppetCopy{}, msg.Reservation{}, true
	c.restart(s)
	return func() {
		*s = was
		c.restart(s)
	}
}

// staleBesideTwoEmptySites has a1 and the members miss a failover, which b1 and c1 then forget.
func staleBesideTwoEmptySites(t *testing.T) (c *script, mountB func()) {
	c = &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	backup := c.state.Snapshot()
	c.stores[0].down = true
	c.run(2 * time.Second)
	c.restartController(backup)
	c.restart(c.stores[0])
	mountB = c.unmount(c.stores[1])
	c.unmount(c.stores[2])
	c.run(5 * time.Second)
	if c.anyRecord(hasLeapt) {
		t.Fatal("the members have leapt past the records of b1 and c1")
	}
	return c, mountB
}

func TestMembersBesideTwoEmptySitesAwaitATrueFolder(t *testing.T) {
	t.Parallel()
	c, mountB := staleBesideTwoEmptySites(t)
	if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait; !strings.Contains(w.Remedy, "restart b1 and c1 on their true folders") {
		t.Errorf("the cell waits with %+v", w)
	}
	mountB()
	c.run(4 * time.Second)
	if err := c.try(failover.Request{Op: failover.OpRecover}); err != nil {
		t.Fatal(err)
	}
	if stale := c.stores[0].ID; c.anyRecord(func(r cell.Record) bool { return r.Home.Store == stale || r.Standby.Store == stale }) {
		t.Error("a cell has gone back to its pair with a1")
	}
	c.runUntilNo("closed", notActive)
}

func TestARecoveryBesideTwoEmptySitesWarnsOfItsLoss(t *testing.T) {
	t.Parallel()
	c, _ := staleBesideTwoEmptySites(t)
	change, err := c.coordinators[c.leader].Change(c.now, c.wall(), c.state, failover.Request{Op: failover.OpRecover})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(change.Warnings, func(w string) bool { return strings.Contains(w, "b1 and c1 are on empty") }) {
		t.Errorf("the warnings are %q", change.Warnings)
	}
	if err := c.apply(change.Command); err != nil {
		t.Fatal(err)
	}
	c.runUntilNo("closed", func(r cell.Record) bool { return r.Home.Store == c.stores[0].ID && notActive(r) })
}

func TestMembersSuspectABlankStoreThatWasInNoPair(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	c.stores[2].down = true
	c.run(2 * time.Second)
	c.restartController(c.state.Snapshot())
	c.unmount(c.stores[1])
	c.unmount(c.stores[2])
	c.run(4 * time.Second)
	if c.anyRecord(hasLeapt) {
		t.Error("the members have leapt, though b1 and c1 may have paired since")
	}
}

func TestMembersOnBackupsSuspectABlankStoreThatAnotherStoreHasInAPair(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	c.stores[1].down = true
	c.run(2 * time.Second)
	backup := c.state.Snapshot()
	c.restart(c.stores[1])
	c.stores[2].down = true
	c.runUntilNo("without b1", func(r cell.Record) bool { return r.Home.Store != c.stores[1].ID && r.Standby.Store != c.stores[1].ID })
	c.run(time.Second)
	c.restartController(backup)
	c.unmount(c.stores[1])
	c.unmount(c.stores[2])
	c.run(5 * time.Second)
	if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait; !strings.Contains(w.Remedy, "restart b1 and c1 on their true folders") {
		t.Errorf("the cell waits with %+v", w)
	}
}

func TestBlankStoresThatCanHaveForgottenNothingHoldUpNoFounding(t *testing.T) {
	t.Parallel()
	for name, blank := range map[string]func(*script) []*puppet{
		"the power fails just after the first boot": func(c *script) []*puppet {
			for _, s := range c.stores {
				c.restart(s)
			}
			return c.stores
		},
		"one is new, and one has lost its disk": func(c *script) []*puppet {
			fresh := c.list("a2")
			c.unmount(c.stores[1])
			return []*puppet{fresh}
		},
		"they are not in use yet": func(c *script) []*puppet { return []*puppet{c.list("a2"), c.list("b2")} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
			c.runUntilNo("not serving", notServing)
			for _, s := range blank(c) {
				s.blank = true
			}
			c.restartController(c.state.Snapshot())
			c.runUntilNo("unconfirmed", func(r cell.Record) bool { return !hasLeapt(r) })
		})
	}
}

func TestTwoDamagedLogsThatKeepTheirEarlierMarkersHoldUpALeap(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	backup, earlier := c.state.Snapshot(), []puppet{*c.stores[1], *c.stores[2]}
	c.stores[0].down = true
	c.run(2 * time.Second)
	c.restartController(backup)
	c.restart(c.stores[0])
	for i, s := range c.stores[1:] {
		s.cells, s.blank, s.logDamaged = earlier[i].cells, true, true
		c.restart(s)
	}
	c.run(6 * time.Second)
	if c.anyRecord(hasLeapt) {
		t.Fatal("the members have leapt past the records of b1 and c1")
	}
	if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait; !strings.Contains(w.Detail, "b1 and c1 are on empty or damaged disks") {
		t.Errorf("the cell waits with %+v", w)
	}
}

func TestNewStoresHoldUpNoMembersThatLostTheirDisks(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	c.list("a2").blank, c.list("b2").blank = true, true
	c.restartController(c.state.Snapshot())
	c.run(8 * time.Second)
	if !c.anyRecord(hasLeapt) {
		t.Error("the members have not leapt, though a2 and b2 never had a copy")
	}
}
