package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/msg"
)

// A store that shares its cores waits however little it is sent.
func TestStarvedStoreGoesOnServing(t *testing.T) {
	const (
		period = 30 * time.Second
		// leastServed is four fifths of fewRequests in each interval.
		leastServed = int(period/shedInterval) * fewRequests * 4 / 5
	)
	for _, wait := range []time.Duration{2 * targetWait, 5 * targetWait, 16 * targetWait} {
		m := newModel(5)
		m.unseen = wait
		if light := m.run(period, 0.1, 0); light.failed > 0 {
			t.Errorf("with waits of %v, %d requests of a light load were refused", wait, light.failed)
		}
		m.run(period, 0.5, 0)
		if heavy := m.run(period, 0.5, 0); heavy.served < leastServed {
			t.Errorf("with waits of %v, only %d requests of a heavy load were served in %v", wait, heavy.served, period)
		}
	}
}

func TestStarvedStoreEasesItsPaceAfterABurst(t *testing.T) {
	const gateways = 5
	var v valve
	for range 50 {
		v.steer(tally{arrived: 10, taken: 10}, targetWait, 0, gateways)
	}
	v.steer(tally{arrived: 250, taken: 20, late: 20, queued: 230}, 0, 0, gateways)
	if v.gap() == 0 {
		t.Fatal("a burst that came too late set no pace")
	}
	v.steer(tally{arrived: 5, taken: 5}, targetWait, 0, gateways)
	if most := 2 * gateways * shedInterval / fewRequests; v.gap() > most {
		t.Errorf("the gap is %v, want one of up to %v", v.gap(), most)
	}
}

func TestLoneRequestIsServedWhileItsCallerWaits(t *testing.T) {
	m := newModel(5)
	m.unseen = time.Second
	m.run(time.Second, 0.05, 0)
	write := &msg.Request{Write: true, Timeout: 5 * time.Second}
	if !m.shedder.admit(write, 4*time.Second) || m.shedder.admit(write, 6*time.Second) {
		t.Error("a nearly idle store must refuse only what has outlasted its timeout")
	}
}
