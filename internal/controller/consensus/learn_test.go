package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// keepLeaderUnaware has a, which leads, propose an entry and hear no ack of it.
// The blank status messages of a group without clocks are kept back too.
func (g *group) keepLeaderUnaware() {
	g.withhold(func(env envelope) bool {
		return env.is(pb.MsgAppResp) || env.kind == kindStatus && env.status.term == 0
	})
	g.members[a].propose()
}

// tell hands a member a status that from never sent.
func (m *member) tell(from cell.NodeID, b status) {
	p := &packet{kind: kindStatus, token: m.node.peers[from].token, history: m.node.Status().History, status: b}
	m.receive(envelope{from, m.id, p, &msg.Consensus{Packet: p.encode()}})
}

func TestFollowersLearnACommitWithoutTheLeader(t *testing.T) {
	g := newGroup(t, 1)
	g.settle(a)
	g.keepLeaderUnaware()
	// The entry reaches e in 45 ms, and so does word of the copies at a and b soon after.
	g.run(60 * ms)
	for _, id := range except(a) {
		if got := g.members[id].applied; got != 2 {
			t.Errorf("member %d has applied %d entries, want 2", id, got)
		}
	}
}

func TestAReadCoversWhatFollowersHaveLearnt(t *testing.T) {
	g := newGroup(t, 1)
	g.settle(a)
	g.keepLeaderUnaware()
	g.run(100 * ms)
	leader := g.members[a].node
	ticket := leader.Confirm()
	if g.run(time.Second); leader.Confirmed() >= ticket {
		t.Error("a read was confirmed without an entry that others have applied")
	}
}

func TestOnlyCopiesOfThisTermCount(t *testing.T) {
	for name, test := range map[string]struct {
		spoil   func(*status)
		applied int
	}{
		"the same log":                 {func(*status) {}, 2},
		"a longer log":                 {func(b *status) { b.last.index++ }, 2},
		"a shorter log":                {func(b *status) { b.last.index-- }, 1},
		"an earlier leader's entry":    {func(b *status) { b.last.term-- }, 1},
		"a copy taken in a later term": {func(b *status) { b.term++ }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1)
			g.settle(a)
			g.join(a, b)
			g.keepLeaderUnaware()
			g.run(20 * ms)
			learner := g.members[b]
			third := learner.node.ownStatus()
			test.spoil(&third)
			if learner.tell(c, third); learner.applied != test.applied {
				t.Errorf("b has applied %d entries, want %d", learner.applied, test.applied)
			}
		})
	}
}

// The followers answer the heartbeats that they make up. A leader that took those answers
// for a confirmation could serve a stale read after it had been replaced.
func TestLearningConfirmsNoRead(t *testing.T) {
	g := newGroup(t, 1)
	g.settle(a)
	answers := 0
	g.run(200 * ms)
	g.withhold(func(env envelope) bool {
		if env.is(pb.MsgHeartbeatResp) {
			answers++
		}
		return env.is(pb.MsgHeartbeat)
	})
	g.run(200 * ms)
	leader := g.members[a]
	leader.propose()
	ticket := leader.node.Confirm()
	answers = 0
	if g.run(200 * ms); answers < quorum-1 || leader.applied != 2 {
		t.Fatalf("%d made-up heartbeats were answered and %d entries applied: the test shows nothing", answers, leader.applied)
	}
	if leader.node.Confirmed() >= ticket {
		t.Error("a read was confirmed by followers that never heard of it")
	}
}
