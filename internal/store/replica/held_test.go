package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The standby's answers, for an early write and for the opening, arrive after the home has heard of its promotion alone, and has opened.
// It must commit that write, and not the next, which the standby never gets.
func TestAnEarlyWriteKeepsItsPlaceThroughThePromotion(t *testing.T) {
	s := idleCell(t)
	play := func(steps string) string { return s.play(t, strings.ReplaceAll(steps, "; ", "\n")) }
	play("isolate; plan a a b; tell a b; run 600ms; write a y epoch=9; run 15ms; detain b; open; tell b; run 3ms; detain b; cut b")
	opened := s.record
	s.record.Epoch, s.record.State = opened.Epoch-1, cell.Promoted
	play("tell a; run 5ms")
	s.record = opened
	out := play("tell a; run 5ms; write a z; release b; run 100ms; report a")
	if strings.Contains(out, "z: done") || !strings.Contains(out, `y", home`) {
		t.Errorf("got:\n%s", out)
	}
}
