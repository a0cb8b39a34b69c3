package meta

import (
	"bytes"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// closeCells has a fault close cell 0 and a move cell 1, and then retries both so many times.
func closeCells(s *State, retries int) {
	step := func(id cell.ID, state cell.State, cause Cause) {
		r := s.Record(id)
		next := r
		next.Epoch, next.State = r.Epoch+1, state
		s.applyStep(new(Command), NewStep(r, Reason{Cause: cause}, next))
		s.trimEvents()
	}
	step(0, cell.Serving, CauseReady)
	step(1, cell.Serving, CauseReady)
	step(0, cell.Isolated, CauseStoreDead)
	step(1, cell.Isolated, CauseFailback)
	for i := range retries {
		step(cell.ID(i%2), cell.Isolated, CauseNoProgress)
	}
}

func TestWhatClosedACellOutlastsItsEventsAndASnapshot(t *testing.T) {
	for v, retries := range map[version.Version]int{0: 10, version.V2: MaxEvents} {
		s := NewState()
		s.advance(v)
		closeCells(s, retries)
		if s = restored(t, s.Snapshot()); s.MayHaveBeenMoved(0) || !s.MayHaveBeenMoved(1) {
			t.Errorf("version %d: moved are %v and %v", v, s.MayHaveBeenMoved(0), s.MayHaveBeenMoved(1))
		}
	}
}

func TestMembersAgreeOnWhatClosedACellOnceTheyAreUpgraded(t *testing.T) {
	s := NewState()
	closeCells(s, MaxEvents)
	restarted := restored(t, s.Snapshot())
	s.advance(version.V2)
	restarted.advance(version.V2)
	if !bytes.Equal(s.Snapshot(), restarted.Snapshot()) || !s.MayHaveBeenMoved(1) {
		t.Error("a member that restarted differs, or a move is forgotten")
	}
}
