package controller

import (
	"context"
	"log/slog"
	"runtime"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	maxQueuedPushes = 256
	// pushChunk is how many gateways are written to before the loop gets a turn.
	pushChunk = 64
)

type push struct {
	to      []msg.Addr
	message msg.Message
}

// send writes to members and stores at once, ahead of any sync that follows.
func (c *controller) send(to []msg.Addr, m msg.Message) {
	c.announce(m)
	if records, ok := m.(*msg.Records); ok {
		dated := *records
		dated.Clock, m = c.node.Clock.Reading(), &dated
	}
	if to[0].Node.Role() != cell.RoleGateway {
		for _, addr := range to {
			c.net.Send(addr, m)
		}
		if msg.LaneOf(m) == msg.LaneBeat {
			c.pump.Flush()
		}
		return
	}
	select {
	case c.pushes <- push{to, m}:
	default:
		c.metrics.dropped.Inc()
	}
}

// fanOut writes to the gateways. Each write wakes a goroutine, and on one core
// thousands of those would all run before the loop did, so it yields as it goes.
func (c *controller) fanOut(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-c.pushes:
			for to := range slices.Chunk(p.to, pushChunk) {
				c.net.SendAll(to, p.message)
				runtime.Gosched()
			}
		}
	}
}

// announce logs when a commit is first passed on, which is as it is applied.
// Gateways log the same sum once they hold it, so the two lines time the push.
func (c *controller) announce(m msg.Message) {
	if _, ok := m.(*msg.Records); !ok || !c.node.Log.Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	if sum := c.member.State().EpochSum(); sum != c.announced {
		c.announced = sum
		c.node.Log.Debug("records committed", "epoch_sum", sum)
	}
}
