package pace

import (
	"testing"
	"time"
)

func TestStretchFollowsLoadAndProcesses(t *testing.T) {
	for _, tc := range []struct {
		load, perCore float64
		want          time.Duration
	}{{0.5, 20, 0}, {(roomy + packed) / 2, 20, 10 * turnGap}, {1, 20, 20 * turnGap}, {1, 0.5, turnGap / 2}, {1, 500, longestStretch}} {
		if got := stretchFor(tc.load, tc.perCore).Round(time.Microsecond); got != tc.want {
			t.Errorf("%+v gives %v", tc, got)
		}
	}
}

func TestAProcessThatIsLeftAloneHasNoStretch(t *testing.T) {
	s := Stretch{Processes: func() int { return 1 }, meter: NewMeter(), present: longestStretch}
	if got := s.Get(); got != 0 || s.meter != nil {
		t.Errorf("it is %v, and the meter %v", got, s.meter)
	}
}
