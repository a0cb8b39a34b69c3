package sim_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestCommandsSettle(t *testing.T) {
	from, n, trace := *first, *seeds/12, sim.Trace{}
	if *seed != 0 {
		from, n, trace = *seed, 1, sim.Trace{To: os.Stdout, Messages: *messages}
	}
	for seed := from; seed < from+n; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := sim.RunCommands(seed, trace).Violation; v != nil {
				t.Errorf("replay with -run CommandsSettle -seed=%d: %v", seed, v)
			}
		})
	}
}
