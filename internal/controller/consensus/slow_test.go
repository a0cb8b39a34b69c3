package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The leader and another are lost, so each of the three others is needed.
func TestMembersWithSlowSyncsElectALeaderThatLasts(t *testing.T) {
	if knownbug.Shows(t, `made no progress`) {
		return
	}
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
						g.members[id].syncTime = syncTime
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
