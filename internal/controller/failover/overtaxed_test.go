package failover_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// hosts gives a cluster's stores machines that can fill. A store sheds while its cells need more than its machine gives.
type hosts struct {
	*script
	// whole is the CPU time that a machine has in a second, and share has the part of that which some stores get.
	whole time.Duration
	share map[string]float64
	// quota says that the rest is idle. Otherwise other tenants take it, and the machine looks busy.
	quota bool
}

// newHosts returns a cluster under load, whose machines are busy by a share.
func newHosts(t *testing.T, shape string, busy float64) *hosts {
	h := &hosts{script: &script{t: t}, share: map[string]float64{}}
	h.lines("new "+shape, "watch", "rate 300", "run 6s")
	h.whole = time.Duration(float64(h.named("b1").load.CPU) / busy)
	return h
}

// outcome is what happened in some seconds.
type outcome struct {
	// shedding counts the seconds in which some store shed.
	shedding int
	moves    map[meta.Cause]int
}

func (h *hosts) pass(seconds int) outcome {
	o := outcome{moves: map[meta.Cause]int{}}
	for range seconds {
		sheds := false
		for _, s := range h.stores {
			need := float64(s.load.CPU) / float64(h.whole)
			full := need / cmp.Or(h.share[s.Name], 1)
			s.busyPercent = uint32(100 * min(full, 1))
			if h.quota {
				s.busyPercent = uint32(100 * min(need, 1))
			}
			s.load.Work, s.load.Wait, s.load.Shedding = uint64(1e5*need/max(full, 1)), usualLoad.Wait, full > 1
			if s.load.Shedding {
				s.load.Wait, sheds = 150*time.Millisecond, true
			}
			s.load.LogWait = s.load.Wait
		}
		if sheds {
			o.shedding++
		}
		h.run(time.Second)
		for _, e := range h.state.Events(h.shown) {
			if h.shown = e.Seq; e.State == cell.Isolated {
				o.moves[e.Cause]++
			}
		}
	}
	h.t.Logf("%+v", o)
	return o
}

func TestCrowdedHostsMakeRoomBeforeASiteIsLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, "stores=5", 0.4)
	h.share["a1"], h.share["e4"] = 0.43, 0.43
	before := h.pass(15)
	h.lines("cut b")
	during := h.pass(18)
	h.lines("heal")
	if after := h.pass(35); before.shedding+during.shedding+after.shedding > 0 {
		t.Errorf("stores shed beside others that had room: before the loss %+v, in it %+v, after it %+v", before, during, after)
	}
	if got := h.lines("run 1s"); !strings.Contains(got, "256 settled") {
		t.Errorf("failback has not ended:\n%s", got)
	}
}

func TestAStoreThatFallsBehindWhileASiteIsLostHandsCellsOver(t *testing.T) {
	long.Test(t)
	for _, shape := range []string{"stores=1", "stores=3", "stores=3 sites=abc"} {
		for _, quota := range []bool{false, true} {
			t.Run(fmt.Sprint(shape, " quota=", quota), func(t *testing.T) {
				t.Parallel()
				h := newHosts(t, shape, 0.35)
				h.lines("cut b", "run 3s")
				h.quota, h.share["a1"] = quota, 0.8*float64(h.named("a1").load.CPU)/float64(h.whole)
				copies := h.copies
				if o := h.pass(20); o.shedding > 8 || len(o.moves) != 1 || o.moves[meta.CauseUneven] == 0 || h.copies > copies {
					t.Errorf("%+v, and %d cells were copied", o, h.copies-copies)
				}
				h.lines("heal")
				h.pass(50)
				for _, r := range h.state.Records() {
					if h.state.Displaced(r.Cell) {
						t.Errorf("cell %d has not failed back", r.Cell)
					}
				}
			})
		}
	}
}

// Under a quota, a store that has been relieved looks as good as any.
func TestAStoreThatHasHandedCellsOverDoesNotKeepTakingThemBack(t *testing.T) {
	long.Test(t)
	for _, quota := range []bool{false, true} {
		t.Run(fmt.Sprint("quota=", quota), func(t *testing.T) {
			t.Parallel()
			h := newHosts(t, "stores=1", 0.4)
			h.quota, h.share["a1"] = quota, 0.26
			h.pass(60)
			if o := h.pass(600); o.shedding > 15 || o.moves[meta.CauseUneven] > 60 {
				t.Errorf("in ten minutes: %+v", o)
			}
			clear(h.share)
			h.pass(480)
			if a, b := h.named("a1").load.CPU, h.named("b1").load.CPU; a < b*2/3 {
				t.Errorf("on a mended machine it does %v of work, and another %v", a, b)
			}
		})
	}
}

func TestNothingIsHandedOverUnlessItWouldHelp(t *testing.T) {
	long.Test(t)
	const behind = " wait=300ms logwait=300ms shedding"
	for name, lines := range map[string][]string{
		"every store sheds":       {"load a2 b1 b2 c1 c2 d1 d2 e1 e2 shedding", "load a1" + behind},
		"half fall behind":        {"load a1 b2 c1 d2 e1" + behind},
		"every machine is full":   {"machine 75 a2 b1 b2 c1 c2 d1 d2 e1 e2", "machine 100 a1", "load a1" + behind},
		"others are near as busy": {"machine 65 a2 b1 b2 c1 c2 d1 d2 e1 e2", "machine 85 a1"},
		"a hot cell":              {"rate 50000 0", "machine 100 a1", "load a1 work=3000" + behind},
		"a slow standby":          {"load a1 wait=300ms shedding"},
		"no load":                 {"rate 1", "machine 100 a1"},
		"an operator's drain":     {"ask drain store=c2", "load a1" + behind},
		"an operator's stop":      {"ask stop", "load a1" + behind},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHosts(t, "stores=2", 1)
			if got := s.lines(append(lines, "run 8s")...); strings.Contains(got, "uneven") || strings.Contains(got, "store_slow") {
				t.Error(got)
			}
		})
	}
}

func TestFailbackWaitsForAnOvertaxedStore(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s", "cut a b", "machine 90 a1", "run 6s", "heal")
	homes := func() (n int) {
		for _, r := range s.state.Records() {
			if s.name(r.Home.Store) == "a1" {
				n++
			}
		}
		return n
	}
	had := s.pairsOf(s.named("a1")) + homes()
	if got := s.lines("run 20s"); s.pairsOf(s.named("a1"))+homes() > had {
		t.Errorf("it was given more:\n%s", got)
	}
	if got := s.lines("machine 30 a1", "run 20s"); !strings.Contains(got, "256 settled") {
		t.Errorf("once it had room:\n%s", got)
	}
}

// Of three sites, a survivor gains half as many homes again.
func TestAnOvertaxedStoreAlsoHandsOverWhatALostSiteLeftIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, "stores=3 sites=abc", 0.3)
	h.lines("cut b", "run 3s")
	h.share["a1"] = 0.5 * float64(h.named("a1").load.CPU) / float64(h.whole)
	if o := h.pass(30); o.shedding > 15 || len(o.moves) != 1 {
		t.Errorf("%+v", o)
	}
	if o := h.pass(25); o.shedding > 0 || len(o.moves) > 0 {
		t.Errorf("it has not come to rest: %+v", o)
	}
}

func TestAStoreThatSuddenlyFallsBehindIsRelievedWithinThreeSeconds(t *testing.T) {
	long.Test(t)
	h := newHosts(t, "stores=5", 0.4)
	h.share["a1"] = 0.3
	if o := h.pass(12); o.shedding > 3 {
		t.Errorf("it shed for %d s, beside stores that had room", o.shedding)
	}
}

// The median machine says nothing of the room that a store's own partners have.
func TestAStoreThatFallsBehindIsRelievedThoughMostMachinesAreBusy(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, "stores=5", 0.4)
	partners := map[cell.NodeID]bool{}
	for _, r := range h.state.Records() {
		if r.Names(h.named("a1").ID) {
			partners[r.Home.Store], partners[r.Standby.Store], partners[r.Spare] = true, true, true
		}
	}
	for _, s := range h.stores {
		if !partners[s.ID] {
			h.share[s.Name] = float64(s.load.CPU) / float64(h.whole) / 0.75
		}
	}
	h.share["a1"] = 0.3
	if o := h.pass(30); o.shedding > 3 {
		t.Errorf("it shed for %d s, though its %d partners had room", o.shedding, len(partners)-1)
	}
}

// Load is measured by the answers given. A store that could give few, in the last window that was
// measured, must not pass for one with little to do. Moves and copies can put off the next for minutes.
func TestAStoreIsRelievedThoughItsCellsWereMeasuredAsQuiet(t *testing.T) {
	long.Test(t)
	for name, share := range map[string]float64{"shedding": 0.3, "full": 0.45} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHosts(t, "stores=5", 0.4)
			victim, rates := h.named("a4"), h.rates
			homes := func() (n int) {
				for _, r := range h.state.Records() {
					if r.Home.Store == victim.ID {
						n++
					}
				}
				return n
			}
			for _, r := range h.state.Records() {
				if r.HasStore(victim.ID) {
					h.rates[r.Cell] /= 10
				}
			}
			h.lines("machine 75 a4", "run 20s") // It is too busy to be given more.
			h.rates, h.share["a4"] = rates, share
			had, copies := homes(), h.copies
			if o := h.pass(10); o.shedding > 3 || homes() > had*3/4 || h.copies > copies {
				t.Errorf("it shed for %d s, and is home to %d cells of %d; %d were copied", o.shedding, homes(), had, h.copies-copies)
			}
		})
	}
}

// Stores that have restarted under load take minutes to load the accounts of the cells that they follow.
func TestReliefDoesNotWaitForAccountsToBeLoaded(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, "stores=5", 0.4)
	for _, s := range h.stores {
		s.cold = true
	}
	h.share["a1"] = 0.3
	if o := h.pass(12); o.shedding > 3 {
		t.Errorf("it shed for %d s, beside stores that had room", o.shedding)
	}
}
