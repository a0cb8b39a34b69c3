package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The store reads its requests every 70 ms, and its writes take 300 ms to commit. Its readers wait 300 ms.
func TestSlowCommitsCountAsAQueueOnlyForHurriedWriters(t *testing.T) {
	const round, commit, hurried = 70 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond
	for _, writers := range []time.Duration{hurried, mostPatience} {
		var g Granter
		from, held := msg.To(cell.FirstGuest), 0.0
		for now := time.Second; now < 4*time.Second; now += round {
			for i := range round / time.Millisecond {
				r := &msg.Request{Due: stamp(now - i*time.Millisecond), Patience: hurried}
				if i%5 == 0 {
					r.Write, r.Patience = true, writers
				}
				g.Arrived(now, from, r)
				g.Took(now, from, r, Backlog{})
			}
			g.Round(now, commit)
			held = max(held, g.Status().Held)
		}
		if (held > 0) != (writers == hurried) {
			t.Errorf("with writers who wait %v, senders were held back by %v", writers, held)
		}
	}
}
