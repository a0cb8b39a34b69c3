package sim

import "testing"

// One member is down, one boots for seconds behind a cut, and a third then loses its disk.
func TestAFoundingOnOldAnswersLosesNoRecord(t *testing.T) {
	if v := Run(DamagedFills+700591, Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}
