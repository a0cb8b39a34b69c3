package wire

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestHandshakeLimiterLetsACrowdInByTurnsAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = int(maxAdmissionWait / handshakeGap)
		gate := handshakeLimiter{turns: make(chan struct{}, 1), maxRest: maxGuestRest}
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

func TestALineGetsItsShareBesideThoseBeingServed(t *testing.T) {
	for _, tc := range []struct {
		waiting, served int
		least, most     time.Duration
	}{
		{400, 0, 700 * time.Millisecond, time.Second},
		{400, 1600, 8 * time.Second, 10 * time.Second},
		{1, 2000, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := handshakeLimiter{turns: make(chan struct{}, 1)}
			gate.served.Store(int64(tc.served))
			began := time.Now()
			var crowd sync.WaitGroup
			for range tc.waiting {
				crowd.Go(func() {
					if err := gate.pass(context.Background()); err != nil {
						t.Error(err)
					}
				})
			}
			crowd.Wait()
			if took := time.Since(began); took < tc.least || took > tc.most {
				t.Errorf("%d beside %d took %v, want %v to %v", tc.waiting, tc.served, took, tc.least, tc.most)
			}
			time.Sleep(2 * maxHandshakeGap)
		})
	}
}

func TestABusyNodeKeepsALineWaitingUnlessMostAreInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Net{guestLimiter: newHandshakeLimiter(0)}
		gapFor := func(waiting, served int64) time.Duration {
			w.guestLimiter.waiting.Store(waiting)
			w.guestLimiter.served.Store(served)
			return w.guestLimiter.gap(0)
		}
		w.NoteBusy()
		few, most := gapFor(400, 1600), gapFor(1600, 400)
		if gapFor(400, 1600); w.guestLimiter.gap(maxBusyWait) == busyGap {
			t.Error("a lasting overload keeps the line waiting for ever")
		}
		time.Sleep(busyTime)
		if after := gapFor(400, 1600); few != busyGap || most >= 2*handshakeGap || after != 5*handshakeGap {
			t.Errorf("the gap is %v for a few, %v for most, and %v once the node is calm", few, most, after)
		}
	})
}

// A store that has restarted serves nobody but those whom it has just let in.
func TestACrowdDoesNotSlowItsOwnTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, began := handshakeLimiter{turns: make(chan struct{}, 1)}, time.Now()
		var crowd sync.WaitGroup
		for range acceptQueueSize {
			crowd.Go(func() {
				if gate.pass(context.Background()) == nil && (&conn{opened: time.Now()}).isServed() {
					gate.served.Add(1)
				}
			})
		}
		crowd.Wait()
		if took := time.Since(began); took > acceptQueueSize*handshakeGap {
			t.Errorf("a full accept queue took %v", took)
		}
		early := &conn{opened: began}
		if time.Sleep(maxAdmissionWait); !early.isServed() {
			t.Error("the next crowd would leave no time for this one")
		}
	})
}

func TestOnlyGatewaysWaitForABusyNode(t *testing.T) {
	gateways, peers := newHandshakeLimiter(maxGuestRest), newHandshakeLimiter(0)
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

func TestAGatewayKeepsItsPlaceInALongLine(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.tune = func(t *tuning) { t.acceptTimeout = time.Second }
	store, gateway, link := c.startInLine()
	<-time.After(2 * store.tuning.acceptTimeout) // The sockets' deadlines are on the real clock.

	gateway.Send(store.addr, &msg.Request{ID: 2})
	link.mu.Lock()
	link.arrivals[0].at = link.arrivals[0].at.Add(-maxHold)
	link.mu.Unlock()
	if store.Handshakes() != 0 {
		t.Error("a handshake was counted before its turn")
	}
	for range cap(store.guestLimiter.turns) {
		<-store.guestLimiter.turns
	}
	if got := store.next().message.(*msg.Request).ID; got != 2 || store.Handshakes() != 1 {
		t.Errorf("request %d came first, after %d handshakes; want request 2, after one", got, store.Handshakes())
	}
}

func TestStaleMessagesMakeRoomWhileTheWaitLasts(t *testing.T) {
	c := newCluster(t)
	store, gateway, link := c.startInLine()
	link.mu.Lock()
	one := link.waiting.size()
	link.arrivals[0].at = link.arrivals[0].at.Add(-maxHold)
	link.mu.Unlock()

	gateway.Send(store.addr, &msg.Request{ID: 2})
	link.mu.Lock()
	defer link.mu.Unlock()
	if got := link.waiting.size(); got != one {
		t.Errorf("%d bytes wait, and one request has %d", got, one)
	}
}

// startInLine starts a store whose turns are all taken, and a gateway whose link holds request 1 for it.
func (c *cluster) startInLine() (store, gateway *endpoint, held *link) {
	store = c.start("a-store-1")
	turns := store.guestLimiter.turns
	for range cap(turns) {
		turns <- struct{}{}
	}
	gateway = c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{ID: 1})
	return store, gateway, &gateway.peers.Load().byID[store.addr.Node].links[msg.LaneMain]
}
