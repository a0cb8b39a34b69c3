package storm_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

const outlasted = `after the surge, and every answer was right`

// expectStormToEndWithItsSurge first sends the usual load alone, from callers who wait. A storm
// shows nothing unless that control has passed, since the machine may have slowed.
func expectStormToEndWithItsSurge(t *testing.T, where shape, s storm) {
	r := newRig(t, where)
	control := r.measure(storm{usual: s.usual, peak: s.usual, hangUp: 6 * second})
	if control.recovery > served.within {
		t.Skipf("%d attempts failed in the control: the capacity has fallen since it was measured", control.last().Failed)
	}
	got := r.send(s, control.capacity)
	if t.Failed() {
		return
	}
	t.Logf("%.0f%% of %.0f a second were served. In the last 5 s, %d attempts failed, and %d in the control",
		100*got.share, got.capacity, got.failedAfter(served.within), control.failedAfter(served.within))
	if got.recovery > served.within {
		t.Errorf("failures went on for %v after the surge, and every answer was right", got.recovery)
		return
	}
	capacity := r.capacity()
	if capacity > 1.05*got.capacity {
		t.Skipf("the load was lighter than meant: the capacity has risen to %.0f a second", capacity)
	}
}

// Such a gateway once spent all its time on accepting callers who had left, and served nobody even after the surge.
func TestAStarvedGatewayServesAgainAfterASurgeOfHurriedCallers(t *testing.T) {
	long.Test(t)
	r := newRig(t, starvedGateway)
	r.callFrom("a")
	got := r.measure(surge(second / 2))
	if after := got.served(got.ended+served.within, got.ended+served.within+window); after < got.capacity/4 {
		t.Errorf("after the surge it served %.0f a second, of a capacity of %.0f", after, got.capacity)
	}
	t.Logf("failures went on for %v after the surge", got.recovery)
}

// With so little of a core, a store's fixed costs make some commits outlast these callers even at the usual
// load. See journal/bugs/storm-sustains-itself.md.
func TestAStormOfHurriedCallersEndsOnStarvedStores(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, outlasted) {
		return
	}
	expectStormToEndWithItsSurge(t, shape{workload: load.Reference, routers: true, slow: isStore, busyLoops: 12},
		storm{usual: 0.7, peak: 2.2, lasts: 8 * second, hangUp: second / 2})
}

// At 65% of the capacity such a storm dies away, but can take 8 s.
func TestAStormEndsThoughGatewaysAreFullToo(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, outlasted) {
		return
	}
	slow := func(n lab.Node) bool { return isStore(n) || n.Role == cell.RoleGateway }
	expectStormToEndWithItsSurge(t, shape{workload: load.Reference, slow: slow, busyLoops: 2},
		storm{usual: 0.85, peak: 3, lasts: 10 * second, hangUp: 7 * second / 10})
}
