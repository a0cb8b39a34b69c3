package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The leader and another are lost, so each of the three others is needed.
func TestMembersWithSlowSyncsElectALeaderThatLasts(t *testing.T) {
	for _, syncTime := range []time.Duration{400 * ms, 1500 * ms, 3000 * ms} {
		for slow := 1; slow <= quorum; slow++ {
			t.Run(fmt.Sprint(slow, " at ", syncTime), func(t *testing.T) {
				eachSeed(t, 4, func(t *testing.T, g *group) {
					left := except(g.warm().id)
					g.rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
					left = left[:quorum]
					g.join(left...)
					g.run(100 * ms) // The log is idle from here, so nothing shows that the disks are slow.
					for _, id := range left[:slow] {
						g.members[id].slow.SyncTime = syncTime
					}
					start := g.now
					g.run(time.Second)
					g.mustProgress(left...)
					t.Logf("an entry was applied after %v", g.now-start)
					terms := len(g.leaders)
					g.run(20 * time.Second)
					if g.mustProgress(left...); len(g.leaders) != terms {
						t.Errorf("leaders by term: %v", g.leaders)
					}
				})
			})
		}
	}
}

func TestNothingIsAppliedBeforeAQuorumsDisksHaveIt(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, g *group) {
		g.warm()
		for _, m := range g.members[1:] {
			m.slow.SyncTime = g.upTo(2 * time.Second)
		}
		checked := len(g.history)
		enough := g.until(15*time.Second, func() bool {
			for ; checked < len(g.history); checked++ {
				entry := binary.BigEndian.AppendUint64(nil, g.history[checked])
				lacks := func(m *member) bool { return !bytes.Contains(slices.Concat(m.disk...), entry) }
				if holders := slices.DeleteFunc(slices.Clone(g.members[1:]), lacks); len(holders) < quorum {
					t.Fatalf("entry %d was applied while %d disks had it", checked, len(holders))
				}
			}
			return checked > 100
		})
		if !enough {
			t.Errorf("only %d entries were applied", checked)
		}
	})
}

func TestAMemberWhoseDiskHangsFallsSilentUntilItIsBack(t *testing.T) {
	g := newGroup(t, 1)
	hung := g.warm()
	others := except(hung.id)
	hung.slow.SyncTime = 2 * hungAfter
	g.run(hungAfter + time.Second)
	hung.slow.SyncTime = 0
	g.mustProgress(others...)
	if hung.leads() || g.members[others[0]].node.Hears(hung.id) {
		t.Error("it still seems to take part")
	}
	g.run(3 * hungAfter)
	g.join(hung.id, others[0], others[1])
	g.mustProgress(hung.id)
}

func TestRandomFaultsOnSlowDisks(t *testing.T) {
	long.Test(t)
	eachSeed(t, *seeds/2, func(_ *testing.T, g *group) {
		for _, m := range g.members[1:] {
			m.slow.SyncTime = g.upTo([...]time.Duration{5 * ms, 200 * ms, 1500 * ms}[g.rand.IntN(3)])
		}
		randomFaults(g)
	})
}
