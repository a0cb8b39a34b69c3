package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Origin returns the highest origin that any copy has reported, if some of the records may need it. A force can
// go back to a state from before a restore, and only other cells then know what epochs its messages must pass.
func (b *Coordinator) Origin(records []cell.Record) (origin cell.Epoch) {
	if !slices.ContainsFunc(records, func(r cell.Record) bool { return r.Stuck || r.Forcing() }) {
		return 0
	}
	for _, s := range b.stores {
		for id := range s.reports {
			origin = max(origin, s.reports[id].Origin)
		}
	}
	return origin
}
