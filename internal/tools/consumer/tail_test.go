package consumer

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
)

func TestATailFindsGapsRepeatsAndDisorder(t *testing.T) {
	for _, c := range []struct {
		versions []uint64
		faults   int
	}{{[]uint64{7, 8, 0, 9}, 0}, {[]uint64{7, 9, 10}, 1}, {[]uint64{7, 7, 8}, 1}, {[]uint64{7, 9, 8}, 2}} {
		var tailed Tailed
		now, seen := time.Now(), map[uint64]uint64{}
		for i, version := range c.versions {
			tailed.take([]client.Event{{Account: "ann", Version: version, Time: now}, {Account: "bob", Version: uint64(i + 1), Time: now}}, seen, now)
		}
		if tailed.Faults != c.faults || (tailed.Err() != nil) != (c.faults > 0) || tailed.Delays.Total() != int64(2*len(c.versions)) {
			t.Errorf("%v gave %v", c.versions, tailed)
		}
	}
}
