package backfill

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxSmall and maxLarge bound the fetches that run at once from one source. Twice as many
// run in all, so a source that has died cannot hold every turn.
const maxSmall, maxLarge = 32, 4

// sourcesLocked counts the stores that have something to send to this fetch, or to another as urgent.
func (f *fetch) sourcesLocked() int {
	sources := append(make([]cell.NodeID, 0, 2*maxLarge), f.from)
	for _, other := range f.service.mu.fetches {
		if other.urgent == f.urgent && !other.resting && !slices.Contains(sources, other.from) {
			sources = append(sources, other.from)
		}
	}
	return len(sources)
}

// hasTurnLocked reports whether few enough fetches are ahead of this one. A small
// one ignores the large. A large one counts them all, since any that seems small
// may be about to learn otherwise. No turn is held, so an urgent fetch overtakes
// at once.
//
// The sources share the large turns evenly. Each has only so much to spare, and
// one source's cells are mostly wanted together, so in mere order they would work one at a time.
func (f *fetch) hasTurnLocked(sources int) bool {
	room, share := 2*maxSmall, maxSmall
	if f.large {
		room = 2 * maxLarge
		share = min(max(room/sources, 1), maxLarge)
	}
	aheadAt := make(map[cell.NodeID]int)
	for _, other := range f.service.mu.fetches {
		if f.large && !f.urgent && other.urgent && !other.resting {
			return false
		}
		ahead := other.urgent && !f.urgent || other.urgent == f.urgent && other.order < f.order
		if ahead && (f.large || !other.large) && !other.resting && aheadAt[other.from] < share {
			aheadAt[other.from]++
			room--
		}
	}
	return room > 0 && aheadAt[f.from] < share
}
