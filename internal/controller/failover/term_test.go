package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// leaveA1 injects a fault, holds an election each second which the leaders win
// by turns, and returns how long it takes until cell 0 is served without a1.
func leaveA1(t *testing.T, fault string, leaders ...cell.Site) time.Duration {
	s := &script{t: t, cluster: newCluster(t, 1)}
	s.run(3 * time.Second)
	for line := range strings.Lines(fault) {
		s.do(strings.Fields(line))
	}
	began, a1 := s.now, s.named("a1").ID
	for i := 0; s.now-began < 40*time.Second; i++ {
		if r := s.state.Record(0); r.State.Active() && r.Home.Store != a1 && r.Standby.Store != a1 {
			break
		}
		if leaders != nil {
			s.elect(leaders[i%len(leaders)])
		}
		s.run(time.Second)
	}
	return s.now - began
}

func TestElectionsDoNotStartTheSlowVerdictsAfresh(t *testing.T) {
	long.Test(t)
	for name, fault := range map[string]string{
		"late path":           "lag 6s a1",
		"full and late":       "load a1 work=5000\nlag 6s a1",
		"plan with no answer": "deafen c1\nkill a1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			calm, looping := leaveA1(t, fault), leaveA1(t, fault, 2)
			t.Logf("%v with no elections, %v with them", calm, looping)
			if looping > calm+time.Second || looping > 30*time.Second {
				t.Errorf("the failover took %v, against %v with no elections", looping, calm)
			}
		})
	}
}

func TestLeadersThatTakeTurnsDelayNoVerdict(t *testing.T) {
	const fault = "lag 6s a1"
	if calm, looping := leaveA1(t, fault), leaveA1(t, fault, 2, 3); looping > calm+time.Second {
		t.Errorf("the failover took %v, against %v with no elections", looping, calm)
	}
}

func TestFourLeadersByTurnsDelayNoneOfTheSlowVerdicts(t *testing.T) {
	long.Test(t)
	for name, fault := range map[string]string{
		"full and late":        "load a1 work=5000\nlag 6s a1",
		"plan with no answer":  "deafen c1\nkill a1",
		"plans with no answer": "deafen c1 d1\nkill a1",
		"silent standbys":      "part a1 b1\npart a1 c1\npart a1 d1\npart a1 e1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			calm, looping := leaveA1(t, fault), leaveA1(t, fault, 1, 2, 3, 4)
			t.Logf("%v with no elections, %v with them", calm, looping)
			if looping > calm+time.Second || looping > 30*time.Second {
				t.Errorf("the failover took %v, against %v with no elections", looping, calm)
			}
		})
	}
}

// The member at d has long heard nothing of a1, whose beats are relayed to it only once it leads.
func TestANewLeaderBlamesNoStoreForBeatsThatItMissedAsAFollower(t *testing.T) {
	long.Test(t)
	s := &script{t: t, cluster: newCluster(t, 1)}
	s.run(3 * time.Second)
	s.unheard[3] = s.named("a1").ID
	s.run(20 * time.Second)
	before := s.state.LastEvent()
	s.elect(3)
	s.run(10 * time.Second)
	if n := s.state.LastEvent() - before; n > 0 {
		t.Errorf("the new leader has made %d moves", n)
	}
}
