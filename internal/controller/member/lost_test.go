package member

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Followers learn of a commit from each other, and publish it. On a link that is slow towards the
// leader, stores so keep knowing records that it has proposed, and has yet to see committed.
func TestALeaderThatTrailsItsFollowersAdvisesNoRecovery(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	c.run(time.Second)
	leader, trailed := c.leader(), 0
	late := map[time.Duration][]envelope{}
	for i := range 1000 {
		if id := cell.ID(i / 5); i%5 == 0 {
			r := leader.state.Record(id)
			move := failover.Request{Op: failover.OpMove, Cell: &id, Home: c.name(r.Standby.Store), Standby: c.name(r.Home.Store)}
			leader.Change(c.now, move, false, func(failover.Change, error) {})
		}
		c.inTransit = slices.DeleteFunc(c.inTransit, func(l envelope) bool {
			_, slow := l.message.(*msg.Consensus)
			if slow = slow && l.to == cell.Member(leader.site()); slow {
				due := c.now + min(time.Duration(i/2), 30)*TickEvery
				late[due] = append(late[due], l)
			}
			return slow
		})
		c.inTransit = append(c.inTransit, late[c.now]...)
		c.tick()
		if leader.Lost() != 0 {
			t.Fatalf("the leader says that it has lost %d records", leader.Lost())
		}
		if leader.coordinator.Behind(leader.state) > 0 {
			trailed++
		}
	}
	if c.leader() != leader || trailed < 100 {
		t.Errorf("the leader changed, or trailed for only %d ticks", trailed)
	}
}

func TestOnlyAProvenLossIsGivenTheRemedyOfRecovery(t *testing.T) {
	c := newCluster(t)
	c.run(time.Second)
	c.inTransit = nil
	c.startMembers()
	c.await("the leader alerts", func() bool { return c.leader() != nil && c.leader().Lost() == cell.Count })
	c.tick()
	for site, m := range c.members {
		wait := m.coordinator.Cell(c.now, time.Time{}, m.state, 0).Wait
		if proven := m == c.leader(); (wait.Reason == failover.WaitRecordsLost) != proven || strings.Contains(wait.Remedy, "recover") != proven {
			t.Errorf("member %d, which leads: %v, says %+v", site, proven, wait)
		}
	}
}

func (c *cluster) name(id cell.NodeID) string {
	n, _ := c.topology.Node(id)
	return n.Name
}
