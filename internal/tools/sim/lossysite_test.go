package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// A site that was dead would cost the others' callers nothing. See journal/overload-and-failover.md.
func TestASiteWhoseLinksLosePacketsSlowsNoWriteAtTheOthers(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `the slowest write took .* beside the lossy site`) {
		return
	}
	const lossy cell.Site = 3
	result := run(1, Trace{}, func(w *world) {
		gateways := w.startBusy(lossy)
		slowest := func() time.Duration {
			var rounds []time.Duration
			for range 20 {
				closed, took := w.closedCells(gateways)
				if len(closed) > 0 {
					t.Fatalf("%d cells are closed", len(closed))
				}
				rounds = append(rounds, took)
			}
			return slices.Max(rounds)
		}
		before := slowest()
		for _, l := range w.links(w.atSite(lossy), w.awayFrom(lossy), bothWays) {
			l.resent = 0.05
		}
		w.runFor(30 * time.Second)
		if after := slowest(); after > before*5/4 {
			t.Errorf("the slowest write took %v beside the lossy site, and %v before", after, before)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
