package detect

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// aggregatedGap is how much further apart the beats may be of a store that sends
	// them through aggregators. Every wait for it is that much longer.
	aggregatedGap = 200 * time.Millisecond
	// doubtSiteAfter keeps the stores of a silent site from being asked during its failover.
	doubtSiteAfter = time.Second
)

// Aggregated reports whether a store's beats come through aggregators in calm times.
func (d *Detector) Aggregated(id cell.NodeID) bool {
	s := d.byID[id]
	return s != nil && s.aggregated
}

// overdue is how long a store has been silent, beyond what aggregators explain.
func (d *Detector) overdue(s *store) time.Duration { return d.silence(&s.stream) - s.allowance() }

func (s *store) allowance() time.Duration {
	if s.aggregated {
		return aggregatedGap
	}
	return 0
}

// Doubted lists the aggregated stores that this member misses, or that another suspects.
func (d *Detector) Doubted() (ids []cell.NodeID) {
	for _, s := range d.stores {
		if !s.aggregated {
			continue
		}
		doubted := d.overdue(s) > minSitePatience
		for i := range d.members {
			if v := d.recentView(i); v != nil && !doubted {
				_, doubted = slices.BinarySearch(v.Stores, s.ID)
			}
		}
		if doubted && (!d.Suspects(s.Site) || d.silence(&d.sites[s.Site].all) > doubtSiteAfter) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}
