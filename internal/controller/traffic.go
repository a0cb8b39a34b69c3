package controller

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	sampleEvery    = time.Second
	maxSamples     = 300
	failingSamples = 5
)

// traffic keeps the last minutes of what gateways say that they answered. It is
// for display, and stays out of the loop: no decision rests on it.
type traffic struct {
	// reports has the latest from each gateway or router that this member collects for, and from each other member.
	reports cell.BySite[node.Reports]
	// strays has the latest from each one that cannot reach its collector. Only their tallies are used.
	strays cell.BySite[node.Reports]

	mu      sync.Mutex
	samples []admin.Sample
	// sums has each site's reports, at the latest sample.
	sums    cell.BySite[msg.Traffic]
	sampled time.Time
	// tops has all sites' together, at each of the latest topSamples.
	tops []msg.Top
}

// hear takes a report on a site.
func (t *traffic) hear(self, from cell.NodeID, topology *cell.Topology, report *msg.Traffic) {
	collector := self
	if from.Role() == cell.RoleController {
		collector = from
	}
	switch {
	case !topology.Sites().Has(report.Site):
	case topology.Collector(report.Site) == collector:
		t.reports[report.Site].Hear(time.Now(), from, report)
	case collector == self:
		t.strays[report.Site].Hear(time.Now(), from, report)
	}
}

// tallies adds up all sites'. A site's strays count only while its collector tells of none, so none counts twice.
func (t *traffic) tallies(now time.Time, connected func(cell.NodeID) bool) []msg.Tally {
	var all []msg.Tally
	for site, sum := range t.bySite() {
		tallies := slices.Clip(sum.Tallies)
		if len(tallies) == 0 {
			for _, report := range t.strays[site].Fresh(now, connected) {
				tallies = append(tallies, report.Tallies...)
			}
		}
		for _, tally := range tallies {
			all = msg.AddTally(all, tally)
		}
	}
	return all
}

// sample adds a sample. wall is the cluster's time, by which the page joins several members' samples.
func (t *traffic) sample(now, wall time.Time, cfg *config.Cluster, connected func(cell.NodeID) bool) {
	topology := cfg.Topology()
	var sums cell.BySite[msg.Traffic]
	for site := range topology.Sites().All {
		for _, report := range t.reports[site].Fresh(now, connected) {
			sums[site].Add(report)
		}
	}
	sites, failed := map[string]admin.Flow{}, map[cell.ID]float64{}
	var top msg.Top
	for site, sum := range sums {
		top.Add(sum.Top, 1)
		for id, n := range sum.FailedByCell {
			if n > 0 {
				failed[cell.ID(id)] += float64(n) / sum.Span.Seconds()
			}
		}
		if sum.Health.Processes > 0 {
			sites[topology.SiteNames[site]] = admin.Flow{
				Answered: float64(sum.Answered) / sum.Span.Seconds(), Failed: float64(sum.Failed) / sum.Span.Seconds(), SlowestMillis: sum.Slowest.Milliseconds(),
			}
		}
	}
	var silent []string
	for _, n := range cfg.Nodes {
		if n.Role == cell.RoleGateway && sums[n.Site].Health.Processes == 0 && !slices.Contains(silent, n.SiteName) {
			silent = append(silent, n.SiteName)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sampled, t.tops = now, append(t.tops[max(len(t.tops)+1-topSamples, 0):], top)
	t.sums, t.samples = sums, append(t.samples[max(len(t.samples)+1-maxSamples, 0):], admin.Sample{Time: wall, Sites: sites, Silent: silent, FailedByCell: failed})
}

func (t *traffic) bySite() (sums cell.BySite[msg.Traffic]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for site, sum := range t.sums {
		sums[site] = sum.Aged(time.Since(t.sampled))
	}
	return sums
}

// failedShare returns the least share of requests that failed in any of the last
// failingSamples seconds, so that a failover which is over does not count.
func (t *traffic) failedShare() float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.samples) < failingSamples {
		return 0
	}
	least := 1.0
	for _, sample := range t.samples[len(t.samples)-failingSamples:] {
		var answered, failed float64
		for _, flow := range sample.Sites {
			answered, failed = answered+flow.Answered, failed+flow.Failed
		}
		least = min(least, failed/max(answered, 1))
	}
	return least
}

// shareTraffic samples the traffic, tells the other members of the sites that this one collects for, and has imports recorded.
func (c *controller) shareTraffic(ctx context.Context) {
	for range clock.Every(ctx, sampleEvery) {
		cfg := c.node.Config()
		self, topology := c.node.Self.ID, cfg.Topology()
		c.traffic.sample(time.Now(), c.node.Clock.Now(), cfg, c.net.Connected)
		for site, sum := range c.traffic.bySite() {
			sum.Site = cell.Site(site)
			for id := range cell.AllMembers {
				if sum.Span > 0 && id != self && topology.Collector(sum.Site) == self {
					c.net.Send(msg.To(id), &sum)
				}
			}
		}
		if tallies := c.traffic.tallies(time.Now(), c.net.Connected); len(tallies) > 0 {
			_, _ = inLoop(ctx, c, func(time.Duration) bool { c.member.RecordTallies(tallies); return true }) // It fails only as the member stops.
		}
	}
}

func (c *controller) getTraffic(w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseInt(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
	if err != nil {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the parameter after must be a Unix time in milliseconds")
	}
	answer, topology := admin.Traffic{Now: c.node.Clock.Now(), Collects: []string{}}, c.node.Config().Topology()
	for site := range topology.Sites().All {
		if topology.Collector(site) == c.node.Self.ID {
			answer.Collects = append(answer.Collects, topology.SiteNames[site])
		}
	}
	c.traffic.mu.Lock()
	samples := slices.Clone(c.traffic.samples)
	c.traffic.mu.Unlock()
	answer.Samples = slices.DeleteFunc(samples, func(s admin.Sample) bool { return s.Time.UnixMilli() <= after })
	writeJSON(w, answer)
	return nil
}
