package member

import (
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Roster returns the committed one, which nodes may follow. It is the zero one while the state may be a backup's.
func (m *Member) Roster() failover.Roster {
	if m.raft.Status().Booting || !m.raft.PastSeed() {
		return failover.Roster{}
	}
	return m.state.Roster()
}

// ChangeRoster has a leader propose a roster that comes from the present one, and record who asked. It calls done as Change does.
func (m *Member) ChangeRoster(next failover.Roster, by, note string, done func(error)) {
	change := failover.Change{Command: m.rosterCommand(next, by, note)}
	switch {
	case !m.leadsSettled():
		done(ErrNotLeader)
	case !m.mayHaveRoster():
		done(&failover.Refusal{Code: failover.CodeNotNow, Detail: "the controller has no records yet, or not the cluster's version"})
	case len(m.pending) >= maxPendingChanges || !m.propose(change.Command):
		done(ErrBusy)
	default:
		m.pending = append(m.pending, pendingChange{change, func(_ failover.Change, err error) { done(err) }})
	}
}

// adoption is a proposal of AdoptRoster's. Within its term it is either applied or overtaken, so it need not be repeated.
type adoption struct {
	term     uint64
	from, to string
}

// AdoptRoster has a leader commit a later roster that its node has: from its file, from before
// a founding, or from a time with no quorum. It must come from the present one.
func (m *Member) AdoptRoster(next failover.Roster) {
	a := adoption{m.ledTerm, m.state.Roster().ID, next.ID}
	if a != m.adopted && m.leadsSettled() && m.mayHaveRoster() && m.propose(m.rosterCommand(next, "", "")) {
		m.adopted = a
	}
}

func (m *Member) mayHaveRoster() bool { return m.state.Started() && m.state.Version() >= version.V2 }

func (m *Member) rosterCommand(next failover.Roster, by, note string) []byte {
	return (&meta.Command{Time: m.cfg.Wall(), By: by, Note: note, Roster: &meta.RosterChange{From: m.state.Roster().ID, To: next}}).Encode()
}
