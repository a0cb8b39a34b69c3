package command

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxNamedNodes is the most nodes that a line on a version names.
const maxNamedNodes = 20

// printRouters prints nothing for a cluster that has none.
func printRouters(w io.Writer, s *admin.Status) {
	for _, level := range []struct {
		title   string
		ofHosts bool
	}{{"Routers", false}, {"Hosts' routers", true}} {
		var counts []string
		for _, site := range s.Sites {
			routers, ready := s.Routers(site.Name, level.ofHosts), 0
			for _, n := range routers {
				ready += n.Ready
			}
			if len(routers) > 0 {
				counts = append(counts, fmt.Sprintf("%d of %d at %s", ready, len(routers), site.Name))
			}
		}
		if counts != nil {
			fmt.Fprintf(w, "%s\tready: %s\n", level.title, strings.Join(counts, ", "))
		}
	}
}

// printVersions gives each version a line, which names its nodes unless all have the same.
func printVersions(w io.Writer, s *admin.Status) {
	names, counts := map[string][]string{}, map[string]int{}
	for _, n := range s.Nodes {
		for version, processes := range n.Versions {
			name := n.Name
			if n.Role == cell.RoleGateway {
				name = fmt.Sprint(processes, " of the ", name)
			}
			names[version], counts[version] = append(names[version], name), counts[version]+processes
		}
	}
	for _, version := range slices.Sorted(maps.Keys(names)) {
		fmt.Fprintf(w, "Version\t%s on %d nodes", strings.Trim(strconv.Quote(version), `"`), counts[version])
		if named := names[version]; len(names) > 1 {
			fmt.Fprint(w, ": ", strings.Join(named[:min(len(named), maxNamedNodes)], ", "), note(len(named) > maxNamedNodes, "and more that --json lists"))
		}
		fmt.Fprintln(w)
	}
}
