package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAMoveIsGivenUpSoonIfItsLinkIsCutAsItBegins(t *testing.T) {
	t.Parallel()
	// The log goes from the old home at a to the next at c, and from there to b.
	for _, cut := range []string{"cut a c one-way", "cut c b"} {
		t.Run(cut, func(t *testing.T) {
			t.Parallel()
			s := calmSites(t)
			s.lines("ask move cell=0 home=c standby=b")
			for end := s.now + time.Second; s.state.Record(0).State != cell.CatchingUp; s.run(tick) {
				if s.now > end {
					t.Fatal("the move has not begun")
				}
			}
			if got := s.lines(cut, "run 1200ms"); !s.state.Record(0).State.Active() {
				t.Errorf("the cell is still closed:\n%s", got)
			}
		})
	}
}
