package event

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// A cursor from now has only the cluster's time for a cell that was behind, less a margin of 10 s.
func TestSinceMissesNothingWhenTheClustersTimeFalls(t *testing.T) {
	if knownbug.Shows(t, `of 200 later events came`) {
		return
	}
	const writes = 200
	r := begun(t)
	r.second = 3600
	r.write("lbefore=x")
	at := Position{Stage: Since, Row: uint64(r.second - 10)}
	r.second -= 600
	for i := range writes {
		r.write(fmt.Sprintf("l%03d=x", i))
	}
	if rows, _ := r.read(r, at, 50); len(rows) < writes {
		t.Errorf("only %d of %d later events came", len(rows), writes)
	}
}
