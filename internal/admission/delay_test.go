package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// fullSize is one store of a full-size cluster, with all that sends to it.
var fullSize = shape{name: "full size", stores: 5, gateways: 35, hosts: 35, capacity: 11000, full: storeHost, oneStore: true}

func (m *model) throttleAll() {
	for _, s := range m.stores {
		m.throttle(s.node)
	}
	for _, n := range m.uplinks {
		if n.round != nil {
			m.throttle(n)
		}
	}
}

func TestThrottledHostsServeAllThatTheyCan(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.run(2*second, 0.4, 0)
		m.throttleAll()
		got := m.run(12*second, 0.4, 0)
		if expectNoFailure(t, "84% busy", got); got.p99() > second {
			t.Error("and p99 is over a second")
		}
	}, fullSize)
}

func TestThrottledHostsShareAFullStore(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.throttleAll()
		m.run(2*second, 0.4, 0)
		m.run(3*second, 1.5, 0)
		h := m.stores[0].host
		before := h.stopped
		got := m.run(6*second, 1.5, 0)
		whole := got
		// What a host can serve in a few seconds varies by a third with how long it happens to be stopped.
		got.share *= h.forRequests / (1 - h.fixed - (h.stopped-before).Seconds()/6)
		if expectShare(t, "for the time that it ran", got, 0.9); got.worstSite < 0.7 || got.longestQueue > 500*ms {
			t.Errorf("a site had too little, or the queue was long: %v", got.longestQueue)
		}
		// Over a longer time the stops even out.
		whole.share = (whole.share + 2*m.run(12*second, 1.5, 0).share) / 3
		expectShare(t, "overloaded", whole, 0.9)
	}, fullSize)
}

// A failover releases a burst of writes at a store that was nearly idle.
func TestDelayAtLowTrafficHoldsNoBurstBack(t *testing.T) {
	for _, lag := range []time.Duration{30 * ms, 150 * ms} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				m.run(2*second, 0.005, 0)
				m.stores[0].lag = lag
				m.run(second, 0.005, 0)
				m.stores[0].lag = 0
				m.run(20*ms, 0.5, 0)
				got := m.run(4*second, 1e-9, 0)
				if t.Logf("p99 %v", got.p99()); got.p99() > lag+220*ms {
					t.Error("that is over 220 ms beyond the delay, where the longest write takes 180")
				}
			}, routed, direct, wide)
		})
	}
}

func TestSilentStoreIsNotCalledOverloaded(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = time.Hour
		for timeout := 600 * ms; timeout < 3*second; timeout += 10 * ms {
			for range 4 {
				g := m.gateways[0]
				g.core.(*route.Dispatcher).Submit(m.now, route.Request{Timeout: timeout}, expectUnavailable{t})
				m.arm(g)
			}
		}
		m.run(4*second, 1e-9, 0)
	}, direct, routed)
}

type expectUnavailable struct{ t *testing.T }

func (expectUnavailable) Gone() bool { return false }

func (e expectUnavailable) Answer(a route.Answer) {
	if a.Outcome != route.Unavailable {
		e.t.Fatalf("the outcome is %v", a.Outcome)
	}
}
