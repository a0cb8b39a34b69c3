package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A failed plan has left its marker, 7/3, in the home's log. The next plan's reaches every disk but the home's own.
func TestNothingCommitsJointlyBeforeTheHomeHasItsOwnMarker(t *testing.T) {
	r := newRepeater(t)
	applied := func(steps string, want cell.Mark) {
		t.Helper()
		r.script.play(t, steps)
		if got := r.home.disk.Copy(theCell).State().Mark; got != want {
			t.Errorf("after %q the home has applied %v, want %v", steps, got, want)
		}
	}
	r.write("x", false)
	applied("run 100ms\nisolate\nplan a a c\ntell a c\nrun 100ms", cell.Mark{Epoch: 5, Position: 2})
	applied("isolate\nplan a a d\ntell a b d\nrun 1ms\nstall a\nrun 2s", cell.Mark{Epoch: 5, Position: 2})
	applied("unstall a\nrun 200ms", cell.Mark{Epoch: 9, Position: 4})
}
