package backfill

import (
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestSourcesShareTheLargeTurns(t *testing.T) {
	for _, want := range [][]int{{4}, {4, 4}, {2, 2, 2, 2}, {1, 1, 1, 1, 1, 1, 1, 1, 0, 0}} {
		s := new(Service)
		s.mu.fetches = make(map[cell.ID]*fetch)
		const cellsEach = 10
		for n := range cellsEach * len(want) {
			s.mu.fetches[cell.ID(n)] = &fetch{service: s, from: cell.NodeID(n / cellsEach), order: uint64(n), large: true}
		}
		got := make([]int, len(want))
		for _, f := range s.mu.fetches {
			if f.hasTurnLocked(f.sourcesLocked()) {
				got[f.from]++
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the sources have %v turns, want %v", got, want)
		}
	}
}
