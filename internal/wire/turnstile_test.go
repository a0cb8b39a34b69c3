package wire

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnstileLetsACrowdInByTurnsAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = int(maxAdmissionWait / handshakeGap)
		gate := turnstile{make(chan struct{}, 1), maxGuestRest}
		var passed atomic.Int64
		var crowd sync.WaitGroup
		for range 2 * fit {
			crowd.Go(func() {
				if err := gate.pass(context.Background()); err == nil {
					passed.Add(1)
				} else if !errors.Is(err, errCrowded) {
					t.Error(err)
				}
			})
		}
		crowd.Wait()
		if got := int(passed.Load()); got < fit || got > fit+1 {
			t.Errorf("%d passed in %v, want %d", got, maxAdmissionWait, fit)
		}
		time.Sleep(2 * handshakeGap)
		if len(gate.turns) > 0 {
			t.Error("the last turn has not ended")
		}
	})
}

func TestOnlyGatewaysWaitForABusyNode(t *testing.T) {
	gateways, peers := newTurnstile(maxGuestRest), newTurnstile(0)
	for late, want := range map[time.Duration]time.Duration{
		timerSlack:                    0,
		timerSlack + time.Millisecond: restFactor * time.Millisecond,
		time.Hour:                     maxGuestRest,
	} {
		if got := gateways.rest(late); got != want || peers.rest(late) != 0 {
			t.Errorf("a turn that was %v late has gateways wait %v and peers %v, want %v and 0", late, got, peers.rest(late), want)
		}
	}
}
