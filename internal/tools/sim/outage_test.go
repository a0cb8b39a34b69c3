package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// outageCells covers each way of placing a home, a standby and a spare on five sites once.
const outageCells = 60

var outageSites = flag.Int("outage-sites", geography.UsualSites, "BenchmarkOutage has so many sites")

var outageStores = flag.Int("outage-stores", 1, "BenchmarkOutage has so many stores in each site")

// timeline is one cut: when each step was done, in time since the cut began.
type timeline map[string]time.Duration

// BenchmarkOutage gives the write outage in simulated time, which is what the
// protocol costs with no machine's noise. Each iteration cuts one site off.
//
//	go test ./internal/tools/sim -run '^$' -bench Outage -benchtime 100x
func BenchmarkOutage(b *testing.B) {
	samples := map[string][]time.Duration{}
	for seed := uint64(0); b.Loop(); seed++ {
		w, site, kind := calmWorld(seed, *outageSites), cell.Site(seed%uint64(*outageSites)), "follower-"
		if w.leader().Site == site {
			kind = "leader-"
		}
		for step, d := range w.cutOnce(site) {
			samples[kind+step] = append(samples[kind+step], d)
		}
	}
	for name, all := range samples {
		b.ReportMetric(float64(median(all).Milliseconds()), name+"-p50-ms")
		b.ReportMetric(float64(slices.Max(all).Milliseconds()), name+"-max-ms")
	}
}

// worstOutage cuts off each site of a calm cluster.
func worstOutage(sites int) (worst time.Duration) {
	for site := range cell.Site(sites) {
		worst = max(worst, calmWorld(uint64(site), sites).cutOnce(site)["4outage"])
	}
	return worst
}

func TestASitesLossCostsLittleMoreWithAnyNumberOfSites(t *testing.T) {
	long.Test(t)
	usual := worstOutage(geography.UsualSites)
	for _, sites := range []int{3, 4, 7, 9} {
		t.Run(fmt.Sprint(sites), func(t *testing.T) {
			t.Parallel()
			if outage := worstOutage(sites); outage > usual*12/10 {
				t.Errorf("the worst outage is %v, against %v with five sites", outage, usual)
			}
		})
	}
}

// BenchmarkLatency gives the mean time of a read and of a write, from every site
// to every cell, in simulated time.
func BenchmarkLatency(b *testing.B) {
	for b.Loop() {
		w := calmWorld(1, *outageSites)
		for name, op := range map[string]wallet.Op{"read-ms": wallet.OpAccount, "write-ms": wallet.OpOpen} {
			var waiting []*order
			for _, g := range w.gateways {
				for id := range w.cells {
					waiting = append(waiting, w.newOrder(wallet.Command{Op: op, Account: w.accountNames[id][0]}))
					g.submitPlainly(waiting[len(waiting)-1], patientWait)
				}
			}
			requests, waitedMs := len(waiting), 0
			for ; len(waiting) > 0; waiting = slices.DeleteFunc(waiting, func(o *order) bool { return o.acked }) {
				w.runFor(time.Millisecond)
				waitedMs += len(waiting)
			}
			b.ReportMetric(float64(waitedMs)/float64(requests), name)
		}
	}
}

func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

// calmWorld is a cluster on the reference network, with a gateway in each site.
func calmWorld(seed uint64, sites int) *world {
	w := newWorld(seed)
	w.sites = sites
	w.startCalm(max(outageCells, sites*(sites-1)), *outageStores, 1)
	w.reopen(w.gateways)
	w.awaitAggregation()
	w.runFor(3*time.Second + w.upTo(time.Second))
	return w
}

// cutOnce cuts a site off. Each numbered step of the result is the slowest cell's.
// "nearest" is the median over the lost homes' cells, from the nearest site.
func (w *world) cutOnce(site cell.Site) timeline {
	const probeEvery = 100 * time.Millisecond
	survivors := slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return g.Site == site })
	nearest := slices.MinFunc(survivors, func(a, b *gatewayHost) int { return int(w.oneWay[site][a.Site] - w.oneWay[site][b.Site]) })

	// Each site's first write to each cell falls due within one interval of the cut.
	var probes, nearProbes []*order
	for _, g := range survivors {
		for _, h := range w.histories {
			o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[h.id][0], Amount: 1})
			w.after(w.upTo(probeEvery), func() { g.submitPlainly(o, patientWait) })
			if probes = append(probes, o); g == nearest && w.node(h.latest.Home.Store).Site == site {
				nearProbes = append(nearProbes, o)
			}
		}
	}
	involved := func(r cell.Record) bool {
		return w.node(r.Home.Store).Site == site || w.node(r.Standby.Store).Site == site
	}
	t, half := timeline{}, len(nearProbes)/2
	w.cut(w.atSite(site), w.awayFrom(site), bothWays)
	for since := time.Millisecond; len(probes) > 0; since += time.Millisecond {
		w.runFor(time.Millisecond)
		pending := func(step string, is bool) {
			if is {
				t[step] = since
			}
		}
		leader := w.leader()
		pending("1verdict", leader == nil || leader.Site == site || !leader.core.Coordinator().SiteDead(site))
		for _, h := range w.histories {
			pending("2planned", involved(h.latest) && h.latest.State.Active())
			pending("3opened", involved(h.latest))
		}
		acked := func(o *order) bool { return o.acked }
		probes, nearProbes = slices.DeleteFunc(probes, acked), slices.DeleteFunc(nearProbes, acked)
		pending("4outage", true)
		pending("nearest", len(nearProbes) > half)
	}
	return t
}
