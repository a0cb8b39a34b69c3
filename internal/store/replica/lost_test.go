package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestOnlyTheOldPairTellsOfAForceThatCostItNothing(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	out := s.play(t, strings.ReplaceAll("isolate; plan a a b; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 200ms; "+
		"write a x; run 400ms; cut a b; wipe b; isolate; plan c c d forced; tell c; run 100ms; open; tell a b c d", "; ", "\n"))
	if want := "write a x: done x\na notes that the force of epoch 7 cost it nothing\n"; out != want {
		t.Errorf("got:\n%swant:\n%s", out, want)
	}
}
