package controller

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node"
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
	// reports has the latest from each gateway or router of this site, and each other member.
	reports node.Reports

	mu      sync.Mutex
	samples []admin.Sample
	// sums has each site's reports, at the latest sample.
	sums    [cell.Sites]msg.Traffic
	sampled time.Time
}

// sample adds a sample.
func (t *traffic) sample(now time.Time, self cell.Site, topology *cell.Topology, connected func(cell.NodeID) bool) {
	var sums [cell.Sites]msg.Traffic
	for from, report := range t.reports.Fresh(now, connected) {
		site := self
		if n, ok := topology.Node(from); ok {
			site = n.Site
		}
		sums[site].Add(report)
	}
	sites := map[string]admin.Flow{}
	for site, sum := range sums {
		if sum.Health.Processes > 0 {
			sites[topology.SiteNames[site]] = admin.Flow{
				Answered: float64(sum.Answered) / sum.Span.Seconds(), Failed: float64(sum.Failed) / sum.Span.Seconds(), SlowestMillis: sum.Slowest.Milliseconds(),
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sampled = now
	t.sums, t.samples = sums, append(t.samples[max(len(t.samples)+1-maxSamples, 0):], admin.Sample{Time: now, Sites: sites})
}

func (t *traffic) bySite() (sums [cell.Sites]msg.Traffic) {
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

// shareTraffic samples the traffic, and tells the other members of this site's.
func (c *controller) shareTraffic(ctx context.Context) {
	for range clock.Every(ctx, sampleEvery) {
		self := c.node.Self.Site
		c.traffic.sample(time.Now(), self, c.node.Config().Topology(), c.net.Connected)
		own := c.traffic.bySite()[self]
		for site := range cell.Site(cell.Sites) {
			if own.Span > 0 && site != self {
				c.net.Send(msg.To(cell.Member(site)), &own)
			}
		}
	}
}

func (c *controller) getTraffic(w http.ResponseWriter, _ *http.Request) error {
	c.traffic.mu.Lock()
	samples := slices.Clone(c.traffic.samples)
	c.traffic.mu.Unlock()
	writeJSON(w, admin.Traffic{Now: time.Now(), Samples: samples})
	return nil
}
