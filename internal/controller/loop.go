package controller

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Waking is most of what a member costs, and most of its messages are beats and gossip. So those wake nobody: the loop
// reads them all at each **look**, which is as seldom as the member allows. Any other message is dealt with at once.
// See journal/fixed-costs.md.

// The admin API and the metrics get one part in callShare of the loop's time, so that
// no number of callers delays a failover. maxCallRest is for a process that was paused.
const (
	callShare   = 5
	maxCallRest = 500 * time.Millisecond
)

func (c *controller) loop(ctx context.Context) error {
	defer close(c.stopped)
	look, watch := time.NewTimer(0), time.NewTicker(watchInterval)
	defer look.Stop()
	defer watch.Stop()
	var restUntil, lookAt time.Duration
	for now := clock.Now(); ; {
		calls := c.calls
		if now < restUntil {
			calls = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case e := <-c.fromNodes:
			c.member.Step(clock.Now(), e.from, e.message)
			c.drain(c.fromNodes)
		case <-look.C:
			c.look()
		case <-c.disk.news:
		case <-watch.C:
			c.returns.note(c.view(clock.Now()))
		case call := <-calls:
			began := clock.Now()
			call(began)
			took := clock.Now() - began
			restUntil = max(restUntil, began-member.CalmLook) + min(callShare*took, maxCallRest)
		}
		now = clock.Now()
		if err := c.member.Flush(now); err != nil {
			return err
		}
		c.pump.Flush()
		if next := c.lookedAt + c.member.LookEvery(); next != lookAt {
			lookAt = next
			look.Reset(next - clock.Now())
		}
	}
}

// look takes what has arrived before it lets time pass, or the senders would seem silent.
func (c *controller) look() {
	c.pump.Read(func() bool { return false })
	c.drain(c.fromNodes)
	c.lookedAt = clock.Now()
	if c.lookedAt-c.tickedAt < member.TickEvery {
		return
	}
	c.tickedAt = c.lookedAt
	c.drain(c.fromGateways)
	if t := c.node.Config().Topology(); t != c.member.Topology() {
		c.member.SetTopology(clock.Now(), t)
	}
	c.exchangeRosters()
	c.member.Tick(clock.Now())
}

func (c *controller) drain(queue chan envelope) {
	if len(queue) == 0 {
		return
	}
	now := clock.Now()
	for range len(queue) {
		e, at := <-queue, now
		if msg.LaneOf(e.message) == msg.LaneBeat {
			at = member.Arrival(c.lookedAt, now)
		}
		c.member.Step(at, e.from, e.message)
	}
}
