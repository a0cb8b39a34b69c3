package failover

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// explainAbsentDisputant says why a disputed cell is not failed over.
func (d *round) explainAbsentDisputant(r cell.Record, absent cell.NodeID) wait.Wait {
	name := d.Names(absent)
	return wait.For(wait.Disputed, d.differing(r)+name+" is not up, which shows nothing about which is wrong",
		"bring back "+name+" with its data folder; starting it on an empty one, or retiring it, makes the other's state the truth")
}

func (d *round) differing(r cell.Record) string {
	return "the states of " + d.Names(r.Home.Store, r.Standby.Store) + " differ, and "
}

// explainDispute says whether a disputed cell's spare can still decide. No other store
// can: a new spare would be copied from the home, and so agree with it.
func (d *round) explainDispute(r cell.Record) wait.Wait {
	const decide = "find the wrong copy with `cellgate verify`, and restart its store on an empty folder"
	differ := d.differing(r)
	if why := d.health.FirstFault(r.Cell, r.Home, r.Standby); rules.AwaitsDisputant(d.Moment, r, why) {
		return d.explainAbsentDisputant(r, why.Store)
	}
	switch spare := d.Store(r.Spare); {
	case spare == facts.Nobody:
		return wait.For(wait.Disputed, differ+"the cell has no spare, so it stays closed until an operator decides", decide)
	case !spare.Up():
		return wait.For(wait.Disputed, differ+spare.Name+", the spare that could decide, is not up",
			"bring back "+spare.Name+" with its data folder; failing that, "+decide)
	case !spare.HasCopy(r.Cell):
		return wait.For(wait.Disputed, differ+spare.Name+", the spare, has no complete copy, so the cell stays closed until an operator decides", decide)
	default:
		return wait.For(wait.Disputed, differ+spare.Name+", the spare, has not sided with either",
			"if this lasts, the spare cannot reach the home or cannot decide: "+decide)
	}
}
