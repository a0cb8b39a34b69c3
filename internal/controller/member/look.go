package member

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// CalmLook is what LookEvery gives in calm times. Otherwise a verdict or a move may be waiting for the next beat.
const CalmLook, alertLook = detect.CalmTick, 2 * time.Millisecond

// calmScan is how often a calm member looks at every cell. Their reports change less often, and an urgent one does not wait.
const calmScan = 3 * CalmLook

// LookEvery is how long a driver may now leave beats and gossip unread. It need not Tick meanwhile.
func (m *Member) LookEvery() time.Duration {
	if m.calm {
		return CalmLook
	}
	return alertLook
}

// Arrival is the time to give to Step, for a beat or gossip that is read now and had not come by the last look.
func Arrival(lastLook, now time.Duration) time.Duration { return detect.Arrival(lastLook, now) }

func (m *Member) noteCalm() {
	m.calm = !m.moving && m.raft.Status().Leader != 0 && !m.stores.Owes() && !m.gateways.Owes() && m.coordinator.Calm()
}

// noteMoves follows each change of the state.
func (m *Member) noteMoves() {
	m.moving = false
	for id := range m.cfg.Topology.Cells() {
		r := m.state.Record(cell.ID(id))
		m.moving = m.moving || !r.State.Active() && !r.Stuck
	}
}
