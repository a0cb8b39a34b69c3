package admin

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Region is a region's cells and sites. An empty list stands for every site.
type Region struct {
	cell.Region
	Home  []string `json:"home"`
	Near  []string `json:"near"`
	Sites []string `json:"sites"`
	// AtHome counts the cells whose home is at one of Home. Outside counts those with a copy that
	// is not at one of Sites, as after a change of those.
	AtHome  int `json:"at_home"`
	Outside int `json:"outside"`
}

func outsideRegion(s *Status) string {
	var details []string
	for _, r := range s.Regions {
		if r.Outside > 0 {
			details = append(details, fmt.Sprintf("%d cells of region %s still have a copy at a site that it no longer lists", r.Outside, r.Name))
		}
	}
	return strings.Join(details, "; ")
}
