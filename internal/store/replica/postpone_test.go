package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestAPostponedMessageLeavesOnceItIsOldEnough(t *testing.T) {
	const age = 800 * time.Millisecond
	c := newCourier(t)
	c.group.Postpone(replica.Postponement{Age: age})
	c.write(100, 13*time.Millisecond)
	c.expectAllWithin(t, commitTime+age+farWay+110*time.Millisecond)
	for i, at := range c.arrived {
		if took := at - c.written[i]; took < age+farWay {
			t.Fatalf("message %d took only %v", i, took)
		}
	}
}

func TestNoMessageLeavesWhileAllArePostponed(t *testing.T) {
	c := newCourier(t)
	c.lose = 1
	c.write(1, 100*time.Millisecond)
	sent := c.batchBytes
	c.group.Postpone(replica.Postponement{All: true})
	c.write(20, 100*time.Millisecond)
	if c.batchBytes != sent {
		t.Fatalf("%d bytes have left", c.batchBytes-sent)
	}
	c.group.Postpone(replica.Postponement{})
	c.expectAllWithin(t, 3*time.Second)
}

func TestAPostponedOutboxIsSweptSeldomAndStillRetries(t *testing.T) {
	const age = 1600 * time.Millisecond
	c := newCourier(t)
	c.group.Postpone(replica.Postponement{Age: age})
	c.lose, c.sweeps = 1, 0
	c.write(1, age)
	if c.sweeps > 4 {
		t.Errorf("the outbox was swept %d times before anything could leave", c.sweeps)
	}
	c.expectAllWithin(t, commitTime+age+time.Second+age/4+farWay+110*time.Millisecond)
}
