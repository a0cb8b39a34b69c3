package node

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// outsiderLife is several times the longest pause between the dials of a node that is refused.
const outsiderLife = 5 * time.Second

// membership is the node's place among its cluster's incarnations.
type membership struct {
	// claim is that of stamp. It changes only once the data folder has the stamp.
	claim atomic.Pointer[incarnation.Claim]

	// version is that of stamp, and changes with claim.
	version atomic.Uint32

	// stamping is held while the stamp is written.
	stamping sync.Mutex

	mu    sync.Mutex
	stamp incarnation.Stamp
	// outsiders has the peers that last claimed another incarnation, by name. Only holders of the cluster's certificates get so far.
	outsiders map[string]outsider
}

type outsider struct {
	id incarnation.ID
	at time.Time
}

// Incarnation returns what the node tells its peers. It is cheap enough for each message.
func (n *Node) Incarnation() incarnation.Claim { return *n.membership.claim.Load() }

// ClusterVersion returns the latest version that the node knows its cluster to have. A member's or a store's
// folder is stamped with it. It is cheap enough for each message.
func (n *Node) ClusterVersion() version.Version { return version.Version(n.membership.version.Load()) }

// Advance stamps the node with a version that its cluster has committed, unless it has a later one.
func (n *Node) Advance(v version.Version) error {
	if v <= n.ClusterVersion() {
		return nil
	}
	return n.restamp(func(s incarnation.Stamp) incarnation.Stamp { return s.Advance(v) })
}

// Join stamps the node with an incarnation, unless it has one.
func (n *Node) Join(id incarnation.ID) error {
	return n.restamp(func(s incarnation.Stamp) incarnation.Stamp { return s.Join(id) })
}

// Greeting returns what the node tells a peer as they meet.
func (n *Node) Greeting() incarnation.Greeting {
	n.membership.mu.Lock()
	defer n.membership.mu.Unlock()
	return n.membership.stamp.Greeting()
}

// Recall notes what the records in a folder of an earlier release say of its incarnation. A member
// or a store calls it before it meets any peer. It calls records only for such a folder, and only once.
func (n *Node) Recall(records func() []cell.Record) error {
	return n.restamp(func(s incarnation.Stamp) incarnation.Stamp {
		return s.Recall(func() incarnation.Kinship { return incarnation.KinshipOf(records(), n.Config().Topology()) })
	})
}

// Upgrade stamps a folder of an earlier release with the incarnation that its cluster has drawn.
func (n *Node) Upgrade(id incarnation.ID) error {
	return n.restamp(func(s incarnation.Stamp) incarnation.Stamp { return s.Upgrade(n.Self.Role, id) })
}

// Meet takes the greeting of a peer that has proved its name.
func (n *Node) Meet(peer cell.NodeID, name string, theirs incarnation.Greeting) error {
	self := cmp.Or(n.Self.ID, cell.FirstGuest) // A gateway has no id of its own.
	err := n.restamp(func(s incarnation.Stamp) incarnation.Stamp { return s.Meet(self, peer, theirs) })
	m := &n.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.outsiders, name)
	if theirs.ID != incarnation.None && theirs.ID != m.stamp.ID {
		m.outsiders[name] = outsider{theirs.ID, time.Now()}
	}
	return err
}

// Outsiders names the members and stores that knock with an earlier incarnation than this node's or are
// strangers to it, and all that have a later one. Members and stores come first, since a finding has room for few names.
func (n *Node) Outsiders() (earlier, later []string) {
	m, cfg := &n.membership, n.Config()
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.outsiders, func(_ string, o outsider) bool { return time.Since(o.at) > outsiderLife })
	for name, o := range m.outsiders {
		switch _, keepsData := cfg.Topology().Named(name); {
		case o.id > m.stamp.ID && m.stamp.ID != incarnation.None:
			later = append(later, name)
		case o.id != m.stamp.ID && keepsData:
			earlier = append(earlier, name)
		}
	}
	withNames := func(names []string, ids []cell.NodeID) []string {
		for _, id := range ids {
			if peer, listed := cfg.Node(id); listed {
				names = append(names, peer.Name)
			}
		}
		guest := func(name string) int {
			if _, keepsData := cfg.Topology().Named(name); keepsData {
				return 0
			}
			return 1
		}
		slices.SortFunc(names, func(a, b string) int { return cmp.Or(guest(a)-guest(b), cmp.Compare(a, b)) })
		return slices.Compact(names)
	}
	return withNames(earlier, m.stamp.Strangers), withNames(later, m.stamp.SupersededBy)
}

// forgetDeparted ends the word of the stores that have left the configuration, as they can never take it back.
func (n *Node) forgetDeparted() error {
	return n.restamp(func(s incarnation.Stamp) incarnation.Stamp {
		return s.Without(func(id cell.NodeID) bool {
			return slices.ContainsFunc(n.sources.inUse.config.Retired, func(r config.Retired) bool { return r.ID == id })
		})
	})
}

func (n *Node) saveStamp(s incarnation.Stamp) error {
	err := n.UseFile(StampFile, func() error { return writeStamp(n.Self.DataDir, ownerOf(n.Config().ID, n.Self), s) })
	if err != nil {
		return fmt.Errorf("stamp the data folder: %w", err)
	}
	return nil
}

func (n *Node) restamp(change func(incarnation.Stamp) incarnation.Stamp) error {
	m := &n.membership
	m.stamping.Lock()
	defer m.stamping.Unlock()
	was, next := m.stamp, change(m.stamp)
	if next.Equal(was) {
		return nil
	}
	if n.Self.Role.KeepsData() {
		if err := n.saveStamp(next); err != nil {
			return err
		}
	}
	m.set(next)
	if was.Vouched && !next.Vouched {
		_ = os.Remove(filepath.Join(n.Self.DataDir, AdmitFile)) // It means nothing in a stamped folder.
	}
	if next.Version > was.Version {
		n.Log.Info("the cluster's version has risen", "cluster_version", next.Version)
	}
	switch claim := next.Claim(); {
	case claim == was.Claim():
	case len(next.Strangers) > 0:
		n.Log.Error("another node's data folder has no record in common with this one, and either may be from before a restore, so this node takes no part; see `status`")
	case claim.Superseded && claim.ID == incarnation.Unstamped:
		n.Log.Warn("this data folder is of an earlier release, and takes no part unless a member lets it in; see `status`")
	case claim.Superseded:
		n.Log.Error("the cluster has been founded anew since this data folder was written, so this node takes no part; see `status`", "folder", claim.ID.String())
	default:
		n.Log.Info("joined", "incarnation", claim.ID.String())
	}
	return nil
}

func (m *membership) set(s incarnation.Stamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.outsiders == nil {
		m.outsiders = map[string]outsider{}
	}
	m.stamp = s
	m.version.Store(uint32(s.Version.OrFirst()))
	m.claim.Store(new(s.Claim()))
}
