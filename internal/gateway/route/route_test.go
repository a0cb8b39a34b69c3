package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestIdleGatewayIsQuiet(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(5 * time.Second)
	messages := 0
	w.sent = func(packet) { messages++ }
	const seconds = 100
	if ticks := w.wait(seconds * time.Second); ticks > 2.5*seconds || messages > 2.5*seconds {
		t.Errorf("%d ticks and %d messages in %d s, want at most 2.5 of each a second", ticks, messages, seconds)
	}
}

func TestReadinessFollowsACutThatEndsTraffic(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, DefaultLimits)
		for range 150 + seed {
			w.wait(sweepGap)
			w.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{})
		}
		for s := range ownSite {
			w.dead[storeOf(s)] = true
		}
		if w.wait(2 * time.Second); w.Ready() {
			t.Errorf("seed %d: ready 2 s after its site was cut off", seed)
		}
	}
}

func TestCutOffSiteIsNotReadyForHavingTheHomes(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	for i := range w.truth {
		w.truth[i].Home, w.truth[i].Standby = storeOf(ownSite), storeOf(0)
	}
	if w.wait(3 * time.Second); !w.Ready() {
		t.Fatal("not ready before the cut")
	}
	for s := range ownSite {
		w.dead[storeOf(s)] = true
	}
	if w.wait(2 * time.Second); w.Ready() {
		t.Error("ready 2 s after its site was cut off")
	}
}

func TestReadinessFollowsACutWhileIdle(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, DefaultLimits)
		if w.Ready() {
			t.Fatal("ready with no routes")
		}
		if w.wait(0); !w.Ready() {
			t.Fatal("not ready after the first answers")
		}
		w.wait(3*time.Second + time.Duration(seed)*sweepGap)

		w.dead[storeOf(0)], w.dead[storeOf(1)] = true, true
		for range 100 {
			if w.wait(50 * time.Millisecond); !w.Ready() {
				t.Fatalf("seed %d: not ready with three sites in reach", seed)
			}
		}
		clear(w.dead)
		w.wait(2 * time.Second)

		for s := range ownSite {
			w.dead[storeOf(s)] = true
		}
		if w.wait(2 * time.Second); w.Ready() {
			t.Fatalf("seed %d: ready 2 s after its site was cut off", seed)
		}
		clear(w.dead)
		if w.wait(time.Second); !w.Ready() {
			t.Fatalf("seed %d: not ready 1 s after the cut healed", seed)
		}
	}
}

func TestReadinessWaitsForConnectionsOnlyAfterAStartOrACut(t *testing.T) {
	w, connected := newWorld(1, DefaultLimits), false
	w.net.Connected = func(store cell.NodeID) bool { return connected || store != storeOf(0) }
	want := func(after time.Duration, ready bool, when string) {
		t.Helper()
		if w.wait(after); w.Ready() != ready {
			t.Fatalf("ready is %v %s", !ready, when)
		}
	}
	want(3*time.Second, false, "with no connection to a fifth of the homes")
	connected = true
	want(0, true, "once connected")
	connected = false
	want(3*time.Second, true, "after losing one store's connection")

	for s := range ownSite {
		w.dead[storeOf(s)] = true
	}
	w.wait(4 * time.Second)
	clear(w.dead)
	want(maxWarmUp-time.Second, false, "after a cut, and not yet connected")
	want(4*time.Second, true, "when the connection has not come in time")
}

func TestRoutesComeFromWhoeverAnswers(t *testing.T) {
	for name, deadMembers := range map[string][]cell.Site{"own member down": {ownSite}, "controller down": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, DefaultLimits)
			for _, s := range deadMembers {
				w.dead[cell.Member(s)] = true
			}
			if w.wait(firstPulse + firstPulse/8); !w.Ready() {
				t.Fatal("not ready at its second pulse")
			}
			w.truth[testCell].Epoch++
			if w.wait(2 * time.Second); w.Route(testCell) != w.truth[testCell] {
				t.Errorf("route is %+v, want %+v", w.Route(testCell), w.truth[testCell])
			}
		})
	}
}

func TestChangeIsConfirmedOnce(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	w.wait(w.pulseAt - w.now)
	var sums []uint64
	w.sent = func(p packet) {
		if m, ok := p.m.(*msg.Subscribe); ok {
			sums = append(sums, m.Sum)
		}
	}
	for id := range 3 {
		w.truth[id].Epoch++
		w.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: w.truth[id : id+1]})
	}
	w.wait(2 * sweepGap)
	if want := uint64(firstEpoch)*cell.Count + 3; len(sums) != 1 || sums[0] != want {
		t.Errorf("subscribed with sums %v, want only %d", sums, want)
	}
	w.truth[0].Epoch++
	for range 2 {
		w.Receive(w.now, msg.To(cell.Member(ownSite)), &msg.Routes{Routes: w.truth[:1]})
	}
	if len(sums) != 2 || sums[1] != sums[0]+1 || w.wait(2*sweepGap) > 0 {
		t.Errorf("subscribed with sums %v, want a push confirmed once, without a tick", sums)
	}
}

// refused submits n reads for a cell, and counts those refused as overloaded.
func (w *world) refused(id cell.ID, n int) (refused int) {
	caller := &testCaller{answer: func(a Answer) {
		if a.Outcome == Overloaded {
			refused++
		}
	}}
	for range n {
		w.Submit(w.now, Request{Cell: id, Timeout: time.Millisecond}, caller)
	}
	return refused
}

func TestLimitsRefuseAtOnce(t *testing.T) {
	w := newWorld(1, Limits{PerCell: 10, Total: 15})
	for range 2 {
		if one, other := w.refused(1, 12), w.refused(2, 12); one != 2 || other != 7 {
			t.Fatalf("refused %d and %d of 12, want 2 by the cell's limit and 7 by the total", one, other)
		}
		w.wait(time.Second)
	}
}

func BenchmarkRequest(b *testing.B) {
	w := newWorld(1, DefaultLimits)
	w.wait(time.Second)
	w.net.Send = func(msg.Addr, msg.Message) {}
	caller := &testCaller{answer: func(Answer) {}}
	reply := &msg.Reply{}
	for b.Loop() {
		w.Submit(w.now, Request{Cell: testCell, Timeout: time.Second}, caller)
		reply.ID = w.lastAttempt
		w.Receive(w.now, msg.To(storeOf(0)), reply)
	}
}
