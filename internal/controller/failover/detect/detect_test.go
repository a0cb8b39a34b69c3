package detect_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var (
	soak = flag.Duration("soak", 3*time.Minute, "simulated time for each case of TestNoFalseVerdict")
	seed = flag.Uint64("seed", 1, "seed of TestNoFalseVerdict")
)

// All times in these tests are simulated.

var calm = conditions{storesPerSite: 1, delayScale: 1, jitter: ms}

var cases = []struct {
	name string
	conditions
	// within is the longest that a verdict on a cut site may take.
	within time.Duration
}{
	{"calm", calm, 300 * ms},
	{"loss", conditions{storesPerSite: 1, delayScale: 1, loss: 0.02, jitter: 20 * ms}, 600 * ms},
	{"loss and stalls", conditions{storesPerSite: 1, delayScale: 1, loss: 0.02, jitter: 20 * ms, stall: 150 * ms, stallEvery: time.Second}, 700 * ms},
	{"loss, stalls and twice the delay", conditions{storesPerSite: 1, delayScale: 2, loss: 0.02, jitter: 20 * ms, stall: 150 * ms, stallEvery: time.Second}, 900 * ms},
	{"loss and stalls with four stores a site", conditions{storesPerSite: 4, delayScale: 1, loss: 0.02, jitter: 20 * ms, stall: 150 * ms, stallEvery: time.Second}, 700 * ms},
	{"loss and throttled hosts with eight stores a site", conditions{storesPerSite: 8, delayScale: 1, loss: 0.02, jitter: 20 * ms, stall: 300 * ms, stallEvery: 2 * time.Second}, 700 * ms},
	{"loss and stalls with two sites of one process", conditions{moreSites: 2, storesPerSite: 1, delayScale: 1, loss: 0.02, jitter: 20 * ms, stall: 150 * ms, stallEvery: time.Second}, 700 * ms},
	{"laptop", conditions{storesPerSite: 1, delayScale: 1, jitter: 5 * ms, stall: 120 * ms, stallEvery: 500 * ms, freeze: time.Second}, 1500 * ms},
}

func TestNoFalseVerdict(t *testing.T) {
	long.Test(t)
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(c.conditions, *seed)
			verdicts := 0
			var wrong [celltest.Sites]bool
			n.onTick = func(member cell.Site) {
				was := wrong
				if wrong[member] = n.deadAt(member) != nil; wrong[member] && was == [celltest.Sites]bool{} {
					verdicts++
				}
			}
			n.run(*soak)
			t.Logf("%d suspicions by one member, %d verdicts", n.suspicions, verdicts)
			if verdicts > 0 {
				t.Fail()
			}
		})
	}
}

func TestCutSiteIsDead(t *testing.T) {
	long.Test(t)
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(c.conditions, 2)
			var took []time.Duration
			for i := range 20 {
				lost, judge := cell.Site(i%celltest.Sites), cell.Site((i+1+i/celltest.Sites)%celltest.Sites)
				n.run(10 * time.Second)
				if dead := n.deadAt(judge); dead != nil {
					t.Fatalf("stores %v are dead with no fault", dead)
				}
				n.cutSite(lost, true)
				took = append(took, n.until(time.Minute, func() bool { return n.detectors[judge].SiteDead(lost) }))
				n.run(5 * time.Second)
				if !n.detectors[judge].SiteDead(lost) || len(n.deadAt(judge)) != c.storesPerSite {
					t.Errorf("with site %d cut, the dead stores are %v", lost, n.deadAt(judge))
				}
				if dead := n.deadAt(lost); dead != nil {
					t.Errorf("the member that is cut off takes %v for dead", dead)
				}
				n.cutSite(lost, false)
			}
			slices.Sort(took)
			t.Logf("median %v, slowest %v", took[len(took)/2], slices.Max(took))
			if slices.Max(took) > c.within {
				t.Errorf("want at most %v", c.within)
			}
		})
	}
}

func TestTwoSitesDieTogether(t *testing.T) {
	n := newNetwork(calm, 3)
	n.run(time.Second)
	n.cutSite(0, true)
	n.cutSite(1, true)
	n.run(400 * ms)
	if dead := n.deadAt(2); !slices.Equal(dead, []cell.NodeID{10, 11}) {
		t.Errorf("dead stores: %v", dead)
	}
}

func TestLoneStoreGetsLonger(t *testing.T) {
	n := newNetwork(calm, 4)
	n.run(time.Second)
	store := n.processes[celltest.Sites]
	store.stalledUntil = n.now + 500*ms
	if n.until(time.Minute, func() bool { return n.deadAt(1) != nil }) < time.Minute {
		t.Fatal("a pause of 500 ms was taken for death")
	}
	store.stopped = true
	if took := n.until(time.Minute, func() bool { return n.deadAt(1) != nil }); took > 800*ms {
		t.Errorf("the verdict took %v", took)
	}
	if n.detectors[1].SiteDead(store.Site) {
		t.Error("the site is dead, though its member is heard")
	}
}

func TestARestartDoesNotDelayTheNextVerdict(t *testing.T) {
	n := newNetwork(calm, 4)
	n.run(time.Second)
	store := n.processes[celltest.Sites]
	store.stalledUntil = n.now + 1800*ms
	n.run(time.Second)
	store.boot++
	n.run(5 * time.Second)
	store.stopped = true
	if took := n.until(time.Minute, func() bool { return n.deadAt(1) != nil }); took > 800*ms {
		t.Errorf("the verdict took %v", took)
	}
}

func TestLastProcessOfASiteIsALoneStore(t *testing.T) {
	n := newNetwork(calm, 5)
	n.run(time.Second)
	n.processes[0].stopped = true
	n.run(time.Second)
	n.processes[celltest.Sites].stalledUntil = n.now + 500*ms
	if n.until(2*time.Second, func() bool { return n.deadAt(1) != nil }) < 2*time.Second {
		t.Error("a pause of 500 ms was taken for death")
	}
}

func TestOneWayCutKillsNobody(t *testing.T) {
	n := newNetwork(calm, 6)
	n.run(time.Second)
	n.cut[0][1], n.cut[0][2] = true, true
	n.run(5 * time.Second)
	for member, d := range n.detectors {
		if dead := n.deadAt(cell.Site(member)); dead != nil {
			t.Errorf("member %d takes %v for dead", member, dead)
		}
		if !d.LinkCut(0, 1) || !d.LinkCut(0, 2) || d.LinkCut(1, 0) || d.LinkCut(0, 3) {
			t.Errorf("member %d has the wrong links cut", member)
		}
	}
	if missing := n.detectors[1].Missing(); !slices.Equal(missing, []cell.NodeID{10}) {
		t.Errorf("member 1 misses %v", missing)
	}
}

func TestProbationGrowsAndIsForgiven(t *testing.T) {
	var trust detect.Trust
	now := time.Hour
	flap := func(want time.Duration) {
		t.Helper()
		trust.Set(now, true)
		now += time.Second
		trust.Set(now, false)
		if got := trust.Wait(now); got != want || trust.Wait(now+want) != 0 {
			t.Errorf("probation is %v, want %v", got, want)
		}
	}
	for _, seconds := range []time.Duration{3, 6, 12, 24, 48, 96, 192, 192} {
		flap(seconds * time.Second)
	}
	now += 10 * time.Minute
	flap(3 * time.Second)
}
