package place

import (
	"fmt"
	"hash/crc32"
	"testing"
)

// The sums in this file were made by 37f6551, which knew only five sites and no regions.

func TestFiveSitesWithoutRegionsKeepTheirPlacement(t *testing.T) {
	for _, c := range []struct {
		stores []int
		sum    uint32
	}{
		{[]int{1, 1, 1, 1, 1}, 0x809995d1},
		{[]int{2, 2, 2, 2, 2}, 0x5d77fe7c},
		{[]int{3, 3, 3, 3, 3}, 0x9ba5bd36},
		{[]int{16, 16, 16, 16, 16}, 0x734f85d7},
		{[]int{1, 2, 3, 4, 5}, 0x8498e3ab},
		{[]int{2, 0, 2, 2, 2}, 0x7bc0000a},
	} {
		table := Spread(fiveSites, storesAt(c.stores...), new(Table))
		if crc32.ChecksumIEEE(fmt.Append(nil, table)) != c.sum {
			t.Errorf("with %v stores the cells are placed differently", c.stores)
		}
	}
}

func TestWithoutRegionsEveryIDKeepsItsCell(t *testing.T) {
	var cells []byte
	for i := range 10_000 {
		for _, prefix := range []string{"user-", "eu:"} {
			cells = append(cells, byte(fiveSites.Regions.CellOf(fmt.Sprint(prefix, i))))
		}
	}
	if crc32.ChecksumIEEE(cells) != 0x89447c59 {
		t.Error("some ids are in other cells")
	}
}
