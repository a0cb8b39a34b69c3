package pace

import (
	"testing"
	"time"
)

func TestWindowFollowsLoadAndCores(t *testing.T) {
	for _, tc := range []struct {
		load  float64
		cores int
		want  time.Duration
	}{{0.05, 1, 0}, {0.35, 1, Store / 2}, {0.6, 1, Store}, {1, 1, 2 * Store}, {0.6, 4, Store / 4}} {
		w := New(Store)
		if w.adjust(tc.load, tc.cores); w.Get().Round(time.Microsecond) != tc.want {
			t.Errorf("%+v gives %v", tc, w.Get())
		}
		for range 5 * time.Second / sampleEvery {
			w.adjust(0, tc.cores)
		}
		if w.Get() > Store/100 {
			t.Errorf("%+v: still %v after five idle seconds", tc, w.Get())
		}
	}
}

func TestOtherProgramsCountAsLoad(t *testing.T) {
	before := reading{at: time.Unix(0, 0)}
	if load := (reading{at: time.Unix(1, 0), all: 1, idle: 0.25}).loadSince(before); load != 0.75 {
		t.Errorf("the load is %v", load)
	}
}
