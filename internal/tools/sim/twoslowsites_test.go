package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestCellsWithTwoStandbysLeaveTwoSlowSites(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `\d+ cells still wait for 2 slow sites`) {
		return
	}
	for _, slow := range [][]cell.Site{{3}, {3, 4}} {
		playWithTwoStandbys(t, 1, 20, func(w *world) {
			for _, site := range slow {
				for other := range cell.Site(w.sites) {
					if other != site {
						w.oneWay[site][other], w.oneWay[other][site] = 250*time.Millisecond, 250*time.Millisecond
					}
				}
			}
			w.runFor(time.Minute)
			waiting := slices.DeleteFunc(slices.Clone(w.histories), func(h *history) bool {
				return !slices.ContainsFunc(w.memberSites(h), func(s cell.Site) bool { return slices.Contains(slow, s) })
			})
			if len(waiting) > 0 {
				t.Fatalf("%d cells still wait for %d slow sites", len(waiting), len(slow))
			}
		})
	}
}
