package backfill

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestOnlyAWholeSnapshotBringsItsSourcesLineage(t *testing.T) {
	withPair(t, func(p *pair) {
		fetched := func() cell.Lineage {
			for end := time.Now().Add(time.Minute); len(p.done) == 0 && time.Now().Before(end); time.Sleep(tick) {
				p.stores[target].service.Want(1, source, 5, true)
			}
			snapshot := (<-p.done).snapshot
			c, _ := p.stores[target].engine.Copy(1)
			p.must(c.Install(snapshot))
			return snapshot.Lineage()
		}
		p.fill(1, largeKeys, 5)
		earlier := cell.Ancestor{Store: cell.FirstStore + 9, Through: 2}
		c, _ := p.stores[source].engine.Copy(1)
		c.SaveDoubts(replica.Doubts{Lineage: cell.Lineage{earlier}})
		if got, want := fetched(), (cell.Lineage{earlier, {Store: source, Through: 5}}); !slices.Equal(got, want) {
			p.Errorf("a whole snapshot has the lineage %v, want %v", got, want)
		}
		p.grow(10)
		if got := fetched(); got != nil {
			p.Errorf("a difference has the lineage %v", got)
		}
	})
}
