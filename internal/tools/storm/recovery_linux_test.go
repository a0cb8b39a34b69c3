package storm_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

const outlasted = `(after the|with no) surge, and every answer was right`

// expectStormToEndWithItsSurge first sends the usual load alone. If that fails too, the surge is not the only cause.
func expectStormToEndWithItsSurge(t *testing.T, where shape, s storm) {
	r := newRig(t, where)
	control := r.measure(storm{usual: s.usual, peak: s.usual, hangUp: s.hangUp})
	got := r.send(s, control.capacity)
	if t.Failed() {
		return
	}
	t.Logf("%.0f%% of %.0f a second were served. In the last 5 s, %d attempts failed, and %d in the control",
		100*got.share, got.capacity, got.failedAfter(served.within), control.failedAfter(served.within))
	if got.recovery > served.within {
		t.Errorf("failures went on for %v after the surge, and every answer was right", got.recovery)
	}
	if control.recovery > served.within {
		t.Error("attempts failed with no surge, and every answer was right")
	}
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

// At half of the capacity, with callers of 1 s, this fails only sometimes.
func TestAStormEndsThoughGatewaysAreFullToo(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, outlasted) {
		return
	}
	slow := func(n lab.Node) bool { return isStore(n) || n.Role == cell.RoleGateway }
	expectStormToEndWithItsSurge(t, shape{workload: load.Reference, slow: slow, busyLoops: 2},
		storm{usual: 0.85, peak: 3, lasts: 10 * second, hangUp: 7 * second / 10})
}
