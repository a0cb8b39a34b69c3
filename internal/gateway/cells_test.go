package gateway

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestTheTableOfCellsIsMadeOnceForEachChange(t *testing.T) {
	r := newRig(t, Options{})
	ask := func(want string) *cellTable {
		r.do(t, "GET /v1/cells", "").is(200, want)
		return r.cells.Load()
	}
	eventually(t, "the routes have come", func() bool { return r.shards.Route(255).Epoch == 5 })
	if first := ask(`"epoch":5,"state":"serving"`); ask(`"epoch":5`) != first {
		t.Error("it was made again with no change")
	}
	r.move(6, cell.Isolated, false)
	eventually(t, "the new routes have come", func() bool { return r.shards.Route(255).Epoch == 6 })
	ask(`"epoch":6,"state":"isolated"`)

	outdated := *r.cells.Load()
	outdated.topology, outdated.json = new(*outdated.topology), nil
	r.cells.Store(&outdated)
	ask(`{"site":"a"`)
}
