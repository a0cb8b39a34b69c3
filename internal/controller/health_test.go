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
