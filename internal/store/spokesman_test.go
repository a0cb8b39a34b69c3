package store

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/replica"
)

func TestRoutesAreReadWithoutTheLockThatBeatsNeed(t *testing.T) {
	s := spokesman{liaison: &replica.Liaison{}}
	s.learned(cell.Record{Cell: 3, Epoch: 9})
	s.mu.Lock()
	defer s.mu.Unlock()
	got := replica.AnswerQuery(&msg.RouteQuery{Cells: []cell.ID{3, 4}}, s.route).Routes
	if len(got) != 2 || got[0].Epoch != 9 || got[1].Epoch != 0 {
		t.Errorf("got %+v, want epochs 9 and 0", got)
	}
}
