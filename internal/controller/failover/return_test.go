package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// pairsOf counts those that a store is in.
func (c *cluster) pairsOf(s *puppet) (n int) {
	for _, r := range c.state.Records() {
		if r.Home.Store == s.ID || r.Standby.Store == s.ID {
			n++
		}
	}
	return n
}

// afterCut returns a cluster in which a1 has lost its cells, and has just been heard again.
func afterCut(t *testing.T) (*script, *puppet) {
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s", "cut a", "run 2s", "heal")
	return s, s.named("a1")
}

func TestRestoringASiteHurriesItsFailback(t *testing.T) {
	const within = 18 * time.Second // 103 cells take 26 s at a failback's pace, and 11 at an operator's.
	for _, asked := range []bool{false, true} {
		s, a1 := afterCut(t)
		s.run(time.Second)
		if asked {
			if err := s.try(failover.Request{Op: failover.OpRestore, Site: s.topology.SiteName(a1.Site)}); err != nil {
				t.Fatal(err)
			}
		}
		s.run(within)
		if back := s.pairsOf(a1); (back == 103) != asked {
			t.Errorf("asked: %v; %d cells are back after %v", asked, back, within)
		}
	}
}

func TestAStoresOwnQueueIsNotTakenForALateLink(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch", "machine 60 a1 b1 c1 d1 e1", "run 3s")
	if got := s.lines("load a1 wait=900ms logwait=900ms shedding", "lag 4s a1", "run 30s"); strings.Contains(got, "isolated") {
		t.Errorf("overload alone moved cells:\n%s", got)
	}
}

func TestALateLinkIsFoundBehindAQueue(t *testing.T) {
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s")
	if got := s.lines("load a1 wait=600ms logwait=100ms shedding", "lag 1200ms a1", "run 5500ms"); !strings.Contains(got, "103 isolated (link_cut)") {
		t.Errorf("its cells stayed:\n%s", got)
	}
}

func TestACutIsFoundAsSoonBetweenOverloadedStores(t *testing.T) {
	var outcomes []string
	for _, load := range []string{"", "wait=2s logwait=2s shedding"} {
		s := &script{t: t}
		s.lines("new stores=1", "watch 0", "run 2s", "load a1 b1 "+load, "run 500ms")
		first, _, _ := strings.Cut(s.lines("cut a b", "run 1s"), "\n")
		outcomes = append(outcomes, first)
	}
	if outcomes[0] != outcomes[1] || !strings.Contains(outcomes[0], "link_cut") {
		t.Errorf("in calm and in overload:\n%s", strings.Join(outcomes, "\n"))
	}
}

// unready has the ways in which a store may be sound, and yet not ready for more work.
var unready = map[string]func(*puppet){
	"cold":        func(a *puppet) { a.cold = true },
	"catching up": func(a *puppet) { a.trails = 10 * time.Second },
	"shedding":    func(a *puppet) { a.load.Shedding = true },
	"long waits":  func(a *puppet) { a.load.LogWait = 60 * time.Millisecond },
	"strained":    func(a *puppet) { a.load.Wait = 300 * time.Millisecond },
	"full cores":  func(a *puppet) { a.load.CPU = 7 * time.Second },
}

func TestFailbackCreepsOnToAStoreThatIsNeverReady(t *testing.T) {
	long.Test(t)
	for name, spoil := range unready {
		s, a := afterCut(t)
		spoil(a)
		s.run(40 * time.Second)
		first := s.pairsOf(a)
		if s.run(35 * time.Second); first != 1 || s.pairsOf(a) < 2 {
			t.Errorf("%s: it was in %d pairs after 40 s, and %d after 75 s", name, first, s.pairsOf(a))
		}
	}
}

func TestADrainGoesOnWhileEveryCopyIsCold(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch")
	for _, store := range s.stores {
		store.cold = true
	}
	s.lines("run 3s")
	had := s.pairsOf(s.named("a1"))
	if got := s.lines("ask drain store=a1", "run 70s"); !strings.Contains(got, "moves: 2 isolated (operator)") || s.pairsOf(s.named("a1")) >= had {
		t.Errorf("it is in %d pairs of %d:\n%s", s.pairsOf(s.named("a1")), had, got)
	}
}

func TestFailbackWaitsForAStoreThatIsNotReady(t *testing.T) {
	long.Test(t)
	for name, spoil := range unready {
		s, a := afterCut(t)
		spoil(a)
		if s.run(10 * time.Second); s.pairsOf(a) > 0 {
			t.Errorf("%s: it was put in %d pairs", name, s.pairsOf(a))
		}
		a.cold, a.trails, a.load = false, 0, usualLoad
		if s.run(6 * time.Second); s.pairsOf(a) < 8 {
			t.Errorf("%s: once ready, it was put in only %d pairs", name, s.pairsOf(a))
		}
	}
}

func TestFailbackBacksOffWhileEachMoveGetsRequestsRefused(t *testing.T) {
	long.Test(t)
	s, a := afterCut(t)
	var had, bouts int
	var shedUntil time.Duration
	for end := s.now + 40*time.Second; s.now < end; s.run(tick) {
		if has := s.pairsOf(a); has > had && !a.load.Shedding {
			shedUntil = s.now + 400*time.Millisecond
			bouts++
		}
		had, a.load.Shedding = s.pairsOf(a), s.now < shedUntil
	}
	if bouts == 0 || bouts > 5 {
		t.Errorf("callers were refused %d times in 40 s", bouts)
	}
	a.load.Shedding = false
	if got := s.lines("run 60s"); !strings.Contains(got, "256 settled") {
		t.Errorf("failback did not resume:\n%s", got)
	}
}

func TestNothingMovesForBalanceInAStormOrWhileASiteIsLost(t *testing.T) {
	long.Test(t)
	for _, unrest := range [][2]string{{"load c1 d1 shedding", "load c1 d1"}, {"cut e", "heal"}} {
		s := &script{t: t}
		s.lines("new stores=1", "watch", "rate 100", "speed 0.5 b1")
		for !strings.Contains(s.lines("run 100ms"), "uneven") {
			if s.now > 2*time.Minute {
				t.Fatal("the slow store is not relieved")
			}
		}
		s.lines(unrest[0], "run 500ms")
		if got := s.lines("run 45s"); strings.Contains(got, "uneven") {
			t.Errorf("after %q:\n%s", unrest[0], got)
		}
		if got := s.lines(unrest[1], "run 75s"); !strings.Contains(got, "uneven") {
			t.Errorf("balance did not resume after %q:\n%s", unrest[1], got)
		}
	}
}

func TestACellWhoseStandbyFillsForLongGetsASpareToSucceedIt(t *testing.T) {
	long.Test(t)
	for _, standbyIsLost := range []bool{true, false} {
		s := &script{t: t}
		s.lines("new stores=1", "watch", "run 3s")
		for _, store := range s.stores {
			store.starved, store.crawls = true, true
		}
		s.lines("kill a1 c1", "run 75s")
		was := s.state.Record(0)
		if was.State != cell.Open || s.store(was.Spare).down {
			t.Fatalf("it has no spare that is up: %+v", was)
		}
		want := was.Spare
		if standbyIsLost {
			s.lines("kill "+s.name(was.Standby.Store), "run 2s")
		} else {
			s.lines("start c1", "run 40s")
			want = s.named("c1").ID // Its whole copy ends the wait.
		}
		if r := s.state.Record(0); r.Standby.Store != want && r.Home.Store != want || r.State == cell.Open && r.Base != was.Base {
			t.Errorf("%s is not in the pair, or the base has moved: %+v", s.name(want), r)
		}
	}
}

// A cell needs three sites, and none is put on a site by choice until that has stayed up for 192 s.
func TestADrainWaitsForSitesThatHaveFlappedOnlyIfItNeedsThem(t *testing.T) {
	long.Test(t)
	for flapped, within := range map[string]time.Duration{"b": time.Minute, "bde": 260 * time.Second} {
		t.Run(flapped, func(t *testing.T) {
			t.Parallel()
			s := &script{t: t}
			s.lines("new stores=1", "watch", "run 3s")
			for _, site := range flapped {
				s.lines("flap " + string(site) + " 8")
			}
			got := s.lines("ask drain store=a1", "run "+within.String())
			for _, r := range s.state.Records() {
				if r.Names(s.named("a1").ID) {
					t.Fatalf("cell %d has not left:\n%s", r.Cell, got)
				}
			}
		})
	}
}
