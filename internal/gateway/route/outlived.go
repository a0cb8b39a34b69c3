package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Gateways and routers keep nothing on disk, so they can outlive their cluster: after a restore
// into emptied nodes, epochs start again beneath theirs. A source that is merely behind, as when it is
// cut off, had its table before the newer route was made. One whose table began after a route
// was learnt, and still lacks it, is of another history.
//
// To forget a route is as safe as to restart. If it was right after all, the stores' refusals teach it again.

// minTableAge lets a source that has restarted catch up before its table counts.
const minTableAge = 3 * time.Second

// outlived reports whether the known route of a cell should give way to one that is no newer, from a table of some age.
func (u *uplink) outlived(route cell.Route, age time.Duration) bool {
	known := &u.routes[route.Cell]
	differs := route.Epoch < known.Epoch || route.Epoch == known.Epoch && route.Home != known.Home
	return differs && route.Epoch != 0 && age >= minTableAge && u.learntAt[route.Cell] < u.now-age
}

// forget drops a cell's route.
func (u *uplink) forget(id cell.ID) {
	u.epochSum -= uint64(u.routes[id].Epoch)
	u.routes[id], u.tableSince = cell.Route{}, u.now
}
