package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// These rules say what one more fault would cost. Three sites are left so by the loss of one.

func noMemberToSpare(s *Status) string {
	if !s.FromLeader() || s.MembersHeard() != cell.Quorum {
		return ""
	}
	return "only three members take part. If one of them stops or even restarts, cells go on serving, but none can fail over " +
		"until a fourth runs: bring one back, or move one to a site that is up with `cellgate apply SITES.yaml`"
}

func noThirdSite(s *Status) string {
	var details []string
	for _, r := range s.reaches(func(store Store) bool { return store.Mode == failover.ModeActive }) {
		switch {
		case len(r.sites) != 2:
		case r.region == "":
			return fmt.Sprintf("only sites %s and %s have stores that are up and take copies, so no cell can get a spare. "+
				"Every write is on both, and losing either would stop all writes", r.sites[0], r.sites[1])
		default:
			details = append(details, fmt.Sprintf("of the sites of region %s, only %s and %s have stores that are up and take copies, "+
				"so losing either would stop its writes", r.region, r.sites[0], r.sites[1]))
		}
	}
	return strings.Join(details, "; ")
}

// Outlasts reports whether a site's loss would leave a quorum of members, and two sites for every cell's pair.
// A store that is being drained counts, since a failover takes one if there is no other.
func (s *Status) Outlasts(lost string) bool {
	members := 0
	for _, n := range s.Nodes {
		if n.TakesPart && n.Site != lost {
			members++
		}
	}
	left := s.reaches(func(store Store) bool { return store.Site != lost })
	return members >= cell.Quorum && !slices.ContainsFunc(left, func(r reach) bool { return len(r.sites) < 2 })
}

// reach has the sites at which a region's cells can have copies, or with no region, any cell.
type reach struct {
	region string
	sites  []string
}

// reaches gives the whole cluster's, and then that of each region which is confined to some sites.
// It goes by the stores that are up, added and not retired, and that count.
func (s *Status) reaches(counts func(Store) bool) []reach {
	sites := sitesWith(s, func(store Store) bool { return store.Alive && !store.Unused && counts(store) })
	all := []reach{{sites: sites}}
	for _, r := range s.Regions {
		if len(r.Sites) > 0 {
			all = append(all, reach{r.Name, slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(r.Sites, site) })})
		}
	}
	return all
}
