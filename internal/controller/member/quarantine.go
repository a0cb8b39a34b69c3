package member

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// listing is what a leader last sent of the quarantine's list, and when.
type listing struct {
	revision uint64
	at       time.Duration
}

// recordVerdicts has a leader propose those that the list lacks. Stores repeat them, so a proposal may be lost, or made twice.
func (m *Member) recordVerdicts(verdicts []quarantine.Verdict) {
	if !m.state.Started() || !m.leadsSettled() || m.state.Version() < version.V2 {
		return
	}
	if news := slices.DeleteFunc(slices.Clone(verdicts), m.state.Quarantine().Has); len(news) > 0 {
		m.propose((&meta.Command{Time: m.cfg.Wall(), Verdicts: news}).Encode())
	}
}

// maybeSendList has a leader tell every store of a change, and repeat the list. An empty one too, since
// a store may have a longer one from before the members lost their logs.
func (m *Member) maybeSendList(now time.Duration) {
	revision := m.state.Quarantine().Revision
	if !m.leadsSettled() || revision == m.listed.revision && now-m.listed.at < quarantine.RepeatEvery {
		return
	}
	m.listed = listing{revision, now}
	var to []msg.Addr
	for _, store := range m.cfg.Topology.Stores() {
		to = append(to, msg.To(store.ID))
	}
	m.sendList(to...)
}

func (m *Member) sendList(to ...msg.Addr) {
	if len(to) > 0 && m.state.Version() >= version.V2 {
		m.cfg.Send(to, &msg.Quarantine{List: m.state.Quarantine()})
	}
}
