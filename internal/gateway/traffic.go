package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const reportEvery = time.Second

// tally counts requests for cells since the last report to the controller.
type tally struct {
	answered, failed atomic.Uint64
	slowest          atomic.Int64
}

func (t *tally) count(p *problem, took time.Duration) {
	t.answered.Add(1)
	if p != nil && (p.Status == fasthttp.StatusTooManyRequests || p.Status >= fasthttp.StatusInternalServerError) {
		t.failed.Add(1)
	}
	for was := t.slowest.Load(); int64(took) > was && !t.slowest.CompareAndSwap(was, int64(took)); {
		was = t.slowest.Load()
	}
}

// reportTraffic tells the site's collector what the gateway answers and how it is, for operators.
func (g *gateway) reportTraffic(ctx context.Context, n *node.Node) {
	t, since := &g.meters.tally, time.Now()
	for range clock.Every(ctx, reportEvery) {
		health := n.Health(g.connected)
		if !g.draining.Load() && g.driver.ready() {
			health.Ready = 1
		}
		g.send(msg.To(g.driver.collector()), &msg.Traffic{
			Span: time.Since(since), Answered: t.answered.Swap(0), Failed: t.failed.Swap(0), Slowest: time.Duration(t.slowest.Swap(0)),
			Health: health, Site: n.Self.Site,
		})
		since = time.Now()
	}
}
