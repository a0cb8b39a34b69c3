package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Senders that have not seen a store restart go on timing their requests by its old clock.
func TestOldClockDoesNotLimitARestartedStore(t *testing.T) {
	const start, stale = time.Hour, 500 * ms
	for _, jump := range []time.Duration{5 * second, 20 * time.Minute, -20 * time.Minute} {
		t.Run(fmt.Sprint(jump), func(t *testing.T) {
			var granter admission.Granter
			for now := start; now < start+3*second; now += 100 * ms {
				due := now
				if now < start+stale {
					due -= jump
				}
				for i := range cell.NodeID(3) {
					r := &msg.Request{Due: uint32(due.Milliseconds()), WantsCredit: true}
					granter.Arrived(now, msg.To(i), r)
					granter.Took(now, msg.To(i), r, admission.Backlog{})
				}
				granter.Flush(now, func(_ msg.Addr, m msg.Message) {
					if rate := m.(*msg.Credit).Rate; rate != 0 {
						t.Fatalf("after %v an idle store grants %.1f requests a second", now-start, float64(rate)/msg.PerSecond)
					}
				})
			}
		})
	}
}
