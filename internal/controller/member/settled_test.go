package member

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Commands act on what a leader shows, such as that there is no backup to take a last cut of.
func TestAMemberCallsItselfLeaderOnlyOnceItKnowsEveryChange(t *testing.T) {
	c := newCluster(t)
	if err := c.change(c.leader(), hold, false); err != nil {
		t.Fatal(err)
	}
	known := c.leader().state.LastEvent()
	c.restart(0, 1, 2, 3, 4)
	c.await("a member calls itself leader", func() bool {
		for site, m := range c.members {
			if m.Leader() != cell.Member(cell.Site(site)) {
				continue
			}
			if got := m.state.LastEvent(); got < known {
				t.Errorf("it knows %d of %d events", got, known)
			}
			return true
		}
		return false
	})
}
