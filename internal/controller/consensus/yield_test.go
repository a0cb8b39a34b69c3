package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALeaderWhoseEntriesAreLostYields(t *testing.T) {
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
