package failover_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// runUnusable has the stores whose program cannot use cell 0 stand down whenever they are its home, and counts how often.
func (c *cluster) runUnusable(d time.Duration, cannot func(cell.NodeID) bool) (times int) {
	for end := c.now + d; c.now < end; c.run(tick) {
		for _, s := range c.stores {
			if p := &s.cells[0]; cannot(s.ID) && p.record.State.Active() && p.record.Home.Store == s.ID && p.stoodDown < p.record.Term() {
				p.stoodDown = p.record.Epoch
				times++
			}
		}
	}
	if times == 0 {
		c.tb.Fatal("none of them was its home")
	}
	return times
}

func TestACellIsNotFailedBackOverAndOverToAHomeThatStandsDown(t *testing.T) {
	long.Test(t)
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	home := c.state.Record(0).Home.Store
	if times := c.runUnusable(30*time.Second, func(id cell.NodeID) bool { return id == home }); times > 5 {
		t.Errorf("the home stood down %d times in 30 s", times)
	}
}

func TestACellLeavesAPairThatStandsDownInTurn(t *testing.T) {
	long.Test(t)
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	spare := c.state.Record(0).Spare
	times := c.runUnusable(30*time.Second, func(id cell.NodeID) bool { return id != spare })
	if times > 20 {
		t.Errorf("its homes stood down %d times in 30 s, though the spare could use it", times)
	}
}

func TestACellThatNoStoreCanOpenIsNotPairedOverAndOver(t *testing.T) {
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	times := c.runUnusable(10*time.Second, func(cell.NodeID) bool { return true })
	if times > 20 {
		t.Errorf("its homes stood down %d times in 10 s", times)
	}
}

func TestStatusSaysWhyACellThatNoStoreCanOpenIsClosed(t *testing.T) {
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	for range 3 {
		c.runUnusable(10*time.Second, func(cell.NodeID) bool { return true })
		if w := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, 0).Wait; w == nil || !strings.Contains(w.Detail, "stood down") || !strings.Contains(w.Remedy, "log") {
			t.Fatalf("after %v, the cell waits for %+v", c.now, w)
		}
	}
}

// runUnopenable has every next home of some cells stand down, and returns how many cells are then closed.
func (c *cluster) runUnopenable(d time.Duration, cannot func(cell.ID) bool) (closed int) {
	for end := c.now + d; c.now < end; c.run(tick) {
		for _, r := range c.state.Records() {
			if r.State == cell.CatchingUp && cannot(r.Cell) {
				c.store(r.Plan.Home.Store).cells[r.Cell].stoodDown = r.Epoch
			}
		}
	}
	for _, r := range c.state.Records() {
		if !r.State.Active() {
			closed++
		}
	}
	return closed
}

func TestCellsThatNoStoreCanOpenHoldUpNoOthersFailback(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	s, bad := c.stores[0], make(map[cell.ID]bool)
	for _, r := range c.state.Records() {
		if r.Home.Store == s.ID && len(bad) < failover.MaxSwitches {
			bad[r.Cell] = true
		}
	}
	cannot := func(id cell.ID) bool { return bad[id] }
	s.down = true
	c.runUnopenable(5*time.Second, cannot)
	c.restart(s)
	c.runUnopenable(15*time.Second, cannot)
	n := c.pairsOf(s)
	if n < 30 {
		t.Errorf("the store is back in %d pairs", n)
	}
	c.elect(2)
	c.runUnopenable(10*time.Second, cannot)
	if later := c.pairsOf(s); later < n+failover.MaxSwitches+1 {
		t.Errorf("under a new leader it went from %d pairs to %d", n, later)
	}
}

func TestMovesStopOnceTheyHaveClosedAFewCellsThatNoStoreCanOpen(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	c.operate(failover.OpDrain, c.stores[0])
	for elections := range cell.Site(3) {
		if closed := c.runUnopenable(15*time.Second, func(cell.ID) bool { return true }); closed != failover.MaxSwitches {
			t.Fatalf("after %d elections, %d cells are closed", elections, closed)
		}
		c.elect(1 + elections)
	}
}

func TestCellsWhosePlansAllFailHoldUpNoOthersMove(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 1)
	a, b, lost, d, e := c.stores[0], c.stores[1], c.stores[2], c.stores[3], c.stores[4]
	c.revise(confinedTo("abc"))
	c.runUntilNo("unsettled", func(r cell.Record) bool { return notServing(r) || d.holdsRegion(r) || e.holdsRegion(r) })
	lost.down, c.apart[[2]cell.NodeID{a.ID, b.ID}] = true, true
	c.run(35 * time.Second)
	id := cell.ID(slices.IndexFunc(c.state.Records(), func(r cell.Record) bool { return r.Home.Store == d.ID && r.Standby.Store == e.ID }))
	if err := c.try(failover.Request{Op: failover.OpMove, Cell: &id, Home: e.Name, Standby: d.Name}); err != nil {
		t.Fatal(err)
	}
	c.run(10 * time.Second)
	if r := c.state.Record(0); r.State.Active() || r.Stuck {
		t.Fatalf("cell 0 is not switching, which is the case to be tested: %+v", r)
	}
	if c.state.Record(id).Home.Store != e.ID {
		t.Errorf("the cell waits for %+v", c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, id).Wait)
	}
}

func TestCellsThatHaveLongBeenUnopenableHoldUpNoFailbackAfterAnElection(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	s, bad := c.stores[0], make(map[cell.ID]bool)
	for _, r := range c.state.Records() {
		bad[r.Cell] = r.Home.Store == s.ID && r.Cell%2 == 0
	}
	cannot := func(id cell.ID) bool { return bad[id] }
	s.down = true
	c.runUnopenable(5*time.Second, cannot)
	for since := c.state.LastEvent(); c.state.LastEvent() < since+failover.MaxEvents && c.now < 10*time.Minute; {
		c.runUnopenable(time.Second, cannot)
	}
	c.elect(1)
	c.restart(s)
	c.runUnopenable(15*time.Second, cannot)
	if n := c.pairsOf(s); n < 30 {
		t.Errorf("the store is back in %d pairs", n)
	}
}
