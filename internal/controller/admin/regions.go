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
	// Remains names the stores at other sites whose disks still have any of its rows, or that fell silent before they said.
	Remains []string `json:"remains,omitempty"`
	// Unchecked names the stores at other sites that are running, and have not said.
	Unchecked []string `json:"unchecked,omitempty"`
}

const codeOutsideRegion = "outside_region"

// isLeaving reports whether copies of the region are moving, or rows of it are waiting to be erased.
func (r Region) isLeaving() bool { return r.Outside > 0 || r.Remains != nil }

func outsideRegion(s *Status) string {
	var details []string
	for _, r := range s.Regions {
		if r.Outside > 0 {
			details = append(details, fmt.Sprintf("%d cells of region %s still have a copy at a site that it no longer lists", r.Outside, r.Name))
		} else if r.Remains != nil {
			details = append(details, fmt.Sprintf("rows of region %s may remain on %s: a store erases them within a minute of running, but for what it has set aside", r.Name, some(r.Remains)))
		}
		if r.Unchecked != nil {
			details = append(details, fmt.Sprintf("rows of region %s may remain on %s: a store cannot tell while it starts, or until it is upgraded", r.Name, some(r.Unchecked)))
		}
	}
	return strings.Join(details, "; ")
}
