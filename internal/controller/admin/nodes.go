package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

const (
	// A node whose certificate has less than restartMargin left may not get through a restart.
	restartMargin = time.Hour
	renewalMargin = 21 * 24 * time.Hour
	// maxFailedShare is under the share of the requests that one store of sixty gets.
	maxFailedShare = 0.01
)

// Node is what a member, a store, a router or all of a site's gateways say of themselves.
type Node struct {
	Name string    `json:"name"`
	Role cell.Role `json:"role"`
	Site string    `json:"site"`
	// HostRouter marks the router of a gateways' host.
	HostRouter bool `json:"host_router,omitempty"`
	// Of the Configured processes, Reporting have been heard in the last seconds. The
	// fields below speak only of those. Ready counts gateways whose /readyz passes,
	// and is 1 for a router that can reach the cells.
	Configured int `json:"configured"`
	Reporting  int `json:"reporting"`
	Ready      int `json:"ready"`
	// AgeMillis is the most time for which the word of a member, a store or a router has been kept.
	AgeMillis int64 `json:"age_ms"`
	// Versions counts the processes that run each version of the program.
	Versions map[string]int `json:"versions"`
	// Supports is the latest cluster version that they are all known to support, and ClusterVersion the latest that all have
	// taken. Outdated names some of the gateways that hold Supports down.
	Supports       version.Version `json:"supports,omitempty"`
	ClusterVersion version.Version `json:"cluster_version,omitempty"`
	Outdated       []string        `json:"outdated,omitempty"`
	// ReloadFailed counts the processes that have refused the files on their disks.
	ReloadFailed int `json:"reload_failed"`
	// CertificateSeconds is the time until the first certificate in use runs out.
	CertificateSeconds int64 `json:"certificate_seconds"`
	// ArchiveKey is the id of the last key in the file of a member or a store, if it has said.
	ArchiveKey string `json:"archive_key_id,omitempty"`
	// ClockSkewMillis is how far the wall clock of a member or a store is ahead of the cluster's time, if it has said.
	ClockSkewMillis *int64 `json:"clock_skew_ms,omitempty"`
	// Unreached lists the stores that are up, and to which none of the processes has a connection.
	Unreached []string `json:"unreached,omitempty"`
	// TakesPart marks a member that has joined the others, and UnreachedMembers lists such members to which this one has no connection.
	TakesPart        bool     `json:"takes_part,omitempty"`
	UnreachedMembers []string `json:"unreached_members,omitempty"`
	// Connecting says that Unreached leaves out a store, since that or the node's site has only just come back.
	Connecting bool `json:"connecting,omitempty"`
	// Overrides has the flags with which the process departs from its configuration.
	Overrides string `json:"overrides,omitempty"`
	// Twice says that two processes run under this name.
	Twice bool `json:"twice"`
	// Stalls has the longest among a store's homes.
	Stalls []Stall `json:"stalls,omitempty"`
	// FailingTimers has the cells, among those, with a timer that fails each time that it is fired.
	FailingTimers []int   `json:"failing_timers,omitempty"`
	History       History `json:"history,omitzero"`
}

// nodes names the nodes whose reports show a fault.
func nodes(fault string, faulty func(Node) bool) func(*Status) string {
	return func(s *Status) string {
		var names []string
		for _, n := range s.Nodes {
			if n.Reporting > 0 && faulty(n) {
				names = append(names, n.Name)
			}
		}
		if names == nil {
			return ""
		}
		return fault + ": " + some(names)
	}
}

// expiresIn is true of a node whose certificate runs out after one time, and by another.
func expiresIn(after, by time.Duration) func(Node) bool {
	return func(n Node) bool {
		return n.CertificateSeconds > int64(after.Seconds()) && n.CertificateSeconds <= int64(by.Seconds())
	}
}

// gatewayTotals counts the gateways of all sites.
func (s *Status) gatewayTotals() (configured, reporting, ready int) {
	for _, n := range s.Nodes {
		if n.Role == cell.RoleGateway {
			configured, reporting, ready = configured+n.Configured, reporting+n.Reporting, ready+n.Ready
		}
	}
	return configured, reporting, ready
}

// noGateway gives the benefit of the doubt to a gateway that subscribes to routes
// but does not report, as its site's member may be down.
func noGateway(s *Status) string {
	switch _, reporting, ready := s.gatewayTotals(); {
	case s.Gateways.Count == 0:
		return "no gateway is running, or none reaches the cluster"
	case ready == 0 && reporting >= s.Gateways.Count:
		return "no gateway is ready"
	}
	return ""
}

// ExpectedGateways also counts the configured gateways that are down or cut off.
func (s *Status) ExpectedGateways() int {
	configured := 0
	for _, n := range s.Nodes {
		if n.Role == cell.RoleGateway {
			configured += n.Configured
		}
	}
	return max(configured, s.Gateways.Count)
}

func gatewaysMissing(s *Status) string {
	var short []string
	for _, n := range s.Nodes {
		if n.Role == cell.RoleGateway && n.Ready < n.Configured {
			short = append(short, fmt.Sprintf("%d of the %d %s", n.Configured-n.Ready, n.Configured, n.Name))
		}
	}
	if short == nil {
		return ""
	}
	return "not known to be ready: " + some(short)
}

func requestsFailing(s *Status) string {
	if s.FailedShare <= maxFailedShare {
		return ""
	}
	return fmt.Sprintf("gateways have answered at least %.0f%% of requests with 429 or 5xx for several seconds", 100*s.FailedShare)
}

// unreported keeps silence from passing for health. Other rules speak of what is down.
func unreported(s *Status) string {
	var names []string
	for _, n := range s.Nodes {
		up := slices.ContainsFunc(s.Stores, func(store Store) bool { return store.Name == n.Name && store.Alive })
		if n.Reporting == 0 && (up || n.Role == cell.RoleController) {
			names = append(names, n.Name)
		}
	}
	if names == nil {
		return ""
	}
	return "no word on the certificates and files of " + some(names)
}

// storesUnreached names the store that most nodes cannot reach, as the likeliest to be at fault.
func storesUnreached(s *Status) string {
	var worst Node
	var from []string
	for _, store := range s.Nodes {
		var names []string
		for _, n := range s.Nodes {
			if slices.Contains(n.Unreached, store.Name) {
				names = append(names, n.Name)
			}
		}
		if len(names) > len(from) {
			worst, from = store, names
		}
	}
	if from == nil {
		return ""
	}
	detail := fmt.Sprintf("%s is up, but has no connection from %s", worst.Name, some(from))
	if worst.Overrides != "" {
		return detail + "; it was started with " + worst.Overrides
	}
	return detail + "; check its address, the firewalls, and that all have the same cluster.yaml"
}

// membersUnreached needs the word of both ends, since one's report may be from before the other's restart.
func membersUnreached(s *Status) string {
	var cuts []string
	members := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.UnreachedMembers == nil })
	for i, a := range members {
		for _, b := range members[i+1:] {
			if slices.Contains(a.UnreachedMembers, b.Name) && slices.Contains(b.UnreachedMembers, a.Name) {
				cuts = append(cuts, a.Name+" to "+b.Name)
			}
		}
	}
	if cuts == nil {
		return ""
	}
	return "a member must reach three others to start again, and there is no connection from " + some(cuts) + "; check the firewalls"
}
