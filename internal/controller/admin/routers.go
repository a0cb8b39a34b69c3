package admin

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Routers returns the routers of a site: its own, or those of its gateways' hosts.
func (s *Status) Routers(site string, ofHosts bool) []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool {
		return n.Role != cell.RoleRouter || n.Site != site || n.HostRouter != ofHosts
	})
}

// faultyRouters describes those of some routers that are of no use.
func faultyRouters(routers []Node) (faults []string) {
	for _, n := range routers {
		switch {
		case n.Reporting == 0:
			faults = append(faults, n.Name+" is missing")
		case n.Ready == 0:
			faults = append(faults, n.Name+" is not ready")
		}
	}
	return faults
}

// reportingSites leaves out those whose routers cannot be heard, of which other rules speak.
func (s *Status) reportingSites() []Site {
	return slices.DeleteFunc(slices.Clone(s.Sites), func(site Site) bool { return !site.Alive || site.Unreported })
}

func routersDown(s *Status) string {
	var short []string
	for _, site := range s.reportingSites() {
		routers := s.Routers(site.Name, false)
		if faults := faultyRouters(routers); faults != nil {
			short = append(short, fmt.Sprintf("site %s has %d of its %d routers (%s)", site.Name, len(routers)-len(faults), len(routers), some(faults)))
		}
	}
	return some(short)
}

func hostRoutersDown(s *Status) string {
	var faults []string
	for _, site := range s.reportingSites() {
		// A host's router is heard, and is ready, only through one of the site's.
		if own := s.Routers(site.Name, false); len(faultyRouters(own)) < len(own) {
			faults = append(faults, faultyRouters(s.Routers(site.Name, true))...)
		}
	}
	return some(faults)
}
