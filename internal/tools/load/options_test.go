package load

import (
	"testing"
	"time"
)

func TestStormKeepsToItsPartOfTheRun(t *testing.T) {
	part := Options{Users: 2, Storm: 5, StormFrom: 2 * time.Second, StormUntil: 4 * time.Second}
	whole := Options{Storm: 5}
	for second, want := range []bool{false, false, true, true, false} {
		if at := time.Duration(second) * time.Second; part.storming(at) != want || !whole.storming(at) {
			t.Errorf("at %s: part %t, whole %t", at, part.storming(at), whole.storming(at))
		}
	}
	if part.StormUntil = time.Second; part.Validate() == nil {
		t.Error("a storm that ends before it begins was accepted")
	}
}
