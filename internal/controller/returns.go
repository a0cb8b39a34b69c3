package controller

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// reconnectTime is how long nodes may take to dial one another after a start or a cut, and to say that they have.
const reconnectTime = 10 * time.Second

// returns has the time since which each store and site that is up has been so. A connection that one
// lacks within reconnectTime is no sign of a wrong address. It is for display: no decision rests on it.
type returns struct {
	stores map[cell.NodeID]time.Duration
	sites  map[string]time.Duration
}

func (r *returns) note(v view) {
	next := returns{map[cell.NodeID]time.Duration{}, map[string]time.Duration{}}
	for _, store := range v.Stores() {
		if !v.down(store.ID) {
			next.stores[store.ID] = cmp.Or(r.stores[store.ID], v.now)
		}
	}
	for site := range v.Sites().All {
		if name := v.SiteNames[site]; !v.member.Coordinator().SiteDead(site) {
			next.sites[name] = cmp.Or(r.sites[name], v.now)
		}
	}
	*r = next
}

// explain reports whether a return accounts for a missing connection from a site to a store.
func (r *returns) explain(now time.Duration, from string, to cell.NodeID) bool {
	return now-max(cmp.Or(r.sites[from], now), cmp.Or(r.stores[to], now)) < reconnectTime
}
