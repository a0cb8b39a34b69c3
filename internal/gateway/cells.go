package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// cellTable is the answer to GET /v1/cells, and all that it was made from. Making one takes as long
// as dozens of requests, and a loop that made hundreds in a turn would seem to have been paused.
type cellTable struct {
	routes   [cell.Count]cell.Route
	topology *cell.Topology
	json     []byte
}

// cellsJSON returns the present table, which must not be changed.
func (g *gateway) cellsJSON() []byte {
	routes, topology, table := g.routes(), g.config().Topology(), g.cells.Load()
	if table == nil || table.topology != topology || table.routes != routes {
		table = &cellTable{routes: routes, topology: topology}
		table.render(g.self.Site)
		g.cells.Store(table)
	}
	return table.json
}

func (c *cellTable) render(site cell.Site) {
	t := c.topology
	b := append(appendText(nil, `{"site":`, t.SiteNames[site]), `,"cells":[`...)
	for _, r := range c.routes {
		b = appendText(fmt.Appendf(b, `{"cell":%d,"epoch":%d`, r.Cell, r.Epoch), `,"state":`, r.State.String())
		b = append(appendText(appendText(b, `,"home":`, t.SiteNameOf(r.Home)), `,"standby":`, t.SiteNameOf(r.Standby)), "},"...)
	}
	b = append(bytes.TrimSuffix(b, []byte(",")), ']')
	if t.Regions != nil {
		regions, _ := json.Marshal(t.Regions) // They hold only numbers and text.
		b = append(append(b, `,"regions":`...), regions...)
	}
	c.json = append(b, '}')
}
