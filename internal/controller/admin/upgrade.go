package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Upgrade says how far a cluster is from its next version.
type Upgrade struct {
	Version version.Version `json:"version"`
	// Next is left out if neither a node nor the caller runs a program that supports a later version.
	Next version.Version `json:"next,omitempty"`
	// Waiting has the nodes that are not known to support Next, other than retired stores.
	Waiting []WaitingNode `json:"waiting"`
}

// WaitingNode is a node, or some of a site's gateways, that an upgrade waits for.
type WaitingNode struct {
	Name string    `json:"name"`
	Role cell.Role `json:"role"`
	// Silent says that it has not reported.
	Silent bool   `json:"silent"`
	Reason string `json:"reason"`
}

// Upgrade compares the nodes' programs with the cluster's version.
func (s *Status) Upgrade() Upgrade {
	u := Upgrade{Version: s.Version.OrFirst(), Waiting: []WaitingNode{}}
	if u.Version >= version.Newest && !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Supports > u.Version }) {
		return u
	}
	u.Next = u.Version + 1
	for _, n := range s.Nodes {
		if s.isRetired(n.Name) {
			continue
		}
		if n.Reporting < n.Configured {
			u.Waiting = append(u.Waiting, WaitingNode{n.silentName(), n.Role, true, "is not reporting"})
		}
		if n.Reporting == 0 || n.Supports >= u.Next {
			continue
		}
		names, reason := []string{n.Name}, "runs an earlier program"
		switch {
		case len(n.Outdated) > 0:
			names = n.Outdated
		case s.Version == 0 && n.Role != cell.RoleController:
			reason = "cannot be told until a member has been upgraded"
		case !n.Role.KeepsData():
			reason += ", or reports through a router or a member that does"
		}
		for _, name := range names {
			u.Waiting = append(u.Waiting, WaitingNode{name, n.Role, false, reason})
		}
	}
	return u
}

// Upgrade asks the leader. If that is on b12e7723, which does not keep what the nodes support, it asks a member that does.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	s, err := c.LeaderStatus(ctx)
	if err != nil {
		return Upgrade{}, err
	}
	return c.upgradedView(ctx, s).Upgrade(), nil
}

// upgradedView returns s unless its member is on b12e7723, and then the view of one that is not, if any answers.
func (c *Client) upgradedView(ctx context.Context, s *Status) *Status {
	if s.Version != 0 {
		return s
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, n := range s.Nodes {
		if other := new(Status); n.TakesPart && c.call(ctx, n.Name, http.MethodGet, "/v1/status", nil, other) == nil && other.Version != 0 {
			return other
		}
	}
	return s
}

// requireUpgraded is upgradedView for a call that b12e7723 lacks.
func (c *Client) requireUpgraded(ctx context.Context, s *Status) (*Status, error) {
	s = c.upgradedView(ctx, s)
	if s.Version == 0 {
		return nil, errors.New("this needs an upgraded controller member, and all that answer run an earlier program; see `cellgate upgrade status`")
	}
	return s, nil
}

// Check refuses to finalize an upgrade that would shut out a node.
func (u Upgrade) Check(req failover.Request) error {
	var obstacles []string
	remedy := "; if those gateways and routers are stopped, pass --ignore-silent"
	for _, w := range u.Waiting {
		ignorable := w.Silent && !w.Role.KeepsData()
		if !ignorable {
			remedy = "; see `cellgate upgrade status`"
		}
		if !ignorable || !req.IgnoreSilent {
			obstacles = append(obstacles, w.Name+" "+w.Reason)
		}
	}
	if obstacles == nil {
		return nil
	}
	detail := fmt.Sprintf("not every node is known to support version %d: %s%s", u.Next, some(obstacles), remedy)
	return &Problem{Status: http.StatusConflict, Code: string(failover.CodeNotNow), Detail: detail}
}

// CheckFinalize is the leader's own check of a request to finalize.
func (s *Status) CheckFinalize(req failover.Request) error { return s.Upgrade().Check(req) }

// CheckFound refuses to found a cluster on mixed programs, since it begins at the newest version.
func (s *Status) CheckFound(failover.Request) error {
	detail := nodes("a new cluster would shut these out, as they run an earlier program", func(n Node) bool {
		return n.Role.KeepsData() && n.Supports < version.Newest
	})(s)
	if detail == "" {
		return nil
	}
	return &Problem{Status: http.StatusConflict, Code: string(failover.CodeUnsafe), Detail: detail}
}

// Behind names the nodes that report, and have not yet taken a version.
func (s *Status) Behind(v version.Version) string {
	var names []string
	for _, n := range s.Nodes {
		if n.Reporting > 0 && n.ClusterVersion < v && !s.isRetired(n.Name) {
			names = append(names, n.Name)
		}
	}
	return some(names)
}

func upgradeUnfinalized(s *Status) string {
	if u := s.Upgrade(); u.Next != 0 && len(u.Waiting) == 0 && len(s.Nodes) > 0 && s.HasRecords() {
		return fmt.Sprintf("every node supports version %d, whose features wait for `cellgate upgrade finalize`", u.Next)
	}
	return ""
}
