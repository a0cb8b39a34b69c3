package pace

import "testing"

func TestOnlyTheAllowedCoresAreSummed(t *testing.T) {
	const stat = `cpu  9 9 9 9 9 9 9 9 9 9
cpu0 7 7 7 7 7 7 7 7 7 7
cpu1 1 2 4 8 16 32 64 128 256 512
cpu12 1000 0 0 3000 0 0 0 0
intr 5 5 5 5 5
`
	if all, idle := sumCores(stat, func(core int) bool { return core != 0 }); all != 4255 || idle != 3024 {
		t.Errorf("got %v ticks, %v of them idle", all, idle)
	}
	if all, idle := coreTicks(); all == 0 || idle > all {
		t.Errorf("this machine has %v ticks, %v of them idle", all, idle)
	}
}
