package failover

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// explainAbsentDisputant says why a cell whose digests are not agreed is not failed over.
func (d *round) explainAbsentDisputant(r cell.Record, absent cell.NodeID) wait.Wait {
	name := d.Names(absent)
	return wait.For(wait.Disputed, d.memberNames(r)+" have not agreed on their states' digests, and "+name+" is not up",
		"bring back "+name+" with its data folder; starting it on an empty one, or retiring it, makes the other's state the truth")
}

// explainDispute says whether audits will reopen a disputed cell, or an operator must.
func (d *round) explainDispute(r cell.Record) wait.Wait {
	why := d.health.FirstFault(r.Cell, r.Members()...)
	switch {
	case rules.AwaitsDisputant(d.Moment, r, why):
		return d.explainAbsentDisputant(r, why.Store)
	case d.Store(r.Home.Store).Report(r.Cell).Unconfirmed && !d.Store(r.Standby.Store).HasCopy(r.Cell):
		return wait.For(wait.Disputed, "the cell opens once "+d.Names(r.Standby.Store)+" has copied the state of "+d.Names(r.Home.Store)+", and confirmed its digests", "")
	case rules.Undecided(d.Moment, r):
		return wait.For(wait.Disputed, "the states of "+d.memberNames(r)+" have different digests, and the log has none that could decide; both are kept",
			"find the wrong copy with `cellgate verify`, stop its store, and run `cellgate cell discard` there")
	}
	return wait.For(wait.Disputed, "another copy has contradicted the state of "+d.Names(r.Home.Store)+", which is being audited", "")
}
