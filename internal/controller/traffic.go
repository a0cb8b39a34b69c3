package controller

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admin"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	sampleEvery = time.Second
	// reportLife lets a report that is a little late stand in for the next.
	reportLife     = 2500 * time.Millisecond
	maxSamples     = 300
	failingSamples = 5
	maxReports     = 1 << 14
)

// traffic keeps the last minutes of what gateways say that they answered. It is
// for display, and stays out of the loop: no decision rests on it.
type traffic struct {
	mu sync.Mutex
	// reports has the latest from each gateway of this site, and each other member.
	reports map[cell.NodeID]trafficReport
	samples []admin.Sample
	// health is that of each site's gateways, at the latest sample.
	health [cell.Sites]msg.Health
}

type trafficReport struct {
	*msg.Traffic
	at time.Time
}

func (t *traffic) hear(from cell.NodeID, m *msg.Traffic) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.reports[from]; m.Span > 0 && (known || len(t.reports) < maxReports) {
		t.reports[from] = trafficReport{m, time.Now()}
	}
}

// sample adds a sample, and returns the sum of this site's gateways, if any reported.
func (t *traffic) sample(now time.Time, self cell.Site, topology *cell.Topology) (own admin.Flow, reported bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.reports, func(_ cell.NodeID, r trafficReport) bool { return now.Sub(r.at) > reportLife })
	sites := map[string]admin.Flow{}
	clear(t.health[:])
	for from, r := range t.reports {
		id := self
		if n, ok := topology.Node(from); ok {
			id = n.Site
		}
		site := topology.SiteNames[id]
		t.health[id] = t.health[id].Plus(r.Health)
		sum := sites[site]
		sites[site] = admin.Flow{
			Answered:      sum.Answered + float64(r.Answered)/r.Span.Seconds(),
			Failed:        sum.Failed + float64(r.Failed)/r.Span.Seconds(),
			SlowestMillis: max(sum.SlowestMillis, r.Slowest.Milliseconds()),
		}
	}
	t.samples = append(t.samples[max(len(t.samples)+1-maxSamples, 0):], admin.Sample{Time: now, Sites: sites})
	own, reported = sites[topology.SiteNames[self]]
	return own, reported
}

func (t *traffic) gateways() [cell.Sites]msg.Health {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.health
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
	// Counts are whole numbers, so a rate travels as a count over a long span.
	const span = 1000 * time.Second
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		own, reported := c.traffic.sample(time.Now(), c.node.Self.Site, c.node.Config().Topology())
		for site := range cell.Site(cell.Sites) {
			if reported && site != c.node.Self.Site {
				c.net.Send(msg.To(cell.Member(site)), &msg.Traffic{
					Span: span, Answered: uint64(own.Answered * span.Seconds()), Failed: uint64(own.Failed * span.Seconds()),
					Slowest: time.Duration(own.SlowestMillis) * time.Millisecond, Health: c.traffic.gateways()[c.node.Self.Site],
				})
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
