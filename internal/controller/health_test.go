package controller

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestTwoProcessesAreToldFromARestartWhateverTheirClocks(t *testing.T) {
	for name, test := range map[string]struct {
		started []int64
		twice   bool
	}{
		"a restart":                             {[]int64{100, 100, 200, 200}, false},
		"restarts after the clock was set back": {[]int64{200, 200, 100, 100, 50}, false},
		"a second process":                      {[]int64{100, 200, 100}, true},
		"a second process on a slow clock":      {[]int64{200, 100, 200}, true},
		"three processes":                       {[]int64{100, 200, 300, 100}, true},
	} {
		var h healthReports
		for _, started := range test.started {
			h.hear(cell.FirstStore, &msg.Health{Started: started})
		}
		if twice := !h.byID[cell.FirstStore].twiceAt.Equal(time.Time{}); twice != test.twice {
			t.Errorf("%s: runs twice is %v", name, twice)
		}
	}
}

func TestAStallIsShownOnceWhileItsSenderMoves(t *testing.T) {
	const old, next = cell.FirstStore, cell.FirstStore + 1
	var h healthReports
	stalled := &msg.Health{Stalls: []msg.Stall{{From: 1, To: 2}}}
	shown := func(now time.Time) int { return len(h.of(old, now).Stalls) + len(h.of(next, now).Stalls) }
	began := time.Now()
	h.hear(old, stalled)
	h.hear(old, &msg.Health{})
	between := shown(began)
	h.hear(next, stalled)
	if after, later := shown(began), shown(time.Now().Add(2*stallLife)); between != 1 || after != 1 || later != 0 {
		t.Errorf("%d are shown between the homes' reports, %d after them, and %d once they have ended", between, after, later)
	}
}
