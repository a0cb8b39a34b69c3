package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestCellsFailOverFromStoresThatAreOutOfDisk(t *testing.T) {
	for name, tc := range map[string]struct {
		full, down string
		stay       bool
	}{
		"one store":           {full: "a"},
		"both of a pair":      {full: "ab"},
		"beside a lost site":  {full: "a", down: "d"},
		"with nowhere better": {full: "abcde", stay: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t}
			s.lines("new stores=1", "run 3s", "ask hold reason=work for=1h")
			for _, p := range s.stores {
				p.exhausted, p.down = strings.Contains(tc.full, siteNames[p.Site]), strings.Contains(tc.down, siteNames[p.Site])
			}
			var before [cell.Count]cell.Epoch
			for id := range before {
				before[id] = s.state.Record(cell.ID(id)).Epoch
			}
			s.run(6 * time.Second)
			for id, was := range before {
				r := s.state.Record(cell.ID(id))
				refuses := s.store(r.Home.Store).exhausted || s.store(r.Standby.Store).exhausted
				if !r.State.Active() || refuses != tc.stay || tc.stay && r.Epoch != was {
					t.Fatalf("from epoch %d, the cell has come to %+v", was, r)
				}
			}
		})
	}
}

// mustTakeWrites demands that no cell is closed, or paired on a store that is out of disk.
func (c *cluster) mustTakeWrites() {
	c.tb.Helper()
	for id := range cell.Count {
		if r := c.state.Record(cell.ID(id)); !r.State.Active() || c.store(r.Home.Store).exhausted || c.store(r.Standby.Store).exhausted {
			c.tb.Fatalf("this cell takes no writes: %+v", r)
		}
	}
}

func TestCellsLeaveAStoreThatIsOutOfDiskForOnesInTheirReserve(t *testing.T) {
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	for i, s := range c.stores {
		s.exhausted, s.inReserve = i == 0, i > 0
	}
	c.run(4 * time.Second)
	c.mustTakeWrites()
}

func TestAStoreThatWasOutOfDiskTakesOverAsSoonAsItHasRoom(t *testing.T) {
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	c.stores[0].exhausted = true
	c.run(9 * time.Second)
	for i, s := range c.stores {
		s.exhausted = i > 1
	}
	c.run(6 * time.Second)
	c.mustTakeWrites()
}
