package failover

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// awaitsDisputant reports whether a fault has taken away one of a disputed pair. The cell then stays as it is:
// a failover would copy the other's state, right or wrong. One that restarts is compared again.
func (d *round) awaitsDisputant(r cell.Record, why reason) bool {
	h := d.homeReport(r)
	return h != nil && h.Disputed && why.cause != "" && why.cause != CauseRestarted && d.state.Mode(why.store) != ModeRetired
}

// undecided reports whether a cell's pair, which may have sealed, still has a dispute to settle. The next pair must
// then be the same two, since any other store would copy one side. It is settled once either is outvoted, emptied or retired.
func (d *round) undecided(r cell.Record) bool {
	disputed := false
	for _, s := range [...]*store{d.store(r.Home.Store), d.store(r.Standby.Store)} {
		c := &s.reports[r.Cell]
		if emptied := c.Boot != 0 && !s.hasCopy(r.Cell) && !c.Unsound; emptied || d.state.Mode(s.ID) == ModeRetired {
			return false
		}
		disputed = disputed || c.Disputant && c.Epoch >= r.Marker.Epoch && s.up()
	}
	return disputed
}

// disputeBars reports whether an undecided dispute rules out a next pair.
func (d *round) disputeBars(r cell.Record, home, standby *store) bool {
	return d.undecided(r) && pairOf(home.ID, standby.ID) != pairOf(r.Home.Store, r.Standby.Store)
}

// explainAbsentDisputant says why a disputed cell is not failed over.
func (d *round) explainAbsentDisputant(r cell.Record, absent cell.NodeID) Wait {
	name := d.names(absent)
	return Wait{WaitDisputed, d.differing(r) + name + " is not up, which shows nothing about which is wrong",
		"bring back " + name + " with its data folder; starting it on an empty one, or retiring it, makes the other's state the truth"}
}

func (d *round) differing(r cell.Record) string {
	return "the states of " + d.names(r.Home.Store, r.Standby.Store) + " differ, and "
}

// explainDispute says whether a disputed cell's spare can still decide. No other store
// can: a new spare would be copied from the home, and so agree with it.
func (d *round) explainDispute(r cell.Record) Wait {
	const decide = "find the wrong copy with `cellgate verify`, and restart its store on an empty folder"
	differ := d.differing(r)
	if why := d.firstFault(r.Cell, r.Home, r.Standby); d.awaitsDisputant(r, why) {
		return d.explainAbsentDisputant(r, why.store)
	}
	switch spare := d.store(r.Spare); {
	case spare == d.nobody:
		return Wait{WaitDisputed, differ + "the cell has no spare, so it stays closed until an operator decides", decide}
	case !spare.up():
		return Wait{WaitDisputed, differ + spare.Name + ", the spare that could decide, is not up",
			"bring back " + spare.Name + " with its data folder; failing that, " + decide}
	case !spare.hasCopy(r.Cell):
		return Wait{WaitDisputed, differ + spare.Name + ", the spare, has no complete copy, so the cell stays closed until an operator decides", decide}
	default:
		return Wait{WaitDisputed, differ + spare.Name + ", the spare, has not sided with either",
			"if this lasts, the spare cannot reach the home or cannot decide: " + decide}
	}
}
