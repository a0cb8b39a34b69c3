package meta

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// MayHaveBeenMoved reports whether a planned move at the controller's pace has closed a cell since it last served.
// It is also true if that is not known. Only the pace of moves rests on it.
func (s *State) MayHaveBeenMoved(id cell.ID) bool { return !s.unmoved[id] }

// noteMove takes each event in turn.
func (s *State) noteMove(e *Event) {
	switch {
	case e.Epoch == 0:
	case e.State == cell.Serving:
		s.unmoved[e.Cell] = true
	case e.State == cell.Isolated && (e.Cause.Routine() || e.Cause == CauseOperator):
		s.unmoved[e.Cell] = false
	}
}

// recallMoves keeps only what the events still tell. That is all that a snapshot has before version 2, and so all that members are sure to share.
func (s *State) recallMoves() {
	clear(s.unmoved[:])
	for i := range s.events {
		s.noteMove(&s.events[i])
	}
}
