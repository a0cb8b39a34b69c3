package wire

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// handshakeGap is the least time between the handshakes that one core starts.
	// Each takes about a third of that.
	handshakeGap = 2 * time.Millisecond
	// maxHandshakeGap is the longest gap, for when few peers are waiting and many are active.
	maxHandshakeGap = 40 * time.Millisecond
	// For busyTime after requests have queued, the gap is busyGap, unless more peers are waiting than are
	// active.
	busyGap, busyTime = 200 * time.Millisecond, time.Second
	// A peer that has waited maxBusyWait no longer gets busyGap, since an overload may last.
	maxBusyWait = 10 * time.Second
	// timerSlack is how late a timer may be in a process that has nothing to do.
	timerSlack = time.Millisecond
	// A turn that ends late is followed by a rest of restFactor times the delay.
	restFactor = 8
	// maxGuestRest lets the busiest core take in up to 80 gateways a second.
	maxGuestRest = 10 * time.Millisecond
	// maxAdmissionWait is the longest wait for a turn, and is enough for a full accept queue.
	// Waiting costs nothing, while a refusal and a new dial cost ten packets.
	maxAdmissionWait = 25 * time.Second
)

var errCrowded = errors.New("too many peers are connecting")

// handshakeLimiter starts handshakes in order of arrival, at a rate that the node can spare. It limits
// their rate and not their number, since a handshake mostly waits for the network, and a slow peer would
// keep its slot.
//
// Each handshake takes a slot ("turn"), which a timer frees. A late timer shows that the cores are busy,
// and delays the next turn further. A timer does not show time spent on packets, so the gap also grows
// with the ratio of active peers to waiting ones. It is not a rate.Limiter, because each gap depends on
// how late the last one ended.
type handshakeLimiter struct {
	// turns has an element for each turn that has not ended, one to a core.
	turns   chan struct{}
	maxRest time.Duration
	// waiting counts the peers that wait for a turn. served counts those that have lately sent something.
	waiting, served atomic.Int64
	// busyUntil is in Unix nanoseconds. If the clock steps, it is merely ignored.
	busyUntil atomic.Int64
}

func newHandshakeLimiter(maxRest time.Duration) *handshakeLimiter {
	return &handshakeLimiter{turns: make(chan struct{}, threads.Most), maxRest: maxRest}
}

// pass waits for a turn.
func (t *handshakeLimiter) pass(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxAdmissionWait, errCrowded)
	defer cancel()
	arrived := time.Now()
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case t.turns <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	gap := t.gap(time.Since(arrived))
	due := time.Now().Add(gap)
	time.AfterFunc(gap, func() {
		time.Sleep(t.rest(time.Since(due)))
		<-t.turns
	})
	return nil
}

func (t *handshakeLimiter) gap(waited time.Duration) time.Duration {
	waiting, served := t.waiting.Load(), t.served.Load()
	if left := time.Until(time.Unix(0, t.busyUntil.Load())); served > waiting && waited < maxBusyWait && left > 0 && left <= busyTime {
		return busyGap
	}
	return min(handshakeGap+handshakeGap*time.Duration(served)/time.Duration(waiting), maxHandshakeGap)
}

func (t *handshakeLimiter) rest(late time.Duration) time.Duration {
	return min(max(late-timerSlack, 0)*restFactor, t.maxRest)
}
