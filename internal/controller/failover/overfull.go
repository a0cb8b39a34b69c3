package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
)

// A store exits when a write finds no room, so one that its cells' growth has taken into its reserve
// is relieved. Its spares go to other stores at once, and it erases each as soon as it is no longer
// named. If that is not enough it leaves its pairs, and those copies then go as spares too.

// shedSparesFor is how long an overfull store is given to make room by losing spares, which pauses no cell.
const shedSparesFor = 10 * time.Second

// fullness says whether a store has no room beyond its reserve, and since when.
type fullness struct {
	overfull   bool
	overfullAt time.Duration
}

// noteRoom follows a store's usage. One that is Full with room to spare has only refused a large copy.
func (s *store) noteRoom(now time.Duration) {
	if !s.overfull {
		s.overfullAt = now
	}
	s.overfull = s.beat.Full && s.freeBytes == 0
}

// limit is the most that a store may do for now.
func (d *round) limit(s *store) place.Limit {
	limit := d.state.settings.limit(s.Node)
	if s.overfull && d.now-s.overfullAt >= shedSparesFor {
		return min(limit, place.SparesOnly)
	}
	return limit
}
