package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// warm runs the group under load until it is steady, and returns its leader.
func (g *group) warm() *member {
	g.load(100 * ms)
	g.mustProgress(everyone...)
	g.run(2*time.Second + g.upTo(100*ms))
	return g.leader()
}

// loseLeader cuts the leader off, and returns the simulated time until an entry
// that its successor proposed on winning is applied. If verdict is not zero, the
// others are told of the loss after about that long.
func (g *group) loseLeader(verdict time.Duration) time.Duration {
	old := g.warm()
	start, term := g.now, old.node.Status().Term
	g.join(except(old.id)...)
	for _, id := range except(old.id) {
		if m := g.members[id]; verdict != 0 {
			g.after(verdict+g.upTo(10*ms), func() { m.node.Suspect(g.now, old.id); m.flush() })
		}
	}
	proposed, applied := false, len(g.history)
	g.onWin = func(m *member) {
		if !proposed {
			proposed, applied = true, m.applied
			m.node.Propose(make([]byte, 8))
		}
	}
	if !g.until(10*time.Second, func() bool { return g.committed.term > term && slices.Contains(g.history[applied:], 0) }) {
		g.t.Fatal("no successor committed its first proposal")
	}
	return g.now - start
}

func TestSuccessorCommitsInTwoRoundTrips(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, g *group) {
		// Without any one site the nearest quorum is at most 60 ms away. Half a
		// round trip brings the orphans' status messages, one the votes and one the acks.
		const verdict, limit = 150 * ms, 150*ms + 10*ms + 60*ms*5/2 + 15*ms
		if took := g.loseLeader(verdict); took > limit {
			t.Errorf("took %v of simulated time, want at most %v", took, limit)
		}
	})
}

func TestFalseAlarmsDeposeNobody(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, g *group) {
		leader := g.warm()
		terms := len(g.leaders)
		for _, id := range except(leader.id)[g.rand.IntN(3):][:2] {
			g.every(30*ms, func() { g.members[id].node.Suspect(g.now, leader.id) })
		}
		g.run(5 * time.Second)
		if g.mustProgress(everyone...); len(g.leaders) != terms {
			t.Errorf("leaders by term: %v", g.leaders)
		}
	})
}

func TestACutLinkKeepsTheLeader(t *testing.T) {
	long.Test(t)
	for _, from := range everyone {
		for _, to := range except(from) {
			g := newGroup(t, uint64(from*10+to))
			leader := g.warm()
			terms := len(g.leaders)
			g.cut[from][to] = true
			g.run(2 * time.Second)
			g.cut[to][from] = true
			g.run(2 * time.Second)
			g.join(everyone...)
			if g.mustProgress(everyone...); len(g.leaders) != terms || g.leader() != leader {
				t.Errorf("cut from %d to %d: leaders by term: %v", from, to, g.leaders)
			}
		}
	}
}

func TestDeafLeaderMakesWay(t *testing.T) {
	eachSeed(t, 4, func(_ *testing.T, g *group) {
		leader := g.warm()
		for _, id := range everyone {
			g.cut[id][leader.id] = true
		}
		g.run(time.Second)
		if leader.leads() || g.leader() == nil {
			g.t.Error("a leader that hears nobody was not replaced within a second")
		}
		g.mustProgress(except(leader.id)...)
	})
}

func TestLossAndDelayDeposeNobody(t *testing.T) {
	long.Test(t)
	g := newGroup(t, 1)
	g.scale, g.jitter, g.loss = 2, 20*ms, 0.02
	g.warm()
	terms := len(g.leaders)
	if g.run(time.Minute); len(g.leaders) != terms {
		t.Errorf("leaders by term: %v", g.leaders)
	}
}

type brokenDisk struct{ Disk }

var errBroken = errors.New("broken")

func (brokenDisk) Append([]byte) error { return errBroken }

func TestAFailedSyncIsFinal(t *testing.T) {
	g := newGroup(t, 1)
	leader := g.warm()
	n := leader.node
	n.log.disk = brokenDisk{&leader.disk}
	n.Propose(make([]byte, 8))
	first := n.Flush(g.now)
	n.log.disk = &leader.disk
	if again := n.Flush(g.now); !errors.Is(first, errBroken) || !errors.Is(again, errBroken) {
		t.Errorf("Flush gave %v, and then %v", first, again)
	}
}

// BenchmarkSuccession reports simulated time, with 1% loss and 20 ms of jitter.
func BenchmarkSuccession(b *testing.B) {
	for _, scale := range []time.Duration{1, 2} {
		for _, verdict := range []time.Duration{0, 150 * ms} {
			b.Run(fmt.Sprintf("scale=%d/verdict=%v", scale, verdict), func(b *testing.B) {
				var took []time.Duration
				for b.Loop() {
					g := newGroup(b, uint64(len(took)))
					g.scale, g.jitter, g.loss = scale, 20*ms, 0.01
					took = append(took, g.loseLeader(verdict))
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[len(took)/2]/ms), "p50-ms")
				b.ReportMetric(float64(took[len(took)*99/100]/ms), "p99-ms")
			})
		}
	}
}

// With c away and b heard only by a, both a and d take themselves for the heir, and
// each gets one other vote if they stand together.
func TestTwoHeirsDoNotSplitTheVoteForEver(t *testing.T) {
	eachSeed(t, 16, func(_ *testing.T, g *group) {
		g.jitter = 0
		g.warm()
		g.join()
		g.run(time.Second)
		g.join(a, d, e)
		g.cut[a][b], g.cut[b][a] = false, false
		for _, m := range g.members[1:] {
			m.node.watch.standAfter = g.now + time.Second
		}
		g.mustProgress(a, d, e)
	})
}

// Status messages that stand in for pre-votes may be stale or wrong. They must start a ballot at most.
func TestOrphansStatusesElectNobody(t *testing.T) {
	g := newGroup(t, 1)
	old := g.warm()
	behind := g.members[except(old.id)[0]]
	g.join(except(behind.id)...)
	g.run(time.Second)
	term, leaders := behind.node.Status().Term, len(g.leaders)
	claim := behind.node.ownStatus()
	for _, id := range everyone {
		claim.trips[id] = tripStep
	}
	claim.unfit = true // So the member that is behind takes itself for the heir.
	for range 20 {
		for _, id := range except(behind.id) {
			behind.tell(id, claim)
		}
		g.run(10 * ms)
	}
	if behind.node.Status().Term == term {
		t.Fatal("the status messages started no ballot: the test shows nothing")
	}
	if len(g.leaders) != leaders {
		t.Fatal("a member has led with no vote but its own")
	}
	g.join(everyone...)
	g.mustProgress(everyone...) // The group checks that each leader has all that was committed.
}
