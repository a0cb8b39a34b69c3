package router

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const reportEvery = time.Second

// report sends the sum of the senders' reports one level up, with the router's word on
// itself. So a member gets one message a second from each of its site's routers.
func (r *router) report(ctx context.Context) {
	for range clock.Every(ctx, reportEvery) {
		self := msg.RouterHealth{ID: r.node.Self.ID, Health: r.node.Health(r.net.Connected)}
		if r.shards.First.Ready() {
			self.Health.Ready = 1
		}
		sum := &msg.Traffic{Span: msg.SumSpan, Routers: []msg.RouterHealth{self}, Site: r.node.Self.Site}
		for _, report := range r.reports.Fresh(time.Now(), r.net.Connected) {
			sum.Add(report)
		}
		r.shards.Report(sum)
	}
}
