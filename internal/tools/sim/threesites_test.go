package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// onThreeSites runs a script in a world that asks for two standbys.
func onThreeSites(t testing.TB, seed uint64, script func(*world)) {
	t.Helper()
	result := run(seed, Trace{}, func(w *world) {
		w.seconds.on = true
		script(w)
	})
	if result.Violation != nil {
		t.Errorf("seed %d: %v", seed, result.Violation)
	}
}

// loseTwoOfThree loses each two sites, a gap apart, from cells that are too large to be copied. It returns each second loss's outage.
func loseTwoOfThree(t testing.TB, loss siteLoss, gap time.Duration) (outages []time.Duration) {
	for a := range cell.Site(geography.UsualSites) {
		for b := range a {
			onThreeSites(t, uint64(a*geography.UsualSites+b), func(w *world) {
				gateways := w.startBusy(a, b)
				if !w.allOnThree() {
					t.Fatalf("a new cluster is not on three sites:%s", w.describeCells())
				}
				order := w.rand.Perm(2)
				loss.inject(w, []cell.Site{a, b}[order[0]])
				w.runFor(gap)
				loss.inject(w, []cell.Site{a, b}[order[1]])
				closed, outage := w.closedCells(gateways)
				if len(closed) > 0 {
					t.Errorf("sites %d and %d, %s %v apart: %d cells are closed", a, b, loss.name, gap, len(closed))
				}
				outages = append(outages, outage)
			})
		}
	}
	return outages
}

func TestWithTwoStandbysNoTwoSitesCloseACell(t *testing.T) {
	long.Test(t)
	for i, loss := range siteLosses {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			loseTwoOfThree(t, loss, time.Duration(i%2)*250*time.Millisecond)
		})
	}
}

// A home and one standby go on renewing each other's leases. The spy reads from both as soon as the other standby is promoted.
func TestTwoMembersThatAreCutOffTogetherStopReading(t *testing.T) {
	for i := range 2 {
		onThreeSites(t, 4, func(w *world) {
			w.startCalm(10, 1, 1)
			w.reopen(w.gateways)
			w.runFor(2 * time.Second)
			r := w.histories[0].latest
			sites := []cell.Site{w.node(r.Home.Store).Site, w.node(r.Standbys()[i].Store).Site}
			w.cutTogether(sites)
			w.reopen(w.gatewaysOutside(sites))
			if w.result.Counts["reads from a replaced standby"] == 0 {
				t.Error("no replaced standby was read from")
			}
		})
	}
}

// BenchmarkTwoSites gives the outage of the second of two sites' losses, with two standbys.
//
//	go test ./internal/tools/sim -run '^$' -bench TwoSites -benchtime 1x
func BenchmarkTwoSites(b *testing.B) {
	const ms = time.Millisecond
	for _, loss := range siteLosses {
		for _, gap := range []time.Duration{0, 100 * ms, 250 * ms, 500 * ms, 2000 * ms} {
			b.Run(fmt.Sprint(loss.name, "/", gap), func(b *testing.B) {
				var outages []time.Duration
				for b.Loop() {
					outages = append(outages, loseTwoOfThree(b, loss, gap)...)
				}
				b.ReportMetric(float64(median(outages).Milliseconds()), "outage-p50-ms")
				b.ReportMetric(float64(slices.Max(outages).Milliseconds()), "outage-max-ms")
			})
		}
	}
}

// A loaded store takes over one cell at a time. Cells must not wait on two sites for that.
func TestLoadedStoresWidenBeforeTheyFailBack(t *testing.T) {
	onThreeSites(t, 1, func(w *world) {
		w.startCalm(outageCells, 1, 1)
		w.reopen(w.gateways)
		for _, s := range w.stores {
			s.usage = &msg.Usage{Cores: 1, FreeBytes: 1 << 40}
		}
		w.runFor(3 * time.Second)
		_, restart := w.stopAll(w.atSite(2))
		w.await("pairs of the survivors", func() bool {
			return w.allServing() && !slices.ContainsFunc(w.histories, func(h *history) bool {
				return slices.ContainsFunc(h.latest.Members(), func(p cell.Proc) bool { return w.node(p.Store).Site == 2 })
			})
		})
		var before []cell.Record
		for _, h := range w.histories {
			before = append(before, h.latest)
		}
		restart()
		w.awaitWithin(time.Minute, "three members", func() bool {
			return !slices.ContainsFunc(w.histories, func(h *history) bool { return !h.latest.HasSecond() })
		})
		for i, h := range w.histories {
			if r := h.latest; r.Home != before[i].Home || r.Standby != before[i].Standby {
				t.Errorf("cell %d has failed back while another was on two sites", i)
			}
		}
		w.awaitWithin(time.Minute, "the failback", func() bool {
			return slices.ContainsFunc(w.histories, func(h *history) bool { return w.node(h.latest.Home.Store).Site == 2 })
		})
	})
}

func TestACellWidensElsewhereOnlyOnceItsThirdCopyIsComplete(t *testing.T) {
	onThreeSites(t, 1, func(w *world) {
		w.startCalm(5, 1, 1)
		w.reopen(w.gateways)
		w.runFor(2 * time.Minute) // The logs are trimmed, so a new copy needs a snapshot.
		lost := w.node(w.histories[0].latest.Second.Store).Site
		w.stopAll(w.atSite(lost))
		w.await("a pair of the survivors", func() bool { return w.allServing() && !w.histories[0].latest.HasSecond() })
		w.awaitWithin(2*time.Minute, "a third member elsewhere", func() bool {
			for _, h := range w.histories {
				if r := h.latest; r.Plan.Second.Store != 0 {
					h.checkComplete(r.Plan.Second)
				}
			}
			return w.allOnThree()
		})
	})
}

func TestTheSettingChangesAndAStoreIsDrainedWithNoFailedWrite(t *testing.T) {
	onThreeSites(t, 2, func(w *world) {
		w.startCalm(10, 2, 1)
		w.reopen(w.gateways)
		var orders []*order
		w.repeat(40*time.Millisecond, func() bool {
			o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: pick(w, w.accountNames...)[0], Amount: 1})
			pick(w, w.gateways...).submitPlainly(o, patientWait)
			orders = append(orders, o)
			return true
		})
		anyCell := func(is func(cell.Record) bool) bool {
			return slices.ContainsFunc(w.histories, func(h *history) bool { return is(h.latest) })
		}
		w.setTwoStandbys(false)
		w.await("one standby", func() bool { return w.allServing() && !anyCell(cell.Record.HasSecond) })
		w.setTwoStandbys(true)
		w.await("two standbys", w.allOnThree)

		drained := w.node(w.histories[0].latest.Standby.Store)
		w.ask(func(*failover.State) failover.Request {
			return failover.Request{Op: failover.OpDrain, Store: drained.Name}
		})
		w.await("the drain", func() bool {
			if anyCell(func(r cell.Record) bool { return !r.HasSecond() }) {
				t.Fatalf("a drain has left a cell on two sites:%s", w.describeCells())
			}
			return w.allOnThree() && !anyCell(func(r cell.Record) bool { return r.Names(drained.ID) || r.Spare != 0 })
		})
		sent := orders
		w.runFor(time.Second)
		if i := slices.IndexFunc(sent, func(o *order) bool { return !o.acked }); i >= 0 {
			t.Errorf("write %d of %d has failed", i, len(sent))
		}
	})
}

func TestAnEvacuationWaitsForTheCellsWhoseSecondStandbyLeaves(t *testing.T) {
	onThreeSites(t, 3, func(w *world) {
		w.startCalm(10, 1, 1)
		w.await("three sites", w.allOnThree)
		site, leader := w.node(w.histories[0].latest.Second.Store).Site, w.leader()
		request := failover.Request{Op: failover.OpEvacuate, Site: w.topology.SiteNames[site], By: "test"}
		outcome, err := leader.core.Coordinator().Change(leader.clock(), leader.wall(), leader.core.State(), request)
		if err != nil {
			t.Fatal(err)
		}
		for _, h := range w.histories {
			waitsForSite := slices.ContainsFunc(h.latest.Members(), func(p cell.Proc) bool { return w.node(p.Store).Site == site })
			if slices.Contains(outcome.Cells, int(h.id)) != waitsForSite {
				t.Errorf("it waits for cells %v, and %s", outcome.Cells, w.describe(h.latest))
			}
		}
	})
}
