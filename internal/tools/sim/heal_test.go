package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// healedWorld has just got a site back from a long cut. Its links to one other site came up last, as when they are dialled late.
func healedWorld(sites int, back, late cell.Site, lateBy time.Duration) *world {
	w := calmWorld(uint64(back), sites)
	heal, healLate := w.cut(w.atSite(back), w.awayFrom(back), bothWays), w.cut(w.atSite(back), w.atSite(late), bothWays)
	w.runFor(5 * time.Second)
	heal()
	w.runFor(lateBy)
	healLate()
	return w
}

// With three or four sites, the verdict on the second needs members that have only just come back.
func TestASitesLossJustAfterAnothersReturnCostsLittleMore(t *testing.T) {
	long.Test(t)
	usual := worstOutage(geography.UsualSites)
	for _, sites := range []int{3, 4, 5, 7, 9} {
		for i := range cell.Site(sites) {
			for _, when := range []struct{ lateBy, after time.Duration }{
				{0, 300 * time.Millisecond}, {0, 800 * time.Millisecond}, {500 * time.Millisecond, 300 * time.Millisecond}, {500 * time.Millisecond, 2 * time.Second},
			} {
				back, lost := i, (i+1)%cell.Site(sites)
				t.Run(fmt.Sprintf("sites=%d,back=%d,lost=%d,late=%v,after=%v", sites, back, lost, when.lateBy, when.after), func(t *testing.T) {
					t.Parallel()
					w := healedWorld(sites, back, lost, when.lateBy)
					w.runFor(when.after)
					if outage := w.cutOnce(lost)["4outage"]; outage > usual*12/10 {
						t.Errorf("the outage is %v, against %v with five calm sites", outage, usual)
					}
				})
			}
		}
	}
}

// A store renews its subscription once a second, so the partitions end at each part of that second.
func TestASiteThatWasAwayForLongHearsOfTheNextFailoverAtOnce(t *testing.T) {
	long.Test(t)
	usual := worstOutage(geography.UsualSites)
	for _, sites := range []int{5, 7} {
		for back := range cell.Site(sites) {
			for away := fanout.Life + time.Second; away < fanout.Life+2*time.Second; away += 250 * time.Millisecond {
				t.Run(fmt.Sprintf("sites=%d,back=%d,away=%v", sites, back, away), func(t *testing.T) {
					t.Parallel()
					w := calmWorld(uint64(back), sites)
					heal := w.cut(w.atSite(back), w.awayFrom(back), bothWays)
					w.runFor(away)
					heal()
					w.runFor(300 * time.Millisecond)
					if outage := w.cutOnce((back + 1) % cell.Site(sites))["4outage"]; outage > usual*12/10 {
						t.Errorf("the outage is %v, against %v with five calm sites", outage, usual)
					}
				})
			}
		}
	}
}

// Members that have come back must still not give up a site that they have yet to dial, whatever one that stayed says of it.
func TestASiteThatIsDialledLateKeepsItsCells(t *testing.T) {
	for _, sites := range []int{3, 5} {
		w := calmWorld(1, sites)
		back := w.atSite(0)
		if sites == 5 {
			back = append(back, w.atSite(4)...)
			w.cut([]*node{w.node(cell.Member(1))}, w.atSite(2), inward)
		}
		heal := w.cut(back, w.nodes, bothWays)
		w.cut(back, w.atSite(2), bothWays)
		w.runFor(3 * time.Second)
		heal()
		for range 100 {
			w.runFor(20 * time.Millisecond)
			for _, m := range w.members {
				if m.core.Coordinator().SiteDead(2) {
					t.Fatalf("of %d sites, %s takes one for dead that it has yet to dial", sites, m.Name)
				}
			}
		}
	}
}
