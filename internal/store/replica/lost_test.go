package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestALostWriteIsListedAfterItsEntryIsTrimmed(t *testing.T) {
	if knownbug.Shows(t, "the lost write is not listed") {
		return
	}
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	out := s.play(t, strings.ReplaceAll("isolate; plan a a b; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 200ms; "+
		"write a x; run 200ms; cut c; write a y; run 200ms; trim a; run 100ms; cut a b; heal c; "+
		"isolate; plan c c d forced base=2; tell c; run 100ms; open; tell a", "; ", "\n"))
	if !strings.Contains(out, "a sets aside") {
		t.Fatalf("nothing was lost:\n%s", out)
	}
	if !strings.Contains(out, "lost: 5/3") {
		t.Fatalf("the lost write is not listed:\n%s", out)
	}
}
