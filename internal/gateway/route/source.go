package route

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// sources are the members or stores from which a node without routers takes its routes.
type sources struct {
	// own is the source in this site. other is used while that is silent, or is zero.
	own, other cell.NodeID
	// feeder is the source that routes last came from. counter is the one source that was last asked to count
	// this node's gateways for status.
	feeder, counter cell.NodeID
	// ownSilent and otherSilent say that nothing has come since the last pulse.
	ownSilent, otherSilent bool
}

func (s *stores) heardRoutes(from cell.NodeID, _ *msg.Routes) {
	p := &s.sources
	switch from {
	case p.own:
		p.ownSilent, p.feeder = false, from
	case p.other:
		p.otherSilent = false
		if p.ownSilent {
			p.feeder = from
		}
	default:
		return
	}
	if s.confirmAt != never {
		s.confirm() // At once, since waking again later would cost as much as the push did.
	}
}

// chooseSources falls back from the node's own source to one at another site,
// and from there to any store, each of which knows every route.
func (s *stores) chooseSources() {
	p := &s.sources
	switch {
	case !p.ownSilent:
		p.other = 0
	case p.otherSilent:
		if own := s.sites[s.layout.Site].stores; p.own.Role() == cell.RoleStore {
			p.own = own[(slices.Index(own, p.own)+1)%len(own)]
		}
		p.other = s.drawSource(s.siteAfter(1 + s.rand.IntN(len(s.ring)-1)))
		if store := s.anyStore(func(cell.Site) bool { return true }); store != 0 && p.other.Role() == cell.RoleController {
			s.query(s.link(store).addr, nil)
		}
	}
	p.ownSilent, p.otherSilent = true, true
}

// refreshForSenders has a site's router ask a random store for all its routes. A gateway with no
// routers asks about each cell for which it holds requests. Behind routers it cannot, and a router
// does not see those requests. If the router's own source is behind too, nothing else would free them.
func (s *stores) refreshForSenders() {
	if _, router := s.owner.(*Router); !router {
		return
	}
	if store := s.anyStore(func(cell.Site) bool { return true }); store != 0 {
		s.query(s.link(store).addr, nil)
	}
}

// drawSource picks whom to subscribe to in a site. A member has the routes first. If many need
// them, the stores share the work of pushing, unless they are only one or two and there is a member.
func (s *stores) drawSource(site cell.Site) cell.NodeID {
	sources := s.layout.Topology.MembersAt(site)
	if there := s.sites[site].stores; sources == nil || len(there) > cell.FewStores && s.layout.Callers > fewCallers {
		sources = there
	}
	if len(sources) == 1 {
		return sources[0]
	}
	return sources[s.rand.IntN(len(sources))]
}

func (s *stores) confirm() {
	p := &s.sources
	all := []cell.NodeID{p.own, p.other, 0}
	if p.counter != p.feeder && !slices.Contains(all, p.counter) {
		all[2] = p.counter // It would go on counting until the subscription ran out.
	}
	for _, source := range all {
		if source != 0 {
			s.subscribeTo(source, p.feeder)
		}
	}
	p.counter, s.confirmAt = p.feeder, never
}

func (s *stores) collector() cell.NodeID { return s.layout.Topology.Collector(s.layout.Site) }
