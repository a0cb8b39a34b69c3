package wire

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/threads"
)

const (
	// handshakeGap is the least time between the handshakes that one core starts.
	// Each takes about a third of that.
	handshakeGap = 2 * time.Millisecond
	// timerSlack is how late a timer may be in a process that has nothing to do.
	timerSlack = time.Millisecond
	// A turn that ends late is followed by a rest of restFactor times the delay.
	restFactor = 8
	// maxGuestRest lets the busiest core take in some 80 gateways a second.
	maxGuestRest = 10 * time.Millisecond
	// maxAdmissionWait is the longest wait for a turn, and is enough for a full lobby.
	// Waiting costs nothing, while a refusal and a new dial cost ten packets.
	maxAdmissionWait = 25 * time.Second
)

var errCrowded = errors.New("too many peers are connecting")

// turnstile starts handshakes in the order of their arrival, with the time that
// the node can spare. It limits their rate and not their number, since a handshake
// mostly waits for the network, and a slow peer would keep its turn.
//
// A turn is ended by a timer, which waits for a core as requests do. So its being
// late shows that requests are waiting, and the next turn is put off.
type turnstile struct {
	// turns has an element for each turn that has not ended, one to a core.
	turns   chan struct{}
	maxRest time.Duration
}

func newTurnstile(maxRest time.Duration) turnstile {
	return turnstile{make(chan struct{}, threads.Most), maxRest}
}

// pass waits for a turn.
func (t turnstile) pass(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxAdmissionWait, errCrowded)
	defer cancel()
	select {
	case t.turns <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	due := time.Now().Add(handshakeGap)
	time.AfterFunc(handshakeGap, func() {
		time.Sleep(t.rest(time.Since(due)))
		<-t.turns
	})
	return nil
}

func (t turnstile) rest(late time.Duration) time.Duration {
	return min(max(late-timerSlack, 0)*restFactor, t.maxRest)
}
