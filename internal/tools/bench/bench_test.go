package bench_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/bench"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// TestCutOfTheLeadersSite is the main job in small: real processes, real
// traffic, a cut, and every answer checked.
func TestCutOfTheLeadersSite(t *testing.T) {
	result, err := bench.Run(t.Context(), bench.Options{
		Dir:  labtest.Dir(t),
		Lab:  lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t)},
		Load: load.Options{Users: 1000, Rate: 200, ProbeEvery: 2 * time.Second},
		Cut:  bench.CutLeader, Duration: 2 * time.Second, CutFor: 4 * time.Second, Processes: 2,
	})
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	result.Print(&out)
	if !result.Passed() || result.Requests == 0 || result.Outages[0].Longest == 0 || !result.Cuts[0].LeaderThere {
		t.Error(out.String())
	}
}
