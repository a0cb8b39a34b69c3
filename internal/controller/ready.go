package controller

import (
	"context"
	"time"
)

// readyPatience is within the second that an orchestrator usually gives a probe.
const readyPatience = 800 * time.Millisecond

// ready reports whether the member takes part in a group that has a leader. One whose loop is stalled does not.
func (c *controller) ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	led, err := inLoop(ctx, c, func(time.Duration) bool { return c.member.Raft().Leader != 0 })
	return err == nil && led
}
