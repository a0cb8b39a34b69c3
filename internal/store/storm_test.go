package store

import (
	"testing"
	"time"
)

// stormModel has impatient callers, a wide-area round trip away.
func stormModel(gateways int) *model {
	m := newModel(gateways)
	m.timeout, m.roundTrip = 250*time.Millisecond, 60*time.Millisecond
	return m
}

func expectBusy(t *testing.T, m *model, when string, useful, of time.Duration, least float64) {
	t.Helper()
	share := float64(useful) / float64(of)
	if t.Logf("%d gateways, %s: %.0f%% of the time went on answers", len(m.gateways), when, 100*share); share < least {
		t.Errorf("that is under %.0f%%", 100*least)
	}
}

// The pace must find the capacity at once, though the store has never been full,
// and a fifth of the gateways that it has lately heard from are gone.
func TestStormAtACutLosesLittleCapacity(t *testing.T) {
	for _, gateways := range []int{5, 200} {
		m := stormModel(gateways)
		m.run(5*time.Second, 0.64, 0)
		m.cutOff = gateways / 5
		// Reopening the cells is work too.
		m.slowdown = 2
		m.run(500*time.Millisecond, 4, 0)
		m.slowdown = 1
		// This storm starts at full strength, so refusing what came before the first
		// pace was heard takes much of a second.
		t.Logf("%d gateways, first second: %v went on answers", gateways, m.run(time.Second, 4, 0).useful)
		for _, when := range []string{"next second", "third second"} {
			expectBusy(t, m, when, m.run(time.Second, 4, 0).useful, time.Second, 0.9)
		}
	}
}

// Collecting garbage or flushing to disk slows a small store now and then. The
// pace must not remember that for longer than it lasts.
func TestSlowSpellsAreSoonForgotten(t *testing.T) {
	for _, gateways := range []int{5, 200} {
		m := stormModel(gateways)
		m.run(3*time.Second, 4, 0)
		var useful time.Duration
		for range 10 {
			m.slowdown = 3
			useful += m.run(400*time.Millisecond, 4, 0).useful
			m.slowdown = 1
			useful += m.run(2600*time.Millisecond, 4, 0).useful
		}
		expectBusy(t, m, "slow for 0.4 s in every 3", useful, 30*time.Second, 0.85)
	}
}

// A gateway hears of a new pace only in a reply, so a long gap would shut it out
// for that long, however soon the store recovered.
func TestNoPaceShutsAGatewayOut(t *testing.T) {
	for gateways, most := range map[int]time.Duration{5: 250 * time.Millisecond, 2000: maxGap} {
		m := newModel(gateways)
		m.run(time.Second, 0.8, 0)
		m.slowdown, m.unseen = 100, 300*time.Millisecond
		if got := m.run(time.Minute, 0.8, 0.8).longestGap; got == 0 || got > most {
			t.Errorf("%d gateways were given gaps of up to %v, want some of up to %v", gateways, got, most)
		}
	}
}

// This host passes 500 requests a second, and the store behind it never has a queue.
func TestQueueInTheHostIsShed(t *testing.T) {
	const hostCapacity = 500
	for _, gateways := range []int{5, 2000} {
		for _, overload := range []float64{1.15, 2} {
			m := newModel(gateways)
			m.packetCost = time.Second / hostCapacity
			load := float64(hostCapacity) / capacity
			m.run(10*time.Second, 0.8*load, 0)
			onset := m.run(20*time.Second, overload*load, 0)
			got := m.run(60*time.Second, overload*load, 0)
			share := float64(got.served) / (60 * hostCapacity)
			t.Logf("%d gateways at %v times: queue up to %v at first and then %v, %.0f%% served", gateways, overload, onset.longestDelay, got.longestDelay, 100*share)
			// Each of 2,000 gateways hears from this store only every few seconds.
			most, least := 500*time.Millisecond, 0.9
			if gateways == 2000 && overload == 2 {
				most, least = 2*time.Second, 0.8
			}
			if got.longestDelay > most || share < least {
				t.Errorf("want a queue of up to %v, and %.0f%% served", most, 100*least)
			}
		}
	}
}

func TestBurstOfRefusalsIsNotCapacity(t *testing.T) {
	const senders = 2000
	var v valve
	for range 10 {
		v.steer(tally{arrived: 400, taken: 2000, refused: 1990, late: 1990, queued: 500}, 0, 0, senders)
	}
	if allowed := senders * shedInterval.Seconds() / v.gap().Seconds(); allowed > 2*fewRequests {
		t.Errorf("a store that served 10 in an interval lets %.0f come", allowed)
	}
}
