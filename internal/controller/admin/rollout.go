package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Rollout says how far the newest configuration has come.
type Rollout struct {
	// Revision is the newest that any node has, or the caller of Client.Status.
	Revision uint64 `json:"revision"`
	// Revisions has that of each member, store and router, and of the 16 gateways in each site that have the oldest.
	Revisions map[string]uint64 `json:"revisions"`
	// IDs has the id of each of those revisions, which tells two of one number apart.
	IDs map[string]string `json:"ids"`
	// Failures says why nodes ignore the files on their disks, for one gateway of a site at most.
	Failures []string `json:"failures"`
	// Refused names the machines that have left the configuration, and lately knocked.
	Refused []string `json:"refused"`
}

// configOld names every node that is not known to have the newest configuration.
func configOld(s *Status) string {
	r := s.Rollout
	var old, details []string
	byID := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(r.Revisions)) {
		if r.Revisions[name] < r.Revision {
			old = append(old, name)
		} else if id := r.IDs[name]; id != "" {
			byID[id] = append(byID[id], name)
		}
	}
	if names := s.unheard(); r.Revision > 1 && names != nil {
		details = append(details, fmt.Sprintf("not heard from, and so not known to have revision %d: %s", r.Revision, some(names)))
	}
	if len(byID) > 1 {
		fewest := slices.MinFunc(slices.Sorted(maps.Keys(byID)), func(a, b string) int { return len(byID[a]) - len(byID[b]) })
		details = append(details, fmt.Sprintf("on another revision %d than the rest, from another copy of init's folder: %s", r.Revision, some(byID[fewest])))
	}
	if old != nil {
		details = append(details, fmt.Sprintf("on a configuration older than revision %d: %s", r.Revision, some(old)))
	}
	return strings.Join(details, "; ")
}

// unheard names the nodes that have not reported, other than retired stores. Routers and gateways
// come first: their silence has no other finding while their site's member is down.
func (s *Status) unheard() []string {
	var stateless, others []string
	for _, n := range s.Nodes {
		switch {
		case n.Reporting >= n.Configured || s.isRetired(n.Name):
		case !n.Role.KeepsData():
			stateless = append(stateless, n.silentName())
		default:
			others = append(others, n.Name)
		}
	}
	return append(stateless, others...)
}

// silentName names the node, or counts those of a site's gateways that have not reported.
func (n Node) silentName() string {
	if n.Role == cell.RoleGateway {
		return fmt.Sprintf("%d of the %d %s", n.Configured-n.Reporting, n.Configured, n.Name)
	}
	return n.Name
}

func (s *Status) isRetired(name string) bool {
	return slices.ContainsFunc(s.Stores, func(store Store) bool { return store.Name == name && store.Mode == failover.ModeRetired })
}

func reloadFailed(s *Status) string {
	detail := nodes("running on older files, having refused those on disk", func(n Node) bool { return n.ReloadFailed > 0 })(s)
	if detail != "" && len(s.Rollout.Failures) > 0 {
		detail += fmt.Sprintf("; for one, %q", s.Rollout.Failures[0])
	}
	return detail
}

func machinesRefused(s *Status) string {
	if len(s.Rollout.Refused) == 0 {
		return ""
	}
	return "refused, as removed, revoked, too new for a node's cluster.yaml or too old for the cluster's version: " + some(s.Rollout.Refused)
}
