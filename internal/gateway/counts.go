package gateway

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// timeBuckets are the upper bounds, in seconds, of the histogram of requests' times.
var timeBuckets = [...]float64{.001, .005, .025, .05, .075, .1, .15, .2, .3, .5, .75, 1, 2, 5}

// counts is what one loop has answered. The metrics library's own counters would have every core write to the same cache lines.
type counts struct {
	mu sync.Mutex
	// successes is indexed like api.endpoints.
	successes     []uint64
	reads, writes histogram
	// These count the requests for cells since the last report to the controller.
	answered, failed uint64
	slowest          time.Duration
	failedByCell     []uint64
}

type histogram struct {
	sum     float64
	buckets [len(timeBuckets) + 1]uint64
}

func (h *histogram) add(other *histogram) {
	h.sum += other.sum
	for i, n := range other.buckets {
		h.buckets[i] += n
	}
}

func (c *counts) count(x *exchange, p *problem, took time.Duration) {
	e := x.endpoint
	c.mu.Lock()
	defer c.mu.Unlock()
	if p == nil {
		c.successes[e.index]++
	}
	if !e.needsCell() {
		return
	}
	times := &c.reads
	if e.Kind != cellgate.Read {
		times = &c.writes
	}
	bucket, _ := slices.BinarySearch(timeBuckets[:], took.Seconds())
	times.buckets[bucket]++
	times.sum += took.Seconds()
	c.answered, c.slowest = c.answered+1, max(c.slowest, took)
	if p != nil && p != errRate && (p.Status == http.StatusTooManyRequests || p.Status >= http.StatusInternalServerError) {
		c.countFailure(&x.request)
	}
}

// countFailure takes a request that has no body for one that failed before its cell was known.
func (c *counts) countFailure(r *route.Request) {
	c.failed++
	if r.Body == nil {
		return
	}
	if c.failedByCell == nil {
		c.failedByCell = make([]uint64, cell.Count)
	}
	c.failedByCell[r.Cell]++
}

// countUnparsed counts requests that were refused before their endpoint was known.
func (c *counts) countUnparsed(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered, c.failed = c.answered+uint64(n), c.failed+uint64(n)
}

func (c *counts) addTo(total *counts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, n := range c.successes {
		total.successes[i] += n
	}
	total.reads.add(&c.reads)
	total.writes.add(&c.writes)
}

// moveTraffic adds to a report what has been answered since the last.
func (c *counts) moveTraffic(report *msg.Traffic) {
	c.mu.Lock()
	defer c.mu.Unlock()
	report.Answered, report.Failed, report.Slowest = report.Answered+c.answered, report.Failed+c.failed, max(report.Slowest, c.slowest)
	report.AddFailures(c.failedByCell, 1)
	c.answered, c.failed, c.slowest, c.failedByCell = 0, 0, 0, nil
}
