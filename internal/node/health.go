package node

import (
	"context"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const healthEvery = time.Second

var ownVersion = Build().Version

// Health describes this process for `cellgate status`.
func (n *Node) Health(connected func(cell.NodeID) bool) msg.Health {
	credentials := n.Credentials()
	h := msg.Health{
		Processes: 1, Started: n.started.UnixNano(), Overrides: describeOverrides(n.configured, n.Self), Rollout: n.rollout(),
		Builds:   []msg.Build{{Version: ownVersion, Processes: 1}},
		Supports: version.Newest, Version: n.ClusterVersion(),
		Expires: min(credentials.Certificate.Leaf.NotAfter.Unix(), credentials.AuthorityExpiry.Unix()),
	}
	if n.ReloadFailure() != "" {
		h.ReloadFailed = 1
	}
	if !n.Self.Role.KeepsData() && len(n.Config().Layout(n.Self).SiteRouters) > 0 {
		return h // It dials no store. The site's routers say which they miss.
	}
	peers := n.Config().Topology().Stores()
	if n.Self.Role == cell.RoleController {
		peers = n.Config().Topology().Nodes
	}
	for _, peer := range peers {
		if peer.ID != n.Self.ID && !connected(peer.ID) && len(h.Unreached) < msg.MaxUnreached {
			h.Unreached = append(h.Unreached, peer.ID)
		}
	}
	return h
}

// ReportHealth tells every member of a store's or a member's Health, until ctx ends.
func (n *Node) ReportHealth(ctx context.Context, connected func(cell.NodeID) bool, tellMembers func(msg.Message)) {
	for range clock.Every(ctx, healthEvery) {
		h := n.Health(connected)
		keys, _ := n.Config().ArchiveKeys() // Whatever uses them reports that.
		h.Clock, h.ArchiveKeys = n.Clock.Reading(), lastKeys(keys)
		tellMembers(&h)
	}
}

// describeOverrides lists the flags that have changed a node's configuration.
func describeOverrides(configured, self config.Node) string {
	var flags []string
	note := func(flag, was, is string) {
		if was != is {
			flags = append(flags, flag+" "+is+" in place of "+was)
		}
	}
	note("--listen", configured.ListenAddress(), self.ListenAddress())
	note("--http", configured.HTTPListenAddress(), self.HTTPListenAddress())
	note("--data", configured.DataDir, self.DataDir)
	return strings.Join(flags, " and ")
}
