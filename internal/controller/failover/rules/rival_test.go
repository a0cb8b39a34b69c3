package rules

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The state's last step gives up a plan whose marker may be on both disks. If that step is a
// backup's proposal, its rival may be the promotion, and known only to the plan's missing store.
func TestALeapWaitsForAPlanThatMayNotHaveBeenGivenUp(t *testing.T) {
	proc := func(site int) cell.Proc { return cell.Proc{Store: cell.FirstStore + cell.NodeID(site), Boot: 1} }
	planned := cell.Record{
		Epoch: 7, State: cell.CatchingUp, Home: proc(0), Standby: proc(1), Marker: cell.Mark{Epoch: 2, Position: 1},
		Plan: cell.Plan{Source: proc(0), Home: proc(2), Standby: proc(4)},
	}
	givenUp := Successor(planned, cell.Isolated)
	promotion := Promoted(planned, cell.Mark{Epoch: 7, Position: 2}, 0)
	for _, c := range []struct {
		name       string
		last, held cell.Record
		waits      bool
	}{
		{"no store has the step", givenUp, planned, true},
		{"a store has the step", givenUp, givenUp, false},
		{"the step is the promotion", promotion, planned, false},
	} {
		m := having()
		apply(t, m.State, meta.Command{}, meta.CauseRecovered, planned)
		apply(t, m.State, meta.Command{}, meta.CauseNoProgress, c.last)
		m.State.Doubt()
		for site := range celltest.Sites - 1 {
			report := msg.Report{Epoch: planned.Epoch, Last: promotion.Marker, Halted: true}
			m.HearBeat(0, proc(site).Store, &msg.Beat{Boot: 1, Seq: 1, Whole: true, Vouched: true, Reserved: msg.Reservation{Epoch: 2 * msg.LeapSpan}, Reports: []msg.Report{report}})
		}
		m.HearRecords(0, proc(0).Store, &msg.Records{Records: []cell.Record{c.held}})
		if leap := (Leap{Moment: m}); leap.MayConfirm(c.last) == c.waits {
			t.Errorf("%s: it is %t that the leap waits", c.name, !c.waits)
		}
	}
}
