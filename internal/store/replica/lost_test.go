package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The next pair say only which pair that was.
func TestOnlyTheOldPairTellsOfAForceThatCostItNothing(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	out := s.play(t, strings.ReplaceAll("isolate; plan a a b; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 200ms; "+
		"write a x; run 400ms; cut a b; wipe b; isolate; plan c c d forced; tell c; run 100ms; open; tell a b c d", "; ", "\n"))
	const replaces = " notes that the force of epoch 7 replaces the pair of epoch 2\n"
	if want := "write a x: done x\nc" + replaces + "d" + replaces + "a notes that the force of epoch 7 cost it nothing\n"; out != want {
		t.Errorf("got:\n%swant:\n%s", out, want)
	}
}

func TestACopyThatMissedMoreForcesThanARecordHoldsSetsItsLogAside(t *testing.T) {
	const force = "isolate; plan c c d forced; tell c d; run 500ms; open; tell c d; run 100ms; "
	for forces, want := range map[int]string{
		2: "a sets aside what the force of epoch 7 lost: 5/2\na sets aside what the force of epoch 11 may have lost: 2/1 5/2\n",
		3: "a sets aside what the force of epoch 11 may have lost: 2/1 5/2\na sets aside what the force of epoch 15 may have lost: 2/1 5/2\n",
	} {
		s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
		s.play(t, strings.ReplaceAll("isolate; plan a a b; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 200ms; "+
			"cut c; write a x; run 200ms; cut a b; heal c; "+strings.Repeat(force, forces)+"serve", "; ", "\n"))
		if got := s.play(t, "tell a\nrun 10ms\nserve\ntell a"); got != want {
			t.Errorf("after %d forces, got %q, want %q", forces, got, want)
		}
	}
}
