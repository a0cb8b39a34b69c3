package member

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Version returns the cluster's. The folder has it even while the log, having been lost, does not.
func (m *Member) Version() version.Version {
	return max(m.state.Version(), m.cfg.Folder.ClusterVersion())
}

// maybeRecommitVersion gives the log a version that it has lost, as it does when most members go back to
// old folders. Other nodes' stamps still have that version, and only a committed entry can have put it there.
func (m *Member) maybeRecommitVersion() {
	known := m.cfg.Folder.ClusterVersion()
	if known <= m.state.Version() || m.versionTerm == m.ledTerm || !m.state.Started() || !m.leadsSettled() {
		return
	}
	if m.propose((&meta.Command{Time: m.cfg.Wall(), Version: known}).Encode()) {
		m.versionTerm = m.ledTerm
	}
}

// ClusterVersion implements Folder.
func (f *MemoryFolder) ClusterVersion() version.Version { return f.Version.OrFirst() }

// Advance implements Folder.
func (f *MemoryFolder) Advance(v version.Version) error {
	f.Stamp = f.Stamp.Advance(v)
	return nil
}
