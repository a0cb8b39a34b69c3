package bench

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

func TestTheCostCountsRouters(t *testing.T) {
	r := Result{Report: new(check.Report), Cost: Cost{
		CPUSeconds: map[cell.Role]float64{cell.RoleStore: 3, cell.RoleRouter: 2},
		PeakBytes:  map[cell.Role]uint64{cell.RoleRouter: 20 << 20},
	}}
	r.Cost.divide(1e6)
	var out strings.Builder
	r.Print(&out)
	for _, want := range []string{"5.0 us (gateways 0.0, stores 3.0, controllers 0.0, routers 2.0)\n", "controller 0 MiB, router 20 MiB\n"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
