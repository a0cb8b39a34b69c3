package member

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func TestMembersThatHaveLostTheirLogKeepTheVersionAndCommitItAgain(t *testing.T) {
	c := newCluster(t)
	stamps := c.folders
	c.inTransit = nil
	c.startMembers()
	c.folders = stamps // As the stores' greetings would make them.
	c.await("the leader alerts", func() bool { return c.leader() != nil && c.leader().Lost() == cell.Count })
	if m := c.leader(); m.state.Version() != version.V1 || m.Version() != version.Newest {
		t.Errorf("the log has version %d, and the member says %d", m.state.Version(), m.Version())
	}
	c.run(4 * time.Second)
	if err := c.change(c.leader(), failover.Request{Op: failover.OpRecover, AcceptLoss: true}, false); err != nil {
		t.Fatal(err)
	}
	c.await("the log has the version again", func() bool { return c.leader().state.Version() == version.Newest })
}
