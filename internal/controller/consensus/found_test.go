package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func (g *group) historyOf(id cell.NodeID) uint64 { return g.members[id].node.Status().History }

// The group checks that no committed entry is lost, so these also show that sound disks make a whole seed.
func TestAHistoryIsFoundedOnlyWhenNoThreeRun(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		restarted, lost []cell.NodeID
		founds          bool
	}{
		"one":                    {[]cell.NodeID{a}, nil, false},
		"two":                    {[]cell.NodeID{a, b}, nil, false},
		"one, while one is lost": {[]cell.NodeID{a}, []cell.NodeID{e}, false},
		"two, while one is lost": {[]cell.NodeID{a, b}, []cell.NodeID{e}, true},
		"three":                  {[]cell.NodeID{b, c, d}, nil, true},
		"four":                   {[]cell.NodeID{b, c, d, e}, nil, true},
		"five":                   {everyone, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(t *testing.T, g *group) {
				g.warm()
				was, left := g.historyOf(a), g.strandings
				for _, id := range test.lost {
					g.members[id].node = nil
				}
				for _, id := range test.restarted {
					g.members[id].start()
				}
				live := slices.DeleteFunc(slices.Clone(everyone), func(id cell.NodeID) bool { return slices.Contains(test.lost, id) })
				g.run(time.Second)
				g.mustProgress(live...)
				if !test.founds && g.strandings != left {
					t.Error("a member left a history that had a quorum")
				}
				for _, id := range live {
					if founded := g.historyOf(id) != was; founded != test.founds || g.historyOf(id) != g.historyOf(a) {
						t.Errorf("member %d is in history %d, and all were in %d", id, g.historyOf(id), was)
					}
				}
			})
		})
	}
}

// The group checks that no committed entry is lost. Those that e misses are on a, c and d alone, and c loses them.
func TestAnswersFromBeforeADiskWasLostFoundNothing(t *testing.T) {
	eachSeed(t, 8, func(_ *testing.T, g *group) {
		g.run(2 * time.Second)
		g.members[b].node = nil
		g.cut[c][e], g.cut[e][c] = true, true
		g.members[e].start()
		g.run(time.Second)
		g.load(10 * ms)
		g.mustProgress(a, c, d)

		g.members[c].disk = MemoryDisk{}
		g.members[b].start()
		g.members[c].start()
		g.join(everyone...)
		g.run(time.Second)
		g.mustProgress(everyone...)
	})
}

// Only e reaches a and d, which therefore hear too few to leave their history and offer their own logs.
func TestAFounderTakesTheBetterLogOfAMemberThatCannotOffer(t *testing.T) {
	eachSeed(t, 8, func(_ *testing.T, g *group) {
		g.warm()
		further := []cell.NodeID{b, e}[g.rand.IntN(2)]
		g.join(a, c, d, further)
		g.run(time.Second)
		g.mustProgress(further)
		g.join(a, c, d)
		g.run(time.Second)
		g.mustProgress(a, c, d)

		g.members[c].disk = MemoryDisk{}
		g.join(b, c, e)
		for _, id := range []cell.NodeID{a, d} {
			g.cut[id][e], g.cut[e][id] = false, false
		}
		for _, id := range []cell.NodeID{b, c, e} {
			g.members[id].start()
		}
		g.run(time.Second)
		g.mustProgress(b, c, e)
	})
}

// The entries are on a, b and c. a's disk goes back, b is down, and c's one link carries no log until it heals.
func TestAFounderWaitsForALogThatItKnowsItNeeds(t *testing.T) {
	long.Test(t)
	for name, old := range map[string]bool{"an empty disk": false, "an old disk": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 8, func(_ *testing.T, g *group) {
				g.warm()
				var backup MemoryDisk
				if old {
					backup = slices.Clone(g.members[a].disk)
				}
				g.join(a, b, c)
				g.run(2 * time.Second)
				g.mustProgress(a, b, c)

				g.members[a].disk, g.members[b].node = backup, nil
				g.divert = func(env envelope) bool { return env.from == c && env.kind == kindAnswer }
				g.join(a, d, e)
				g.cut[c][e], g.cut[e][c] = false, false
				for _, id := range except(b) {
					g.members[id].start()
				}
				g.run(20 * time.Second)
				g.divert = nil
				g.mustProgress(a, d, e)
			})
		})
	}
}

// The leader's log has one entry more, which is not committed. Two folders are empty, so the founders wait for that log.
func TestFoundersGoOnOnceTheMemberWhoseLogTheyAwaitHasDied(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, g *group) {
		best := g.warm()
		rest := except(best.id)
		g.join(rest...)
		best.propose()
		g.run(100 * ms)
		g.members[rest[0]].disk, g.members[rest[1]].disk = MemoryDisk{}, MemoryDisk{}
		// Its answers arrive, but no log from it, and it hears too few to offer its own.
		g.divert = func(env envelope) bool {
			return env.from == best.id && env.kind == kindAnswer || env.to == best.id && env.kind != kindHello
		}
		g.join(everyone...)
		for _, m := range g.members[1:] {
			m.start()
		}
		g.run(30 * time.Second)
		for _, id := range rest {
			if !g.members[id].node.Status().Booting {
				t.Fatalf("member %d has not waited for the log of one that is alive", id)
			}
		}
		best.node = nil
		g.mustProgress(rest...)
	})
}

// The group checks that no committed entry is lost, and that no term has two leaders.
func TestAMemberThatMissedAFoundingCountsBesideTwoOthers(t *testing.T) {
	long.Test(t)
	for name, restarts := range map[string]bool{"it has run on": false, "it has restarted": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 8, func(t *testing.T, g *group) {
				g.warm()
				for range 2 {
					g.join(a, b, c, d)
					g.members[a].start()
					g.members[b].start()
					g.run(time.Second)
					g.mustProgress(a, b, c, d)
				}
				g.join(a, b, e)
				if !restarts {
					g.mustProgress(a, b, e)
					return
				}
				g.members[e].start()
				if g.run(10 * time.Second); !g.members[e].node.Status().Booting {
					t.Error("e has joined on two answers, though it cannot know what it has promised")
				}
			})
		})
	}
}

func TestAnOfferIsVoidInALaterBoot(t *testing.T) {
	g := newGroup(t, 1)
	deliver := g.withhold(func(env envelope) bool { return env.kind == kindOffer })
	g.until(time.Second, func() bool { return !g.members[a].node.Status().Booting })
	g.join()
	g.members[b].start()
	deliver()
	if !g.members[b].node.Status().Booting || g.members[c].node.Status().Booting {
		t.Errorf("b has booted again, and has %+v; c has not, and has %+v", g.members[b].node.Status(), g.members[c].node.Status())
	}
}

// A member that joins has yet to apply the entry before which its Machine is told to Doubt.
func TestAMemberIsPastTheSeedOnlyOnceItHasDoubted(t *testing.T) {
	g := newGroup(t, 1)
	g.warm()
	for _, m := range g.members[1:] {
		m.start()
	}
	g.until(5*time.Second, func() bool {
		for _, m := range g.members[1:] {
			if m.node.PastSeed() != (m.doubts == 2) {
				t.Fatalf("member %d has doubted %d times in two histories, and is past the seed: %t", m.id, m.doubts, m.node.PastSeed())
			}
		}
		return false
	})
	if !g.members[c].node.PastSeed() {
		t.Error("it never got past the seed")
	}
}

func TestALineageStaysShort(t *testing.T) {
	long.Test(t)
	g := newGroup(t, 1)
	g.load(10 * ms)
	for range 3 * maxLineage {
		for _, m := range g.members[1:] {
			m.start()
		}
		g.run(time.Second)
	}
	g.mustProgress(everyone...)
	if n := len(g.members[a].node.log.lineage); n != maxLineage {
		t.Errorf("it has %d histories", n)
	}
}

// Each case leaves four members with enough sound links among them.
func TestMembersThatRestartUnderBadLinksGetGoing(t *testing.T) {
	long.Test(t)
	large := func(env envelope) bool { return env.kind == kindAnswer || env.is(pb.MsgApp) || env.is(pb.MsgSnap) }
	for name, test := range map[string]struct {
		spoil           func(*group)
		restarted, live []cell.NodeID
	}{
		"one that runs hears too few to leave": {
			func(g *group) { g.join(a, b, c, d); g.cut[a][c], g.cut[c][a] = true, true }, []cell.NodeID{c, d}, []cell.NodeID{b, d},
		},
		"one that runs can send no log": {
			func(g *group) {
				g.divert = func(env envelope) bool { return (env.from == e || env.to == e) && large(env) }
			}, []cell.NodeID{c, d}, []cell.NodeID{a, b, c, d},
		},
		"the first to offer can send no log": {
			func(g *group) {
				g.divert = func(env envelope) bool { return (env.from == a || env.to == a) && large(env) }
			}, everyone, []cell.NodeID{b, c, d, e},
		},
		"every log takes 3 s": {
			func(g *group) {
				g.divert = func(env envelope) bool {
					if env.kind == kindAnswer {
						g.after(3*time.Second, func() { g.members[env.to].receive(env) })
					}
					return env.kind == kindAnswer
				}
			}, everyone, everyone,
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 8, func(_ *testing.T, g *group) {
				g.warm()
				test.spoil(g)
				for _, id := range test.restarted {
					g.members[id].start()
				}
				g.run(time.Second)
				g.mustProgress(test.live...)
			})
		})
	}
}
