package failover_test

import (
	"strings"
	"testing"
	"time"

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
