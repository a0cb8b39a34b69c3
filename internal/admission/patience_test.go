package admission

import (
	"slices"
	"testing"
	"time"
)

func TestHangUpsFollowTheLatestEvidence(t *testing.T) {
	const ms = time.Millisecond
	var h HangUps
	for _, c := range []struct {
		wait time.Duration
		gone bool
		want time.Duration
	}{
		{500 * ms, false, assumedPatience}, {500 * ms, true, 375 * ms},
		{760 * ms, false, 375 * ms}, // Its close is late.
		{1000 * ms, false, 4900 * ms}, {250 * ms, true, 125 * ms},
	} {
		if h.Saw(c.wait, 250*ms, c.gone); h.Patience() != c.want {
			t.Errorf("after %+v, the patience is %v", c, h.Patience())
		}
	}
}

func TestStormDoesNotBuryADeclaredPatientCaller(t *testing.T) {
	var q Queue[int]
	for i := range 100 {
		patience := StaleWait
		if i == 50 {
			patience = mostPatience
		}
		q.Push(time.Duration(i)*time.Millisecond, 1, 1, time.Minute, patience, i)
	}
	if order := popAll(&q, time.Second); order[0] != 99 || !slices.Contains(order[:3], 50) {
		t.Errorf("the first to go were %v", order[:3])
	}
}
