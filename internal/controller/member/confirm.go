package member

// Confirm asks a majority whether this member leads, and returns a ticket for Confirmed.
func (m *Member) Confirm() uint64 { return m.raft.Confirm() }

// Confirmed reports whether this member leads, and State has every change that was made before a ticket was drawn.
func (m *Member) Confirmed(ticket uint64) bool {
	return m.raft.Leading() && m.raft.Confirmed() >= ticket
}
