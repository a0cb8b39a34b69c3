package appkit

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestCallsAndMessagesFollowTheClustersRegions(t *testing.T) {
	c := newCluster(t, jobs.In(cellgate.Regions{{Name: "eu", Cells: 1}, {Name: "us", First: 1, Cells: 254}, {First: 255, Cells: 1}}))
	c.work("eu:ada", job{To: []string{"eu:bob", "cy"}, Next: &job{}})
	c.upgrade(c.store) // The message is read back from the state.
	c.expectRuns(2, map[string]int{"eu:ada": 1, "eu:bob": 1, "cy": 1})
	if used := slices.Sorted(maps.Keys(c.states)); !slices.Equal(used, []cellgate.Cell{0, 255}) {
		t.Errorf("cells %v were used", used)
	}
}
