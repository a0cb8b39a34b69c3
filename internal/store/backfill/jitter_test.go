package backfill

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The link has no limit, so no delay is of the window's making.
func TestAWindowOpensOnAnEmptyLinkWhoseDelayVaries(t *testing.T) {
	if knownbug.Shows(t, "the window is only") {
		return
	}
	var w congestionWindow
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(0, 0).Add(time.Second)
	for range 2000 {
		now = now.Add(10 * time.Millisecond)
		w.acknowledged(80*time.Millisecond+time.Duration(random.Int64N(int64(400*time.Millisecond))), pieceBytes, w.limit(now))
	}
	if w.bytes < maxWindowBytes/8 {
		t.Errorf("after 20 s the window is only %d bytes", w.bytes)
	}
}
