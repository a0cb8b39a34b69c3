package node

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestMemoryFollowsTheLeastLimit(t *testing.T) {
	const gib = 1 << 30
	none, machine := func() (uint64, error) { return 0, memlimit.ErrNoLimit }, memlimit.Limit(64*gib)
	for name, tc := range map[string]struct{ got, want int64 }{
		"the machine":    {leastMemory(math.MaxInt64, none, machine), 64 * gib},
		"a cgroup":       {leastMemory(math.MaxInt64, memlimit.Limit(16*gib), machine), 16 * gib},
		"GOMEMLIMIT":     {leastMemory(6*gib, none, machine), 8 * gib},
		"none are known": {leastMemory(math.MaxInt64, none, none), assumedBytes},
	} {
		if tc.got != tc.want {
			t.Errorf("%s: %d bytes, want %d", name, tc.got, tc.want)
		}
	}
}
