package gateway

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/sys/pace"
)

// fullHostDelay is the round trip to the host's router that shows a full host. A gateway
// among many may get all the time that it asks for, while the router that they share starves.
const fullHostDelay = 30 * time.Millisecond

func (g *gateway) hostFull() (full bool) {
	g.shards.First.Step(func(d *dispatcher, now time.Duration) { full = d.HostDelay(now) > fullHostDelay })
	return full
}

// newStretch has the gateways of a busy host take fewer turns. One that gets no
// requests takes no part, so its callers can open their connections at full speed.
func (g *gateway) newStretch() *pace.Stretch {
	attempts, seen := g.shards.Sum(func(s route.Stats) uint64 { return s.Attempts }), uint64(0)
	return &pace.Stretch{Processes: func() int {
		before := seen
		seen = attempts()
		if seen == before {
			return 0
		}
		return g.config().GatewaysOnHost(g.self)
	}}
}
