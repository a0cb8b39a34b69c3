package consensus

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestALeaderWhoseEntriesAreLostYields(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, g *group) {
		old := g.warm()
		g.divert = func(e envelope) bool { return e.from == old.id && e.is(pb.MsgApp) }
		g.run(time.Second)
		g.mustProgress(except(old.id)...)
		terms := len(g.leaders)
		if g.run(3 * unfitFor); len(g.leaders) != terms {
			t.Errorf("%d more leaders followed the successor", len(g.leaders)-terms)
		}
	})
}

func TestALeaderYieldsOnlyIfAQuorumSeesMore(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, g *group) {
		old := g.warm()
		others := except(old.id)
		for _, id := range others[:2] {
			g.members[id].node.SetSight(5)
		}
		if g.run(3 * yieldAfter); g.leader() != old {
			t.Fatal("the leader yielded to two members")
		}
		g.members[others[2]].node.SetSight(5)
		g.run(4 * yieldAfter)
		if leader := g.leader(); leader == nil || leader.node.fitness.sight != 5 {
			t.Fatal("no member with full sight leads")
		}
		g.mustProgress(everyone...)
	})
}

func TestAHamperedLeaderYieldsOnlyToAMemberWithNoHandicap(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, g *group) {
		g.load(time.Second)
		g.mustProgress(everyone...)
		others := except(g.leader().id)
		for _, id := range everyone {
			g.members[id].node.SetHampered(id != others[0])
		}
		g.members[others[0]].node.SetOutdated(true)
		terms := len(g.leaders)
		if g.run(2 * yieldAfter); len(g.leaders) != terms {
			t.Fatal("the leader yielded to a member that is no better")
		}
		g.members[others[3]].node.SetHampered(false)
		if g.run(2 * yieldAfter); g.leader() != g.members[others[3]] {
			t.Fatal("the one member with no handicap does not lead")
		}
		g.mustProgress(everyone...)
	})
}

// Each boot deposes the leader before it has led for yieldAfter.
func TestADeafLeaderYieldsThoughAPeerKeepsBooting(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, g *group) {
		deaf := g.warm()
		looping := g.members[except(deaf.id)[3]]
		for _, id := range except(deaf.id) {
			g.members[id].node.SetSight(5)
		}
		g.every(1200*ms, looping.start)
		var sighted time.Duration
		g.every(10*ms, func() {
			if leader := g.leader(); leader != nil && leader != deaf {
				sighted += 10 * ms
			}
		})
		if g.run(10 * time.Second); sighted < 2*time.Second {
			t.Errorf("others led for %v of 10 s", sighted)
		}
	})
}

type fullDisk struct{ MemoryDisk }

func (*fullDisk) Replace([]byte) error { return errors.New("no space left") }

func TestAMemberThatCannotWriteSaysNoHello(t *testing.T) {
	if _, err := New(Config{ID: a, Rand: rand.New(rand.NewPCG(1, 1)), Disk: new(fullDisk)}); err == nil {
		t.Error("it began to boot")
	}
}
