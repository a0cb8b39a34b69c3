package meta

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// A plan commits entries before its promotion only if both of the pair back it, in the lives that the record names. Once
// one of them is gone, what a plan writes counts for nothing unless it is promoted. No log shows whether it was backed.

// UnbackedFrom returns the epoch of a closed cell's first plan that was made on logs for which no boot id
// vouched, or zero. No entry of that epoch or a later one has been committed.
func (s *State) UnbackedFrom(id cell.ID) cell.Epoch { return s.unbackedFrom[id] }

// noteUnbacked takes the record that is about to replace a cell's.
func (s *State) noteUnbacked(r cell.Record, cause Cause) {
	from := &s.unbackedFrom[r.Cell]
	if r.Marker != s.records[r.Cell].Marker || r.State != cell.Isolated && r.State != cell.CatchingUp {
		*from = 0
	}
	if *from == 0 && r.State == cell.CatchingUp && cause == CauseLogsCompared {
		*from = r.Epoch
	}
}
