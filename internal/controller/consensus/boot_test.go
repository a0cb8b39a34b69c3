package consensus

import (
	"flag"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var seeds = flag.Int("seeds", 24, "number of seeds for TestRandomFaults")

// campaign has all forget their leader and one member stand, once.
func (g *group) campaign(id cell.NodeID) {
	for _, m := range g.members[1:] {
		if m.running() && m.node.raft != nil {
			_ = m.node.raft.ForgetLeader()
			if m.id == id {
				_ = m.node.raft.Campaign()
			}
			m.flush()
		}
	}
	g.run(400 * ms)
}

func (g *group) elect(id cell.NodeID) {
	for try := 0; try < 8 && !g.members[id].leads(); try++ {
		g.campaign(id)
	}
}

func (g *group) write(id cell.NodeID) {
	g.members[id].propose()
	g.run(300 * ms)
}

// settle leaves id leading and all logs equal, and returns a copy of c's disk.
func (g *group) settle(id cell.NodeID) MemoryDisk {
	g.manual = true
	g.run(time.Second)
	g.elect(id)
	if g.write(id); len(g.history) != 1 {
		g.t.Fatal("the group did not start")
	}
	return slices.Clone(g.members[c].disk)
}

// settleLeaderless is settle, after which the leader has stepped down.
func (g *group) settleLeaderless() MemoryDisk {
	old := g.settle(e)
	g.join()
	g.run(2500 * ms)
	g.join(everyone...)
	return old
}

// rollBack restarts id on an old disk or an empty one, with links only to peers.
func (g *group) rollBack(id cell.NodeID, old MemoryDisk, peers ...cell.NodeID) {
	if g.chance(0.5) {
		old = nil
	}
	g.join(append(peers, id)...)
	g.members[id].disk = old
	g.members[id].start()
	g.run(600 * ms)
}

// secede has c, d and e try to go on by themselves.
func (g *group) secede() {
	g.join(c, d, e)
	g.elect(d)
	g.write(d)
}

// withhold keeps matching packets from now on, and returns a function that
// delivers them.
func (g *group) withhold(match func(envelope) bool) (deliver func()) {
	var kept []envelope
	g.divert = func(env envelope) bool {
		if match(env) {
			kept = append(kept, env)
		}
		return match(env)
	}
	return func() {
		for _, env := range kept {
			g.members[env.to].receive(env)
		}
	}
}

func isVote(env envelope) bool { return env.is(pb.MsgVote) }

// In each race c loses its disk at the worst moment. Between them they catch the
// removal of any step of the boot rule.
var races = map[string]func(*group){
	"the leader remembers how far c had got": func(g *group) {
		old := g.settle(a)
		g.write(a)
		g.rollBack(c, old, a, b, d, e)
	},
	"c meets only those who lack the entry that it acked": func(g *group) {
		old := g.settle(a)
		g.join(a, b, c)
		g.write(a)
		g.rollBack(c, old, d, e)
		g.secede()
	},
	"c briefly meets one who has the entry that it acked": func(g *group) {
		old := g.settle(a)
		g.join(a, b, c)
		g.write(a)
		g.rollBack(c, old, b, d, e)
		g.secede()
	},
	"c is asked to vote twice in a term": func(g *group) {
		old := g.settleLeaderless()
		g.join(a, b, c)
		g.withhold(func(env envelope) bool { return env.is(pb.MsgApp) })
		g.elect(a)
		g.divert = nil
		g.rollBack(c, old, b, d, e)
		g.secede()
	},
	"c's ack arrives after its boot": func(g *group) {
		old := g.settle(a)
		deliver := g.withhold(func(env envelope) bool { return env.from == c && env.is(pb.MsgAppResp) })
		g.join(a, c)
		g.members[a].propose()
		g.run(100 * ms)
		g.members[a].frozen, g.divert = true, nil
		g.rollBack(c, old, b, d, e)
		g.join(a, b)
		deliver()
		g.members[a].thaw()
		g.run(300 * ms)
		g.secede()
	},
	"a frozen candidate holds c's vote in a term that nobody else knows": func(g *group) {
		old := g.settleLeaderless()
		g.withhold(isVote)
		for range 6 {
			g.campaign(a)
		}
		g.join(a, b, c)
		deliver := g.withhold(func(env envelope) bool { return isVote(env) && env.to == b })
		g.campaign(a)
		g.members[a].frozen, g.divert = true, nil
		g.rollBack(c, old, b, d, e)
		g.secede()
		g.join(a, b)
		deliver()
		g.members[a].thaw()
		g.run(300 * ms)
	},
	"c's vote for a outlives the disks of both": func(g *group) {
		old := g.settleLeaderless()
		g.withhold(isVote)
		g.campaign(a)
		g.join(a, b, c)
		var vote, status envelope
		g.divert = func(env envelope) bool {
			if env.is(pb.MsgVoteResp) {
				vote = env
			} else if env.kind == kindStatus && env.from == c && env.to == a {
				status = env
			}
			return env == vote || isVote(env) && env.to == b
		}
		g.campaign(a)
		g.divert = nil
		g.rollBack(c, old, b, d, e)
		g.rollBack(a, nil, b, d, e)
		g.members[a].receive(status)
		g.withhold(func(env envelope) bool { return isVote(env) && env.to != b })
		g.campaign(a)
		g.divert = nil
		g.secede()
		g.members[a].receive(vote)
	},
}

func TestRacesWithALostDisk(t *testing.T) {
	for name, race := range races {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(_ *testing.T, g *group) {
				race(g)
				g.manual = false
				g.join(everyone...)
				g.load(100 * ms)
				g.mustProgress(everyone...)
			})
		})
	}
}

func TestAllRestartAndOneNeverReturns(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(_ *testing.T, g *group) {
		g.load(5 * ms) // enough to compact the log
		g.run(4 * time.Second)
		gone := g.leader()
		for _, m := range g.members[1:] {
			if m.node = nil; m != gone {
				g.after(g.upTo(500*ms), m.start)
			}
		}
		g.members[except(gone.id)[0]].disk = nil
		g.run(500 * ms)
		g.mustProgress(except(gone.id)...)
	})
}

func TestLaggardCatchesUpFromASnapshot(t *testing.T) {
	g := newGroup(t, 1)
	g.load(5 * ms)
	g.mustProgress(everyone...)
	g.join(a, b, c, d)
	g.run(5 * time.Second)
	sent := false
	g.divert = func(env envelope) bool { sent = sent || env.is(pb.MsgSnap); return false }
	g.join(everyone...)
	g.mustProgress(everyone...)
	if records := len(g.members[a].disk); !sent || records > 2*compactEntries {
		t.Errorf("snapshot sent: %v; %d records on disk for %d entries", sent, records, len(g.history))
	}
}

// restart crashes a member and starts it later. If lose is set and no other disk
// is bad, it comes back on one of its old disks.
func (g *group) restart(m *member, lose bool, old []MemoryDisk, down time.Duration) {
	if m.node == nil {
		return
	}
	m.node = nil
	if lose && !slices.ContainsFunc(g.members[1:], func(o *member) bool { return o != m && o.badDisk }) {
		m.disk, m.badDisk = slices.Clone(old[g.rand.IntN(len(old))]), true
	}
	g.after(g.upTo(down), m.start)
}

func (g *group) randomFault(old *[6][]MemoryDisk) {
	switch m := g.anyone(); g.rand.IntN(10) {
	case 0, 1, 2:
		g.restart(m, g.chance(0.7), old[m.id], 1500*ms)
	case 3:
		m.frozen = true
		g.after(g.upTo(3*time.Second), m.thaw)
	case 4:
		g.join(except(m.id)...)
	case 5:
		for range 6 {
			g.cut[g.anyone().id][g.anyone().id] = true
		}
	case 6:
		if leader := g.leader(); leader != nil && m.running() {
			m.node.Suspect(g.now, leader.id)
		}
	default:
		g.join(everyone...)
	}
}

// randomFaults runs 20 s of faults, and then demands progress with one site gone.
func randomFaults(g *group) {
	pick := func(v ...float64) float64 { return v[g.rand.IntN(len(v))] }
	g.loss, g.twice, g.overdue = pick(0, 0.01, 0.2), pick(0, 0.05), pick(0, 0, 0.002, 0.05)
	g.scale, g.jitter = time.Duration(pick(1, 2)), 20*ms
	g.load(time.Duration(pick(20, 300)) * ms)
	old := [6][]MemoryDisk{{nil}, {nil}, {nil}, {nil}, {nil}, {nil}}
	g.every(300*ms, func() {
		m := g.anyone()
		old[m.id] = append(old[m.id], slices.Clone(m.disk))
	})
	// A member is most dangerous to lose just after it has voted or acked.
	g.divert = func(env envelope) bool {
		if env.is(pb.MsgVoteResp) && g.chance(0.1) || env.is(pb.MsgAppResp) && g.chance(0.002) {
			g.after(0, func() { g.restart(g.members[env.from], true, old[env.from], 50*ms) })
		}
		return false
	}
	for end, gap := g.now+20*time.Second, time.Duration(pick(400, 2000))*ms; g.now < end; {
		g.run(g.upTo(gap))
		g.randomFault(&old)
	}
	live := except(g.anyone().id)
	g.divert, g.loss, g.overdue = nil, 0.01, 0
	g.join(live...)
	g.mustProgress(live...)
}

func TestRandomFaults(t *testing.T) {
	long.Test(t)
	eachSeed(t, *seeds, func(_ *testing.T, g *group) { randomFaults(g) })
}

func TestASeedRepeats(t *testing.T) {
	first, second := newGroup(t, 7), newGroup(t, 7)
	randomFaults(first)
	randomFaults(second)
	if first.now != second.now || !slices.Equal(first.history, second.history) {
		t.Error("two runs of one seed differ")
	}
}

func FuzzDecodePacket(f *testing.F) {
	g := newGroup(f, 1)
	seen := map[kind]bool{}
	g.divert = func(env envelope) bool {
		if !seen[env.kind] {
			seen[env.kind] = true
			f.Add(env.bytes.Packet)
		}
		return false
	}
	g.run(time.Second)
	f.Fuzz(func(t *testing.T, buf []byte) {
		if p, err := decodePacket(buf); err == nil && p.kind == kindAnswer {
			if _, err := openLog(&MemoryDisk{p.answer.log.encode()}); err != nil {
				t.Errorf("an image that was accepted cannot be loaded: %v", err)
			}
		}
	})
}
