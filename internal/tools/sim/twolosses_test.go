package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// siteLoss is a way to lose a site for good.
type siteLoss struct {
	name   string
	inject func(*world, cell.Site)
}

var siteLosses = []siteLoss{
	{"partitioned", func(w *world, s cell.Site) { w.cut(w.atSite(s), w.awayFrom(s), bothWays) }},
	{"deaf", func(w *world, s cell.Site) { w.cut(w.atSite(s), w.awayFrom(s), inward) }},
	{"mute", func(w *world, s cell.Site) { w.cut(w.atSite(s), w.awayFrom(s), outward) }},
	{"killed", func(w *world, s cell.Site) {
		for _, n := range w.atSite(s) {
			n.stop()
		}
	}},
}

// startBusy starts a cell of each placement, too large to be copied within a run. The gateways outside some sites, which it returns, keep writing to them.
func (w *world) startBusy(without ...cell.Site) []*gatewayHost {
	w.startCalm(outageCells, 1, 1)
	w.reopen(w.gateways)
	gateways := w.gatewaysOutside(without)
	w.repeat(20*time.Millisecond, func() bool {
		o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: pick(w, w.accountNames...)[0], Amount: 1})
		pick(w, gateways...).submitPlainly(o, patientWait)
		return true
	})
	w.runFor(3*time.Second + w.upTo(time.Second))
	w.copyTime = time.Hour
	return gateways
}

// closedCells writes to every cell from each gateway. It returns the cells that do not answer them all, and how long the others take.
func (w *world) closedCells(gateways []*gatewayHost) (closed []*history, outage time.Duration) {
	orders := make([][]*order, w.cells)
	for id := range orders {
		for _, g := range gateways {
			o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[id][0], Amount: 1})
			g.submitPlainly(o, patientWait)
			orders[id] = append(orders[id], o)
		}
	}
	answered := func(h *history) bool {
		return !slices.ContainsFunc(orders[h.id], func(o *order) bool { return !o.acked })
	}
	closed = slices.Clone(w.histories)
	for start := w.now; len(closed) > 0 && w.now-start < patientWait; {
		w.runFor(10 * time.Millisecond)
		if slices.ContainsFunc(closed, answered) {
			closed, outage = slices.DeleteFunc(closed, answered), w.now-start
		}
	}
	return closed, outage
}

// loseTwoSites loses each ordered pair of sites, a gap apart. It returns how many cells stayed closed in all, and the others' outage after each second loss.
func loseTwoSites(t testing.TB, loss siteLoss, gap time.Duration, seed uint64) (closed int, outages []time.Duration) {
	const sites = geography.UsualSites
	for i := range uint64(sites * sites) {
		first, second := cell.Site(i/sites), cell.Site(i%sites)
		if first == second {
			continue
		}
		result := run(seed*sites*sites+i, Trace{}, func(w *world) {
			gateways := w.startBusy(first, second)
			loss.inject(w, first)
			w.runFor(gap)
			loss.inject(w, second)
			cells, outage := w.closedCells(gateways)
			closed, outages = closed+len(cells), append(outages, outage)
		})
		if result.Violation != nil {
			t.Errorf("sites %d and %d: %v", first, second, result.Violation)
		}
	}
	return closed, outages
}

// BenchmarkSecondSite gives the share of cells that the loss of a second site closes, by the time since the first.
//
//	go test ./internal/tools/sim -run '^$' -bench SecondSite -benchtime 1x
func BenchmarkSecondSite(b *testing.B) {
	const ms = time.Millisecond
	for _, loss := range siteLosses {
		for _, gap := range []time.Duration{0, 250 * ms, 500 * ms, 1000 * ms, 2000 * ms} {
			b.Run(fmt.Sprint(loss.name, "/", gap), func(b *testing.B) {
				var cells, closed int
				var outages []time.Duration
				for seed := uint64(0); b.Loop(); seed++ {
					n, more := loseTwoSites(b, loss, gap, seed)
					cells, closed, outages = cells+outageCells*geography.UsualSites*(geography.UsualSites-1), closed+n, append(outages, more...)
				}
				b.ReportMetric(100*float64(closed)/float64(cells), "closed-%")
				b.ReportMetric(float64(median(outages).Milliseconds()), "outage-p50-ms")
				b.ReportMetric(float64(slices.Max(outages).Milliseconds()), "outage-max-ms")
			})
		}
	}
}

func TestASecondSiteLostTwoSecondsLaterClosesNoCell(t *testing.T) {
	long.Test(t)
	for _, loss := range siteLosses {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			if closed, _ := loseTwoSites(t, loss, 2*time.Second, 0); closed > 0 {
				t.Errorf("%d cells closed", closed)
			}
		})
	}
}

// cutLinks loses what one site sends to another, for each of some links such as "ac", with a pause after each.
func (w *world) cutLinks(links string, pause time.Duration) {
	for link := range strings.FieldsSeq(links) {
		w.cut(w.atSite(cell.Site(link[0]-'a')), w.atSite(cell.Site(link[1]-'a')), outward)
		w.runFor(pause)
	}
}

// pairSites names the sites of each cell's pair, such as "ac".
func (w *world) pairSites() (pairs []string) {
	for _, h := range w.histories {
		pairs = append(pairs, w.topology.SiteNameOf(h.latest.Home.Store)+w.topology.SiteNameOf(h.latest.Standby.Store))
	}
	return pairs
}

func TestANewPairLeavesOutASiteWithTwoLinksCut(t *testing.T) {
	long.Test(t)
	result := run(0, Trace{}, func(w *world) {
		w.startBusy(0)
		before := w.pairSites()
		w.cutLinks("ac ae", 0)
		w.runFor(2 * time.Second)
		for id, pair := range w.pairSites() {
			if pair != before[id] && strings.Contains(pair, "a") {
				t.Errorf("cell %d went from %s to %s", id, before[id], pair)
			}
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// In the end a and d reach only each other. A cell that began on those two may be lost with them.
func TestNineOneWayCutsStrandNoCellThatHadAMemberElsewhere(t *testing.T) {
	long.Test(t)
	for seed := range uint64(5) {
		result := run(seed, Trace{}, func(w *world) {
			gateways, before := w.startBusy(0, 3), w.pairSites()
			w.cutLinks("ac ae ba bd cd db dc de ed", 350*time.Millisecond)
			w.runFor(10 * time.Second)
			closed, _ := w.closedCells(gateways)
			t.Logf("seed %d: %d of %d cells are closed", seed, len(closed), w.cells)
			for _, h := range closed {
				if strings.ContainsAny(before[h.id], "bce") {
					t.Errorf("seed %d: cell %d began on %s, and is stranded on %s", seed, h.id, before[h.id], w.pairSites()[h.id])
				}
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}
