package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

// pauseMembers stops every member for a time, and runs until they wake. The stores close their connections
// meanwhile. What they sent before that is read on waking, and their next beats come a redial later.
func (n *network) pauseMembers(pause, redial time.Duration) {
	for _, member := range n.processes[:celltest.Sites] {
		member.stalledUntil = n.now + pause
	}
	n.run(2 * time.Second)
	for _, store := range n.processes[celltest.Sites:] {
		store.stalledUntil = n.now - 2*time.Second + pause + redial
	}
	n.run(pause - 2*time.Second)
}

func TestMembersThatWakeWaitForStoresToConnect(t *testing.T) {
	n := newNetwork(calm, 7)
	n.run(time.Second)
	n.pauseMembers(80*time.Second, 2500*ms)
	if took := n.until(5*time.Second, func() bool { return n.deadAt(1) != nil }); took < 5*time.Second {
		t.Fatalf("%v after the members woke, the live stores %v are dead", took, n.deadAt(1))
	}
	n.processes[celltest.Sites].stopped = true
	if took := n.until(time.Minute, func() bool { return n.deadAt(1) != nil }); took > 1500*ms {
		t.Errorf("once the stores were back, a verdict took %v", took)
	}
}

func TestMembersThatWakeStillFindTheDead(t *testing.T) {
	n := newNetwork(calm, 8)
	before, meanwhile := n.processes[celltest.Sites], n.processes[celltest.Sites+1]
	n.run(time.Second)
	before.stopped = true
	n.run(2 * time.Second)
	n.at(n.now+time.Second, func() { meanwhile.stopped = true })
	n.pauseMembers(80*time.Second, time.Second)
	if n.run(300 * ms); !slices.Equal(n.deadAt(2), []cell.NodeID{before.ID}) {
		t.Errorf("on waking the dead stores are %v", n.deadAt(2))
	}
	if n.run(3 * time.Second); !slices.Equal(n.deadAt(2), []cell.NodeID{before.ID, meanwhile.ID}) {
		t.Errorf("3 s later the dead stores are %v", n.deadAt(2))
	}
}

// cutThree leaves no member a majority for a time, by cutting off the last three sites.
func (n *network) cutThree(d time.Duration) {
	for site := cell.Site(2); site < celltest.Sites; site++ {
		n.cutSite(site, true)
	}
	n.run(d)
}

// Connections close in a long cut, and each site's come back when they are next dialled.
func TestASiteThatConnectsLateAfterACutWithNoQuorumIsNotDead(t *testing.T) {
	n := newNetwork(calm, 9)
	n.run(time.Second)
	n.cutThree(20 * time.Second)
	n.cut = [cell.MaxSites][cell.MaxSites]bool{}
	n.cutSite(4, true)
	n.at(n.now+2500*ms, func() { n.cutSite(4, false) })
	if took := n.until(5*time.Second, func() bool { return n.deadAt(1) != nil }); took < 5*time.Second {
		t.Fatalf("%v after the cut healed, the live stores %v are dead", took, n.deadAt(1))
	}
	n.cutSite(3, true)
	if took := n.until(time.Minute, func() bool { return n.deadAt(1) != nil }); took > 400*ms {
		t.Errorf("once all sites were back, a verdict took %v", took)
	}
}

func TestASiteThatStaysCutAfterTheQuorumReturnsIsDead(t *testing.T) {
	n := newNetwork(calm, 10)
	n.run(time.Second)
	n.cutThree(20 * time.Second)
	n.cut = [cell.MaxSites][cell.MaxSites]bool{}
	n.cutSite(4, true)
	if took := n.until(time.Minute, func() bool { return n.detectors[1].SiteDead(4) }); took > 3300*ms {
		t.Errorf("the verdict took %v", took)
	}
}
