package failover_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// revise gives every member, and every store that runs, the next configuration. It returns the one before.
func (c *cluster) revise(edit func(*cell.Topology)) *cell.Topology {
	old, next := c.topology, *c.topology
	next.Revision, next.Nodes, next.SiteNames = old.Revision+1, slices.Clone(old.Nodes), slices.Clone(old.SiteNames)
	edit(&next)
	c.topology = &next
	for _, b := range c.coordinators {
		b.SetTopology(c.now, c.topology)
	}
	for _, s := range c.stores {
		if !s.down {
			s.revision, s.localities, s.wholeDue = next.Revision, next.NamedLocalities(), true
		}
	}
	return old
}

func (c *cluster) unlist(s *puppet) *cell.Topology {
	return c.revise(func(t *cell.Topology) {
		t.Nodes = slices.DeleteFunc(t.Nodes, func(n cell.Node) bool { return n == s.Node })
		t.LastRemoved = max(t.LastRemoved, s.ID)
	})
}

func (c *cluster) try(req failover.Request) error {
	change, err := c.coordinators[c.leader].Change(c.now, c.wall(), c.state, req)
	if err != nil {
		return err
	}
	return c.apply(change.Command)
}

func (c *cluster) operate(op failover.Op, s *puppet) {
	c.tb.Helper()
	if err := c.try(failover.Request{Op: op, Store: s.Name, ConfirmStopped: op == failover.OpRetire}); err != nil {
		c.tb.Fatalf("%s %s: %v", op, s.Name, err)
	}
}

func (c *cluster) anyRecord(such func(cell.Record) bool) bool {
	return slices.ContainsFunc(c.state.Records(), such)
}

// runUntilNo runs the cluster until there is no such record.
func (c *cluster) runUntilNo(what string, such func(cell.Record) bool) {
	c.tb.Helper()
	for end := c.now + 2*time.Minute; c.anyRecord(such); c.run(100 * time.Millisecond) {
		if c.now > end {
			r := c.state.Records()[slices.IndexFunc(c.state.Records(), such)]
			c.tb.Fatalf("cell %d is still %s: %+v", r.Cell, what, c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, r.Cell).Wait)
		}
	}
}

func notServing(r cell.Record) bool { return r.State != cell.Serving }

func (s *puppet) isIn(r cell.Record) bool { return r.Names(s.ID) }

const regionCells = 8

// confinedTo makes a region of the first cells, with homes at a and copies at these sites.
func confinedTo(sites string) func(*cell.Topology) {
	var l cell.Locality
	l.Home.Add(site("a"))
	for _, name := range sites {
		l.Sites.Add(site(string(name)))
	}
	return func(t *cell.Topology) {
		t.Regions, t.Localities = cell.NewRegions(cell.Region{Name: "eu", Cells: regionCells}), map[string]cell.Locality{"eu": l}
	}
}

func (s *puppet) holdsRegion(r cell.Record) bool { return r.Cell < regionCells && s.isIn(r) }

func TestANewerFileAtALostSiteKeepsARegionOnlyFromSitesThatItBars(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, sites := range map[string]string{"the same sites": "abcd", "one more": "abcde", "without c": "abd", "without d": "abc", "not told": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			c.elect(site("a"))
			c.revise(confinedTo("abcd"))
			c.runUntilNo("unsettled", func(r cell.Record) bool { return notServing(r) || c.stores[4].holdsRegion(r) })
			informed, d, later := c.stores[1], c.stores[3], &cell.Topology{}
			if sites != "" {
				confinedTo(sites)(later)
			}
			informed.revision, informed.localities, informed.wholeDue = c.topology.Revision+1, later.NamedLocalities(), true
			c.run(time.Second)
			before := slices.Clone(c.state.Records())
			for _, lost := range c.stores[1:3] {
				lost.down = true
				c.run(3 * time.Second)
			}
			allowed := strings.Contains(sites, "d")
			if copied := c.anyRecord(func(r cell.Record) bool { return d.holdsRegion(r) && !d.isIn(before[r.Cell]) }); copied != allowed {
				t.Errorf("the region got new copies at d: %t", copied)
			}
			if allowed && c.anyRecord(notActive) {
				t.Error("some cells are closed")
			}
		})
	}
}

func TestALeaderOnAnOldFileCopiesNoRegionToASiteThatItHasLeft(t *testing.T) {
	t.Parallel()
	c := newClusterAt(t, "abcd", 1)
	atC := c.stores[2].holdsRegion
	c.revise(confinedTo("abc"))
	c.runUntilNo("not serving", notServing)
	old := c.revise(confinedTo("abd"))
	c.runUntilNo("at c", atC)

	leader := c.coordinators[c.leader]
	leader.SetTopology(c.now, old)
	if !leader.Outdated(c.state) {
		t.Error("the leader would not yield")
	}
	if _, refused := errors.AsType[*failover.Refusal](c.try(failover.Request{Op: failover.OpRebalance})); !refused {
		t.Error("it places cells for an operator")
	}
	for _, s := range []*puppet{c.stores[0], c.stores[3]} {
		c.run(3 * time.Second)
		s.down = true
		c.run(2 * time.Second)
		if c.anyRecord(atC) {
			t.Fatal("the region is back at c")
		}
		if r := c.state.Record(0); s == c.stores[0] && (!r.State.Active() || r.Home.Store == s.ID) {
			t.Errorf("the cell has not failed over to the copies that it has: %+v", r)
		}
	}
}

func TestALeaderThatMissedAStoresRestorationDoesNotTakeItForDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.runUntilNo("not serving", notServing)
	restored := c.stores[4]
	listed := c.unlist(restored)
	without := c.revise(func(t *cell.Topology) { t.Nodes, t.LastRemoved = listed.Nodes, 0 })
	c.run(time.Second)

	leader, before := c.coordinators[c.leader], slices.Clone(c.state.Records())
	leader.SetTopology(c.now, without)
	if !leader.Outdated(c.state) {
		t.Error("the leader would not yield")
	}
	c.run(2 * time.Second)
	if !slices.Equal(c.state.Records(), before) {
		t.Error("cells have left a sound store")
	}
}

// list starts a new store, and rolls out a configuration that has it.
func (c *cluster) list(name string) *puppet {
	s := &puppet{Node: cell.Node{ID: cell.FirstStore + cell.NodeID(len(c.stores)), Name: name, Site: site(name[:1])}, load: usualLoad, speed: 1}
	c.restart(s)
	c.stores = append(c.stores, s)
	c.revise(func(t *cell.Topology) { t.Nodes, t.SiteNames[s.Site] = append(t.Nodes, s.Node), name[:1] })
	c.run(time.Second)
	return s
}

func TestANewSiteInheritsNothingWithItsName(t *testing.T) {
	t.Parallel()
	for _, add := range []failover.Request{{Op: failover.OpAdd, Site: "f"}, {Op: failover.OpAdd, Store: "f2"}} {
		c := newClusterAt(t, "abcdef", 1)
		c.runUntilNo("not serving", notServing)
		err := errors.Join(c.try(failover.Request{Op: failover.OpEvacuate, Site: "f"}),
			c.try(failover.Request{Op: failover.OpHold, Site: "f", Reason: "leaving", For: time.Hour}))
		c.stores[5].down = true
		c.unlist(c.stores[5])
		c.list("f2")
		if err := errors.Join(err, c.try(add)); err != nil {
			t.Fatal(err)
		}
		if holds := c.state.Holds(c.wall()); c.state.Evacuated(site("f")) || len(holds) > 0 {
			t.Errorf("after %+v the site is still evacuated, or has the holds %v", add, holds)
		}
	}
}

// loseAllButA stops the stores of sites c and b, in turn.
func (c *cluster) loseAllButA() {
	c.elect(site("a"))
	for _, lost := range []*puppet{c.stores[2], c.stores[1]} {
		c.runUntilNo("not serving", notServing)
		lost.down = true
		c.run(2 * time.Second)
	}
}

func notActive(r cell.Record) bool { return !r.State.Active() }

// Members on backups would not wait for the retired site, and so could leap past the new store's writes.
func TestARetiredSiteVouchesForNoNewStore(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"it is stopped": true, "it has the new file": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterAt(t, "abcd", 1)
			c.runUntilNo("not serving", notServing)
			retired := c.stores[3]
			c.operate(failover.OpDrain, retired)
			c.runUntilNo("at d", retired.isIn)
			c.operate(failover.OpRetire, retired)
			retired.down = stopped
			c.loseAllButA()
			fresh := c.list("b2")
			c.run(3 * time.Second)
			if c.anyRecord(fresh.isIn) {
				t.Error("the store is used while the two that never heard of it may return")
			}
		})
	}
}

func TestAStoreUnderALostOnesNameReopensCellsThatHaveOneSiteLeft(t *testing.T) {
	t.Parallel()
	for _, retired := range []bool{false, true} {
		c := newClusterAt(t, "abc", 1)
		c.loseAllButA()
		lost, fresh := c.stores[1], c.list("b2")
		c.run(3 * time.Second)
		if c.anyRecord(fresh.isIn) {
			t.Fatal("the store is used while the two that never heard of it may return")
		}
		w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait
		if !strings.Contains(w.Remedy, "under a lost store's name") {
			t.Errorf("the cell waits with %+v", w)
		}
		if retired {
			c.operate(failover.OpRetire, lost)
		}
		c.restart(lost)
		lost.revision = c.topology.Revision
		c.run(time.Second)
		if retired {
			c.operate(failover.OpAdd, lost)
		}
		c.runUntilNo("closed", notActive)
		c.operate(failover.OpAdd, fresh)
	}
}

func TestANewStoreReopensCellsThatHaveOneSiteLeft(t *testing.T) {
	t.Parallel()
	c := newClusterAt(t, "abc", 1)
	c.loseAllButA()
	fresh := c.list("b2")
	c.operate(failover.OpRetire, c.stores[1])
	c.run(3 * time.Second)
	if c.anyRecord(notActive) {
		t.Fatal("some cells are still closed")
	}
	c.operate(failover.OpAdd, fresh)
}

func TestMembersRecoverOnBackupsFromBeforeStoresWereExchanged(t *testing.T) {
	long.Test(t)
	for name, removed := range map[string]bool{"the old ones are removed": true, "they are still listed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
			c.runUntilNo("not serving", notServing)
			backup, old := c.state.Snapshot(), c.stores[:2]
			for _, s := range old {
				c.operate(failover.OpAdd, c.list(s.Name[:1]+"2"))
				s.down = true
				c.run(2 * time.Second)
				c.operate(failover.OpRetire, s)
				c.runUntilNo("on "+s.Name, func(r cell.Record) bool { return s.isIn(r) || notServing(r) })
				c.run(3 * time.Second)
				if removed {
					c.unlist(s)
				}
			}
			c.restartController(backup)
			c.run(10 * time.Second)
			if !removed {
				c.operate(failover.OpRetire, old[0])
				c.operate(failover.OpRetire, old[1])
				c.run(time.Second)
			}
			if err := c.try(failover.Request{Op: failover.OpRecover}); err != nil {
				t.Fatal(err)
			}
			c.runUntilNo("closed", func(r cell.Record) bool { return !r.State.Active() })
		})
	}
}

// restoreMembers puts every member back on a backup of its folder and its file.
func (c *script) restoreMembers(backup []byte, file *cell.Topology) {
	c.restartController(backup)
	for _, b := range c.coordinators {
		b.SetTopology(c.now, file)
	}
}

func hasLeapt(r cell.Record) bool { return r.Epoch >= msg.LeapSpan }

// The stores of a and b get the file that lists b2, and b1 is then lost for good. Restored members hear c and d alone.
func TestNoRetirementHidesANewStoreFromRestoredMembers(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]int{"d misses the file": 1, "c and d miss it": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &script{cluster: newClusterAt(t, "abcd", 1), t: t}
			c.runUntilNo("not serving", notServing)
			backup, file, uninformed := c.state.Snapshot(), c.topology, c.stores[4-away:4]
			for _, s := range uninformed {
				s.down = true
				c.run(2 * time.Second)
				c.runUntilNo("not serving", notServing)
			}
			fresh := c.list("b2")
			refusal := c.try(failover.Request{Op: failover.OpAdd, Store: fresh.Name})
			c.stores[1].down = true
			c.run(3 * time.Second)
			used := c.anyRecord(fresh.isIn)
			if away == 1 && !used {
				t.Fatal("one site that is away keeps the new store from use: ", refusal)
			}

			c.stores[0].down, fresh.down = true, true
			c.restoreMembers(backup, file)
			for _, s := range uninformed {
				c.restart(s)
			}
			c.run(10 * time.Second)
			c.operate(failover.OpRetire, c.stores[1])
			c.run(4 * time.Second)
			if used && c.anyRecord(hasLeapt) {
				t.Error("the members have leapt past the records of a1 and b2")
			}
		})
	}
}

func TestMembersThatHaveHeardOfALaterFileLeapOnlyWithEveryStore(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	file, silent := *c.topology, c.stores[0]
	file.Superseded, silent.down = true, true
	c.restoreMembers(c.state.Snapshot(), &file)
	c.run(4 * time.Second)
	c.operate(failover.OpRetire, silent)
	c.run(time.Second)
	if c.anyRecord(hasLeapt) {
		t.Fatal("the members have leapt, though a1 may have paired with a store that they lack")
	}
	if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait; !strings.Contains(w.Remedy, "copy the newest cluster.yaml") {
		t.Errorf("the cell waits with %+v", w)
	}
	c.restart(silent)
	c.runUntilNo("unconfirmed", func(r cell.Record) bool { return !hasLeapt(r) })
}

// afterTwoSitesReturn loses sites c and b, and lets a go on with a new store or not. Then a is lost, and
// the first two return, beside members on backups.
func afterTwoSitesReturn(t *testing.T, newStore bool) *script {
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	backup, file := c.state.Snapshot(), c.topology
	c.loseAllButA()
	returnAt, boots := c.now+4*time.Second, c.boots+1
	if newStore {
		fresh := c.list("b2")
		c.operate(failover.OpRetire, c.stores[1])
		c.runUntilNo("closed", notActive)
		fresh.down = true
	}
	c.run(returnAt - c.now)

	c.stores[0].down, c.boots, c.topology = true, boots, file
	c.restoreMembers(backup, file)
	c.restart(c.stores[1])
	c.restart(c.stores[2])
	return c
}

func TestAStoresLaterFileHoldsUpALeapUntilTheMembersHaveIt(t *testing.T) {
	t.Parallel()
	for ahead := range uint64(2) {
		c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
		c.runUntilNo("not serving", notServing)
		file := *c.topology
		c.stores[1].revision = file.Revision + ahead
		c.restoreMembers(c.state.Snapshot(), &file)
		if c.run(5 * time.Second); c.anyRecord(hasLeapt) != (ahead == 0) {
			t.Errorf("a store is %d revisions ahead, and the members have leapt: %t", ahead, c.anyRecord(hasLeapt))
		}
	}
}

// b2 was added by the stores' last revision. The members are on backups, and have had changes from an old copy of the folder.
func TestMembersOnAForkLeapPastNoStoreThatTheyLack(t *testing.T) {
	t.Parallel()
	for _, ancestry := range []cell.Ancestry{{"fork"}, {"fork", "more"}} {
		c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
		c.runUntilNo("not serving", notServing)
		backup, fork := c.state.Snapshot(), *c.topology
		fresh := c.list("b2")
		c.run(2 * time.Second)
		c.operate(failover.OpAdd, fresh)
		c.run(3 * time.Second)
		for _, s := range c.stores {
			s.revisionID = "adds b2"
		}
		fork.Revision, fork.Ancestry = fork.Revision+uint64(len(ancestry)), ancestry
		c.stores[0].down, fresh.down = true, true
		c.restoreMembers(backup, &fork)
		c.run(10 * time.Second)
		if err := c.try(failover.Request{Op: failover.OpRecover}); err == nil || !strings.Contains(err.Error(), "may lack stores") {
			t.Errorf("on %q, a recovery gives %v", ancestry, err)
		}
		if c.anyRecord(hasLeapt) {
			t.Errorf("on %q, the members have leapt past the records of a1 and b2", ancestry)
		}
	}
}

func TestStoresOnAForkAreNoWitnessesOfANewStore(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	fresh := c.list("b2")
	c.revise(func(t *cell.Topology) { t.Ancestry = cell.Ancestry{"own"} })
	c.stores[0].revisionID, c.stores[2].revisionID = "fork", "fork"
	c.run(2 * time.Second)
	if c.try(failover.Request{Op: failover.OpAdd, Store: fresh.Name}) == nil {
		t.Error("b2 is in use, though members on backups could leap on the word of a1 and c1, which may not list it")
	}
	c.stores[0].revisionID, c.stores[0].wholeDue = "own", true
	c.run(2 * time.Second)
	c.operate(failover.OpAdd, fresh)
}

// A beat has only the id of the store's last revision, so a higher number may be that of a longer fork.
func TestStoresOnALongerForkAreNoWitnessesOfANewStore(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	fresh := c.list("b2")
	c.revise(func(t *cell.Topology) { t.Ancestry = cell.Ancestry{"own"} })
	for _, i := range []int{0, 2} {
		c.stores[i].revision, c.stores[i].revisionID = c.topology.Revision+1, "fork"
	}
	c.run(2 * time.Second)
	if c.try(failover.Request{Op: failover.OpAdd, Store: fresh.Name}) == nil {
		t.Error("b2 is in use, though members that took the fork could leap on the word of a1 and c1")
	}
	c.stores[0].revision, c.stores[0].revisionID, c.stores[0].wholeDue = c.topology.Revision, "own", true
	c.run(2 * time.Second)
	c.operate(failover.OpAdd, fresh)
}

func TestARetiredStoreThatReturnsHidesNoNewOne(t *testing.T) {
	t.Parallel()
	c := afterTwoSitesReturn(t, true)
	if c.run(10 * time.Second); c.anyRecord(hasLeapt) {
		t.Fatal("the members have leapt past the records of a1 and b2")
	}
	c.operate(failover.OpRetire, c.stores[0])
	if c.run(time.Second); c.anyRecord(hasLeapt) {
		t.Error("they have leapt, with no warning, on the retirement of a1")
	}
}

func TestNoRunningNodeCanTellAHiddenStoreFromALostSite(t *testing.T) {
	t.Parallel()
	hidden, c := afterTwoSitesReturn(t, true), afterTwoSitesReturn(t, false)
	running := func(c *script) []any { return []any{c.now, c.state, c.topology, c.stores[1:3]} }
	if !reflect.DeepEqual(running(hidden), running(c)) {
		t.Error("some running node differs, so a rule could use that")
	}
	c.run(5 * time.Second)
	w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait
	if !strings.Contains(w.Detail, "b1 and c1 restarted") || !strings.HasPrefix(w.Remedy, "start a1") || !strings.HasSuffix(w.Remedy, "and then recover") {
		t.Errorf("the cell waits with %+v", w)
	}
	c.operate(failover.OpRetire, c.stores[0])
	change, err := c.coordinators[c.leader].Change(c.now, c.wall(), c.state, failover.Request{Op: failover.OpRecover})
	if err != nil || !strings.Contains(strings.Join(change.Warnings, ""), "no word from a1") {
		t.Fatalf("a recovery gives %v, and the warnings %q", err, change.Warnings)
	}
	if err := c.apply(change.Command); err != nil || c.state.InDoubt() {
		t.Errorf("it gives %v, or leaves cells in doubt", err)
	}
}

func TestAStoreThatWasRetiredLongAgoHoldsUpNoPowerCut(t *testing.T) {
	t.Parallel()
	c := &script{cluster: newClusterAt(t, "abcd", 1), t: t}
	retired := c.stores[3]
	c.runUntilNo("not serving", notServing)
	retired.down = true
	c.runUntilNo("at d", retired.isIn)
	c.operate(failover.OpRetire, retired)
	c.runUntilNo("not serving", notServing)
	c.restartController(c.state.Snapshot())
	for _, s := range c.stores[:3] {
		c.restart(s)
	}
	c.runUntilNo("unconfirmed", func(r cell.Record) bool { return !hasLeapt(r) })
}
