package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The entry of another cell's batch may wait for a pulse. A write ahead of it may not, wherever the pulse falls.
func TestAWriteDoesNotWaitForABatchBehindIt(t *testing.T) {
	for phase := time.Duration(0); phase < 50*time.Millisecond; phase += 5 * time.Millisecond {
		r := newRepeater(t)
		s := r.script
		s.run(200*time.Millisecond + phase)
		r.write("x", false)
		s.run(2 * time.Millisecond)
		r.home.group.Step(s.now, msg.To(r.home.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: theCell + 1, Body: []byte("y")})
		s.run(2*oneWay + 3*time.Millisecond)
		if len(r.home.replies) != 1 {
			t.Errorf("at phase %v, the write has no answer after a round trip and two syncs", phase)
		}
	}
}
