package sim

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// In this run a tenth of all reads miss in memory, however lately the row was fetched.
func TestAStandbyThatKeepsNoRowInMemoryStillTakesItsLog(t *testing.T) {
	if knownbug.Shows(t, `not enough for the first boot`) {
		return
	}
	if v := Run(127006407, Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}
