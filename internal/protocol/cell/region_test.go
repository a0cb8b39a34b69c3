package cell

import (
	"slices"
	"strconv"
	"testing"
)

// Stored data depends on these cells.
func TestAnIDsCellNeverChanges(t *testing.T) {
	regions := NewRegions(Region{Name: "eu", Cells: 100}, Region{Name: "us", Cells: 150})
	for id, want := range map[string]ID{"eu:ann": 45, "eu:": 0, "us:eu:bob": 168, "ann": 253, "eu": 250, "EU:ann": 255, ":ann": 254, "euro:ann": 254} {
		if got := regions.CellOf(id); got != want || Regions(nil).CellOf(id) != Of(id) {
			t.Errorf("%q is in cell %d, not %d", id, got, want)
		}
	}
	for id, account := range regions.Accounts("x") {
		if int(regions.CellOf(account)) != id {
			t.Errorf("%q is not in cell %d", account, id)
		}
	}
}

func TestNumberedIDsSpreadEvenlyOverARegionOfAnySize(t *testing.T) {
	for _, cells := range []int{2, 42, 64, 128, 255} {
		regions, counts := NewRegions(Region{Name: "eu", Cells: cells}), make([]int, cells)
		for i := range 1000 * cells {
			counts[regions.CellOf("eu:user-"+strconv.Itoa(i))]++
		}
		if slices.Min(counts) < 850 || slices.Max(counts) > 1150 {
			t.Errorf("%d cells have from %d to %d ids", cells, slices.Min(counts), slices.Max(counts))
		}
	}
}
