package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// writeTraced is like write, for sampled requests.
func (c *courier) writeTraced(n int, apart time.Duration) {
	for range n {
		c.group.Step(c.now, msg.To(cell.FirstGuest), &msg.Request{Cell: theCell, Epoch: c.script.record.Epoch, Write: true, Body: fmt.Append(nil, len(c.written)), Trace: &msg.Trace{Low: 1}})
		c.written = append(c.written, c.now)
		c.wait(apart)
	}
}

func TestATraceGoesOnlyWithTheBatchesThatHaveItsMessage(t *testing.T) {
	for lost := range 2 {
		c := newCourier(t)
		c.write(3, 100*time.Millisecond)
		c.lose = lost
		c.writeTraced(1, 100*time.Millisecond)
		c.write(3, 100*time.Millisecond)
		c.expectAllWithin(t, 5*time.Second)
		c.write(1, 0) // This begins a run, after the traced message has been settled.
		c.expectAllWithin(t, 5*time.Second)
		if c.traces != 1+lost {
			t.Errorf("with %d lost, %d batches had the trace", lost, c.traces)
		}
	}
}

func TestABatchHasNoMoreTracesThanItsReceiverTakes(t *testing.T) {
	c := newCourier(t)
	c.writeTraced(3*msg.MaxTraces, 0)
	c.expectAllWithin(t, time.Second)
	if c.traces != msg.MaxTraces {
		t.Errorf("the batch had %d traces, want %d", c.traces, msg.MaxTraces)
	}
}
