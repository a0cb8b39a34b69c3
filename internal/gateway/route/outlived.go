package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Gateways and routers keep nothing on disk, so they can outlive their cluster's records: if every member and store
// goes back to an earlier folder of the same incarnation, epochs go on beneath theirs.
// A source that is merely behind, as when it is
// cut off, had its table before the newer route was made. One whose table began after a route
// was learnt, and still lacks it, is of another history.
//
// To forget a route is as safe as to restart. But a true one may not be learnt again until the controller is
// back, so a table has an age only if it stems from a member with a leader.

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

// hearAge takes over the age of the first table that has one. A router that counted from its own
// start would pass off the routes of a source that is behind as another history.
func (u *uplink) hearAge(age time.Duration) {
	if age > 0 && !u.vouched {
		u.vouched, u.tableSince = true, u.now-age
	}
}

// tableAge is the age that a router gives its table, or zero if no source has vouched for it.
func (u *uplink) tableAge() time.Duration {
	if !u.vouched {
		return 0
	}
	return u.now - u.tableSince
}

// unchangedFor returns how long a router has had the newest of some routes. A gateway that counted from when
// it got them would take a lost history's for newer than the table that has replaced them.
func (u *uplink) unchangedFor(routes []cell.Route) (least time.Duration) {
	for i, route := range routes {
		if age := u.now - u.learntAt[route.Cell]; i == 0 || age < least {
			least = age
		}
	}
	return least
}

// agreementLasts outlasts the gap between a sound source's answers.
const agreementLasts = 2 * pulsePeriod

// noteAgreement takes a source's routes once they have been learnt.
func (u *uplink) noteAgreement(source cell.NodeID, m *msg.Routes) {
	if slices.ContainsFunc(m.Routes, func(r cell.Route) bool { return r.Epoch < u.routes[r.Cell].Epoch }) {
		delete(u.agreedAt, source)
	} else if m.Age > 0 {
		u.agreedAt[source] = u.now
	}
}

// epochsFor returns this node's epochs if a source may have gone back to an old folder, and otherwise nil.
func (u *uplink) epochsFor(source cell.NodeID) *cell.Epochs {
	if at, agreed := u.agreedAt[source]; u.epochSum == 0 || agreed && u.now-at < agreementLasts {
		return nil
	}
	epochs := new(cell.Epochs)
	for id := range epochs {
		epochs[id] = u.routes[id].Epoch
	}
	return epochs
}
