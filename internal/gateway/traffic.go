package gateway

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const reportEvery = time.Second

// reportTraffic tells the site's collector what the gateway answers and how it is, for operators.
func (g *gateway) reportTraffic(ctx context.Context, n *node.Node) {
	since := time.Now()
	for range clock.Every(ctx, reportEvery) {
		report := &msg.Traffic{Span: time.Since(since), Health: n.Health(g.connected), Site: n.Self.Site}
		if g.first.ready() {
			report.Health.Ready = 1
		}
		for _, d := range g.drivers() {
			d.counts.moveTraffic(report)
		}
		g.first.with(func(r *route.Dispatcher, _ time.Duration) { g.first.port.Send(msg.To(r.Collector()), report) })
		since = time.Now()
	}
}
