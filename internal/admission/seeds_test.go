package admission_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// In these the stores wait 100 ms for a core.
func TestAStormEndsWithItsSurgeWhateverTheSeed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for stores, seeds := range map[shape]uint64{direct.at(1000): 20, small.at(200): 10} {
		for seed := uint64(1); seed <= seeds && !t.Failed(); seed++ {
			t.Log(stores.name, "seed", seed)
			expectStormToEndWithItsSurge(t, warmModel(stores, seed), 500*ms, 100*ms)
		}
	}
}

func TestSeedsThatHaveBeenHard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"a slight overload/seed=10":   TestSlightOverload,
		"a cut's backlog/seed=7":      TestBacklogOfACutDrainsAtNearlyFullStores,
		"a storm at a cut/seed=4":     TestStormAtACutEndsByItself,
		"a storm's end/seed=4":        TestAStormEndsWithItsSurge,
		"a lasting overload/seed=6":   TestLastingOverloadIsShedAndEnds,
		"bursts/seed=16":              TestBurstsAreNotRefused,
		"a caller who stays/seed=4":   TestACallerWhoStaysIsNotRefusedForOthersWhoLeft,
		"a feeble store/seed=4":       TestFeebleStoreGoesOnServing,
		"a feeble store/seed=15":      TestFeebleStoreGoesOnServing,
		"starved stores/seed=5":       TestStarvedStoresServeAllThatTheyCan,
		"a long wait/seed=15":         TestStoresThatWaitLongForACoreRefuseNoLoadThatTheyCanCarry,
		"throttled hosts/seed=6":      TestThrottledHostsServeAllThatTheyCan,
		"full throttled hosts/seed=3": TestThrottledHostsShareAFullStore,
		"2,000 gateways/seed=2":       TestThousandsOfGatewaysWithoutRoutersRecover,
	} {
		t.Run(name, test)
	}
}
