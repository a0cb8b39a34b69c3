package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A site whose links are slow or lose many packets still reaches the others, but its gateways fail requests that any other
// site's would serve. Their share of failures cannot show that: closed cells or an overload raise it everywhere, and a
// gateway that has been taken out has none. Nor can slow answers alone, as the whole network may be slow.
//
// The controller compares the sites, and takes the cells from one that stands out. So a site is remote if it has lost its
// cells, and most others are slow to answer it. Cells are always somewhere, so at least two sites are never remote.

const (
	// remoteTrip is longer than any sound way between two sites.
	remoteTrip = 300 * time.Millisecond
	// remoteRounds is how far the slow rounds of pings must lead the quick ones, and then the quick ones the slow.
	remoteRounds = 3
)

// remoteness decides whether the node's own site is too far from the others to be of use.
type remoteness struct {
	// pinged has the sites of the latest round, and quick those that have since answered within remoteTrip.
	pinged, quick cell.SiteSet
	slowRounds    int
	remote        bool
}

// weighRemoteness ends a round of pings and begins the next. A site that has cells sends none.
func (s *stores) weighRemoteness() {
	r := &s.remoteness
	if !s.lostCells() {
		*r = remoteness{}
		return
	}
	if 2*(r.quick&r.pinged).Count() < r.pinged.Count() {
		r.slowRounds = min(r.slowRounds+1, remoteRounds)
	} else {
		r.slowRounds = max(r.slowRounds-1, 0)
	}
	r.remote = r.slowRounds == remoteRounds || r.remote && r.slowRounds > 0
	r.pinged, r.quick = 0, 0
	for _, id := range s.ring {
		if contact := s.sites[id].contact; s.reachesAbroad(id) && contact != 0 {
			r.pinged.Add(id)
			l := s.link(contact)
			s.net.Send(l.addr, s.ping(s.pathOf(l)))
		}
	}
}

// lostCells reports whether nearly every cell is known to have its pair at other sites.
func (s *stores) lostCells() bool {
	kept := 0
	for i := 0; i < cell.Count && kept <= fewCells; i++ {
		if r := &s.routes[i]; r.Epoch == 0 || s.atOwnSite(r.Home) || s.atOwnSite(r.Standby) || s.atOwnSite(r.Second) {
			kept++
		}
	}
	return kept <= fewCells
}

func (s *stores) atOwnSite(store cell.NodeID) bool {
	l := s.links[store]
	return l != nil && l.site == s.layout.Site
}

// noteTrip takes the time of any ping.
func (s *stores) noteTrip(from msg.Addr, trip time.Duration) {
	if l := s.links[from.Node]; l != nil && l.site != cell.NoSite && trip-s.net.ownDelay() < remoteTrip {
		s.remoteness.quick.Add(l.site)
	}
}
