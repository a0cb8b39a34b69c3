package member

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
)

// maxPendingChanges bounds the operators' changes on their way through the log.
const maxPendingChanges = 16

// The errors of Change, besides *failover.Refusal and failover.ErrOvertaken.
// Only after ErrUnknown may the change have been made.
var (
	ErrNotLeader = errors.New("this member is not the leader")
	ErrBusy      = errors.New("too many changes are waiting")
	ErrUnknown   = errors.New("the change was proposed but not seen to commit; it may yet take effect")
)

type pendingChange struct {
	failover.Change
	done func(failover.Change, error)
}

// Change checks an operator's request and, unless this is a dry run, proposes it.
// It calls done once: at once, or from the Flush that learns the outcome.
func (m *Member) Change(now time.Duration, req failover.Request, dryRun bool, done func(failover.Change, error)) {
	// Before a leader is settled it could refuse on the strength of an old state.
	if !m.leadsSettled() {
		done(failover.Change{}, ErrNotLeader)
		return
	}
	change, err := m.coordinator.Change(now, m.cfg.Wall(), m.state, req)
	if err == nil && !dryRun {
		err = change.CheckConsent(req)
	}
	switch {
	case err == nil && req.Op == failover.OpFound && m.cfg.Folder.Incarnation().ID != incarnation.None:
		done(failover.Change{}, errSpent)
	case err != nil || dryRun:
		done(change, err)
	case req.Op == failover.OpFound && len(m.pending) < maxPendingChanges:
		m.found(now, change, done)
	case len(m.pending) >= maxPendingChanges || !m.propose(change.Command):
		done(change, ErrBusy)
	default:
		m.pending = append(m.pending, pendingChange{change, done})
	}
}

// finishChange answers the operator, if any, who waits for an applied command.
func (m *Member) finishChange(command []byte, err error) {
	if i := slices.IndexFunc(m.pending, func(p pendingChange) bool { return bytes.Equal(p.Command, command) }); i >= 0 {
		p := m.pending[i]
		m.pending = slices.Delete(m.pending, i, i+1)
		p.done(p.Change, err)
	}
}

func (m *Member) abandonChanges() {
	for _, p := range m.pending {
		p.done(p.Change, ErrUnknown)
	}
	m.pending = nil
}
