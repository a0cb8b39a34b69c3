package gateway

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const reportEvery = time.Second

// reportTraffic tells the site's collector what the gateway answers and how it is, for operators.
func (g *gateway) reportTraffic(ctx context.Context, n *node.Node) {
	since := time.Now()
	for range clock.Every(ctx, reportEvery) {
		report := &msg.Traffic{Span: time.Since(since), Health: n.Health(g.links.Connected), Site: n.Self.Site}
		report.Tallies, report.Top = g.adminWrites.recent(time.Now()), g.sampler.take(g.config().Topology())
		report.Health.Barred = g.watch.reported(g.config().Topology(), g.version())
		if g.ready() {
			report.Health.Ready = 1
		}
		for d := range g.shards.Cores {
			d.counts.moveTraffic(report)
		}
		g.shards.Report(report)
		since = time.Now()
	}
}
