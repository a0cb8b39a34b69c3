package admin

import (
	"fmt"
	"slices"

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
	var sites []string
	for _, store := range s.Stores {
		if store.Alive && store.Mode == failover.ModeActive && !store.Unused && !slices.Contains(sites, store.Site) {
			sites = append(sites, store.Site)
		}
	}
	if len(sites) != 2 {
		return ""
	}
	return fmt.Sprintf("only sites %s and %s have stores that are up and take copies, so no cell can get a spare. "+
		"Every write is on both, and losing either would stop all writes", sites[0], sites[1])
}
