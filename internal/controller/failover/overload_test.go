package failover_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// lines runs some commands, and returns what they print.
func (s *script) lines(lines ...string) string {
	s.out.Reset()
	for _, line := range lines {
		s.do(strings.Fields(line))
	}
	return s.out.String()
}

// afterLoad returns what happens in 10 s once a1's machine is full, and the others are busy by a percentage.
func afterLoad(t *testing.T, busy, load string) string {
	run := (&script{t: t}).lines
	run("new stores=2", "watch", "machine "+busy+" a1 a2 b1 b2 c1 c2 d1 d2 e1 e2", "run 6s")
	return run("machine 100 a1", "load a1 "+load, "run 10s")
}

// On a small machine, packets take the core before the store does. A host that is full of requests
// then shows little CPU time in its store, as one does whose processor has been taken away.
func TestAHostThatFillsWithRequestsKeepsItsCells(t *testing.T) {
	if got := afterLoad(t, "90", "late=600ms work=700 cpu=60ms shedding"); strings.Contains(got, "isolated") {
		t.Errorf("overload alone moved cells:\n%s", got)
	}
}

// Each does under half of what the other machines could.
func TestAStarvedHostLosesItsCellsHoweverBusyTheRestAre(t *testing.T) {
	long.Test(t)
	for busy, work := range map[string]string{"20": "1800", "60": "700", "90": "500", "100": "400"} {
		if got := afterLoad(t, busy, "late=600ms cpu=60ms shedding work="+work); !strings.Contains(got, "isolated (store_slow)") {
			t.Errorf("with the rest %s%% busy, a store that did %s kept its cells:\n%s", busy, work, got)
		}
	}
}

// It is sent as many entries as ever and takes them late, so its work says nothing of what it could do.
func TestAStarvedStoreThatIsHomeToNothingLeavesItsPairs(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s")
	for _, r := range s.state.Records() {
		if s.name(r.Home.Store) == "a1" {
			s.lines(fmt.Sprintf("ask move cell=%d home=%s standby=a1", r.Cell, s.name(r.Standby.Store)))
		}
	}
	s.lines("machine 95 a1 b1 c1 d1 e1", "run 15s")
	if got := s.lines("load a1 late=600ms work=600 cpu=40ms", "lag 600ms a1", "run 30s"); !strings.Contains(got, "isolated (store_slow)") {
		t.Errorf("its cells' writes go on waiting for it:\n%s", got)
	}
}

// A full machine's syncs and workers can wait for seconds, as when every copy is flushed at once.
func TestAFullStoreThatLagsIsNotFailedOverToOthersAsFull(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		own, cpu, others, stall string
		leaves                  bool
	}{
		{"90", "4s", "88", "5s", false},
		{"90", "4s", "88", "9s", true},
		{"90", "4s", "40", "3s", true},
		{"60", "4s", "88", "3s", true},
		{"90", "200ms", "88", "3s", true},
	} {
		s := &script{t: t}
		s.lines("new stores=1", "watch", "machine "+c.others+" b1 c1 d1 e1", "machine "+c.own+" a1", "load a1 cpu="+c.cpu, "run 3s")
		got := s.lines("stall a1", "run "+c.stall, "unstall a1", "run 2s")
		if strings.Contains(got, "store_stalled") != c.leaves {
			t.Errorf("%+v:\n%s", c, got)
		}
	}
}
