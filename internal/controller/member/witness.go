package member

import "github.com/ferrowise/cellgate/internal/controller/failover"

// ArchiveToRead returns the backup's setting if the driver should read its newest cut for HearArchive, and the history to name there.
func (m *Member) ArchiveToRead() (_ failover.Backup, history uint64, due bool) {
	return m.state.Backup(), m.raft.Status().History, m.raft.PastSeed() && m.coordinator.ArchiveUnread(m.state)
}

// HearArchive takes a reading, unless that began in an earlier history, which may have archived more since [readsAfresh].
func (m *Member) HearArchive(history uint64, r failover.Reading) {
	if m.raft.PastSeed() && history == m.raft.Status().History {
		m.coordinator.HearArchive(r)
		m.due = true
	}
}

// SetHampered says whether another member would do better as leader, since this one cannot use the backup's archive.
func (m *Member) SetHampered(hampered bool) { m.hampered = hampered }
