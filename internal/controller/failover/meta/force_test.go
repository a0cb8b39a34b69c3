package meta

import "testing"

// Members' logs hold summaries like these.
func TestStoredSummariesKeepTheirFloor(t *testing.T) {
	const plain = "force cell 0 onto the copy of c1, which ends at entry 2/1, with standby e1"
	const givenUp = plain + "; its pair had reached at least position 12"
	if got := WithReached(plain, 12); got != givenUp {
		t.Errorf("the summary is %q", got)
	}
	if reached, ok := reachedIn(givenUp); !ok || reached != 12 {
		t.Errorf("read %d, %t", reached, ok)
	}
	if reached, ok := reachedIn(plain); ok {
		t.Errorf("read %d from a force that gave nothing up", reached)
	}
}
