package failover_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// The files were written by c6eda86: a cluster of ten stores with site c evacuated, and a drain of a1.
func TestReleasedStateOpensAndGoesOn(t *testing.T) {
	c := servingCluster(t, 2)
	c.newController()
	if err := c.state.Restore(must(os.ReadFile("testdata/c6eda86/snapshot"))); err != nil {
		t.Fatal(err)
	}
	c.addStore(0)
	a1, unused := c.stores[0], c.stores[10]
	before := c.state.Records()
	c.run(5 * time.Second)
	if !c.state.Evacuated(2) || !c.state.Added(a1.ID) || c.state.Added(unused.ID) || !slices.Equal(c.state.Records(), before) {
		t.Fatal("the restored cluster differs, or has moved cells")
	}

	must(c.state.Apply(must(os.ReadFile("testdata/c6eda86/drain"))))
	c.run(40 * time.Second)
	for _, r := range c.state.Records() {
		if status := c.coordinators[c.leader].Cell(c.now, c.wall(), c.state, r.Cell); !status.Settled || r.Names(a1.ID) || r.Names(unused.ID) {
			t.Fatalf("after the drain, cell %d is at %+v and waits for %v", r.Cell, r, status.Wait)
		}
	}
	again := failover.NewState()
	if err := again.Restore(c.state.Snapshot()); err != nil || again.Added(unused.ID) || again.Mode(a1.ID) != failover.ModeDraining {
		t.Errorf("a new snapshot gave %v, or lost the constraints", err)
	}
}
