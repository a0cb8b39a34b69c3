package sim

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A seed from WithRegions on draws regions as well as its sites. It is otherwise of the same kind as the seed so much lower.
const WithRegions = 2 * AnySites

// drawRegions gives all the cells in use but the last to regions, most of which are confined to three sites.
func (w *world) drawRegions() {
	if !w.withRegions {
		return
	}
	var named []cell.Region
	w.topology.Localities = map[string]cell.Locality{}
	for left := w.cells - 1; left > 0; {
		region, order := cell.Region{Name: fmt.Sprint("r", len(named)), Cells: 1 + w.rand.IntN(left)}, w.rand.Perm(w.sites)
		l := cell.Locality{Home: setOf(order[:pick(w, 1, 1, 2)]), Near: setOf(order[1:pick(w, 1, 3)]), Sites: setOf(order[:pick(w, 0, 3, 3, 3, min(4, w.sites))])}
		w.logf("region %s has %d cells, homes at %v, standbys at %v and copies at %v",
			region.Name, region.Cells, w.topology.NamesOf(l.Home), w.topology.NamesOf(l.Near), w.topology.NamesOf(l.Sites))
		w.topology.Localities[region.Name] = l
		named, left = append(named, region), left-region.Cells
	}
	w.regions = cell.NewRegions(named...)
	w.topology.Regions = w.regions
}

func setOf(ids []int) (sites cell.SiteSet) {
	for _, id := range ids {
		sites.Add(cell.Site(id))
	}
	return sites
}

// checkRegion demands that a record names no store at a site which the cell's region has never listed.
func (h *history) checkRegion(r cell.Record) {
	for _, s := range h.w.stores {
		if r.Names(s.ID) && !slices.ContainsFunc(h.w.siteChanges.files, func(t *cell.Topology) bool { return t.Locality(h.id).Allows(s.Site) }) {
			h.fail("outside-region", "%s is named in %s", s.Name, h.w.describe(r))
		}
	}
}
