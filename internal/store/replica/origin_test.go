package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestACopyOfAStuckCellTellsAnOriginThatIsOnlyInItsLog(t *testing.T) {
	if knownbug.Shows(t, `it reports origin 0`) {
		return
	}
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Origin: cell.Mark{Epoch: 100, Position: 5000}})
	// The crash comes before the state's first flush after the restore.
	b.play(t, "run 500ms\ncut a\ncrash b\nisolate")
	b.record.Stuck = true
	b.play(t, "tell b\nrun 100ms")
	if got := b.named("b").report.Origin; got != 100 {
		t.Errorf("it reports origin %d", got)
	}
}
