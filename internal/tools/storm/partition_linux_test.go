package storm_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// With spare CPU, a write that is caught by a partition takes up to 0.7 s. On starved stores it takes about 1 s, so
// that the row cut-at-60 passes only sometimes. This test has no such luck.
func TestStarvedStoresCarryWritesThroughAPartitionInTime(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `attempts failed, and every answer was right`) {
		return
	}
	got := newRig(t, transfers).measure(storm{usual: 0.75, peak: 0.75, hangUp: 7 * second / 10, cut: "e"})
	if failed := got.last().Failed; failed > 0 && !t.Failed() {
		t.Errorf("%d attempts failed, and every answer was right", failed)
	}
}
