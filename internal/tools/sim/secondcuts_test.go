package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// playWithTwoStandbys runs a script on five sites, once each of some cells is at rest on three members.
func playWithTwoStandbys(t *testing.T, seed uint64, cells int, script func(*world)) {
	result := run(seed, Trace{}, func(w *world) {
		w.seconds.on = true
		w.settleCalm(cells)
		w.await("three members for every cell", w.allOnThree)
		w.runFor(3 * time.Second)
		script(w)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// memberSites gives the sites of a cell's members, with its home's first.
func (w *world) memberSites(h *history) (sites []cell.Site) {
	for _, p := range h.latest.Members() {
		sites = append(sites, w.node(p.Store).Site)
	}
	return sites
}

// In the end a and d reach only each other, and every cell had a member at one of the other three sites.
func TestAFaultThatSpreadsToTwoSitesStrandsNoCellWithTwoStandbys(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `\d+ cells take no write, such as one on (ad|da)`) {
		return
	}
	for seed := range uint64(4) {
		playWithTwoStandbys(t, seed, outageCells, func(w *world) {
			w.copyTime = time.Hour
			w.cutLinks("ac ae ba bd cd db dc de ed", 350*time.Millisecond)
			w.runFor(30 * time.Second)
			if closed, _ := w.closedCells(w.gatewaysOutside([]cell.Site{0, 3})); len(closed) > 0 {
				t.Fatalf("seed %d: %d cells take no write, such as one on %s", seed, len(closed), w.pairSites()[closed[0].id])
			}
		})
	}
}

// Site e reaches all the others.
func TestTransfersGoRoundThreeCutLinksWithTwoStandbys(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `\d+ of \d+ transfers are not credited`) {
		return
	}
	playWithTwoStandbys(t, 1, outageCells, func(w *world) {
		w.cutLinks("ab ba bc cb ad da", 0)
		w.runFor(20 * time.Second)
		var transfers []*order
		for _, from := range w.histories {
			for _, to := range w.histories {
				if w.memberSites(from)[0] != 0 || w.memberSites(to)[0] != 1 {
					continue
				}
				payer := w.accountNames[from.id][0]
				for _, c := range []wallet.Command{
					{Op: wallet.OpDeposit, Account: payer, Amount: 1},
					{Op: wallet.OpTransfer, Account: payer, To: w.accountNames[to.id][0], Amount: 1},
				} {
					o := w.newOrder(c)
					w.insist(o, w.gatewaysOutside([]cell.Site{0, 1, 2, 3})[0])
					w.await("an answer", func() bool { return o.acked })
					if c.Op == wallet.OpTransfer {
						transfers = append(transfers, o)
					}
				}
			}
		}
		if len(transfers) == 0 {
			t.Fatal("no homes are left at both ends of the cut, which is the case to be tested")
		}
		w.runFor(30 * time.Second)
		if unpaid := slices.DeleteFunc(slices.Clone(transfers), func(o *order) bool { return !o.unpaid() }); len(unpaid) > 0 {
			t.Errorf("%d of %d transfers are not credited", len(unpaid), len(transfers))
		}
	})
}
