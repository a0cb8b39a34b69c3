package admin

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestRecoverEndsOnceOnlyStuckCellsAreLeft(t *testing.T) {
	if knownbug.Shows(t, `it goes on waiting`) {
		return
	}
	s := soundStatus()
	c := &s.Cells[0]
	c.State, c.Settled, c.Closed, c.Stuck, c.Wait = cell.Isolated, false, true, true, failover.WaitUnverified
	c.Reason, c.Remedy = "h is not up, and its partner has restarted", "start h, or force the cell"
	if p, err := progress(failover.Request{Op: failover.OpRecover}, []int{0}, s, s); err == nil {
		t.Errorf("it goes on waiting: %+v", p)
	} else if !strings.Contains(err.Error(), c.Remedy) {
		t.Errorf("it ends with no remedy: %v", err)
	}
}

// Three restarted members cannot found the controller, so one of the lost site's two must be moved with apply.
func TestStatusNamesTheRemedyWhereOnlyThreeMembersHaveRestarted(t *testing.T) {
	if knownbug.Shows(t, `no remedy is named`) {
		return
	}
	s := soundStatus()
	s.Leader = ""
	s.Sites = []Site{{Name: "a", Alive: true, Members: 2, MembersHeard: 2}, {Name: "b", Members: 2}, {Name: "c", Alive: true, Members: 1, MembersHeard: 1}}
	if err := s.Check(); err == nil || !strings.Contains(err.Error(), "apply") {
		t.Errorf("no remedy is named: %v", err)
	}
}
