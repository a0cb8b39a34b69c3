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
	}{{750 * ms, false, assumedPatience}, {500 * ms, true, 500 * ms}, {250 * ms, false, 500 * ms}, {750 * ms, false, 4900 * ms}, {250 * ms, true, 250 * ms}} {
		if h.Saw(c.wait, c.gone); h.Patience() != c.want {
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
