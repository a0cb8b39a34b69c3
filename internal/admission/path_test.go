package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A lost packet stops its connection until it has been sent again. One loss makes a pong late, and a burst meets the next.
func TestABurstThatMeetsALostPacketIsNotRefused(t *testing.T) {
	const trip, loss = 180 * time.Millisecond, 380 * time.Millisecond
	for _, delays := range [][]time.Duration{{0, Lateness, loss}, {0, Lateness, loss, 0}} {
		var p Path
		now := time.Second
		for _, delay := range delays {
			pong := p.Ping(now).Pong()
			now += trip + delay
			p.Hear(now, pong)
		}
		p.Ping(now)
		for end := now + trip + loss; now < end; now += 5 * time.Millisecond {
			p.Offer(now, &msg.Request{Opened: true, Timeout: 5 * time.Second})
			for _, r := range p.Review(now) {
				if r.Status != msg.Queued {
					t.Fatalf("after pongs that were late by %v, a request is refused as %v", delays, r.Status)
				}
			}
		}
	}
}
