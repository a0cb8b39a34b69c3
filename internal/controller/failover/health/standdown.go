package health

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A store whose program cannot use a cell's state stands down each time that it is made the home. Its disk is sound,
// it follows as well as any, and its other cells are well. So the charge is against that store as that cell's home.

func unfitHome(s cell.NodeID, id cell.ID) charge {
	return charge{offenceUnfitHome, nodePair{s, cell.NodeID(id)}}
}

// noteStandDown charges a store that has stood down as home or next home, once for each term.
func (j *Judge) noteStandDown(r *cell.Record, s *store) {
	home := r.Home
	if r.State == cell.CatchingUp {
		home = r.Plan.Home
	}
	if w := j.watch(r.Cell); s.Proc(r.Cell) == home && !s.Report(r.Cell).Unsound && w.chargedTerm < r.Term() {
		w.chargedTerm = r.Term()
		j.penalties.add(unfitHome(s.ID, r.Cell))
	}
}

// UnfitHome reports whether a store has lately stood down as a cell's home, and not for the first time.
func (j *Judge) UnfitHome(id cell.ID, s *facts.Store) bool {
	return j.penalties.repeated(unfitHome(s.ID, id))
}
