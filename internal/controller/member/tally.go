package member

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// RecordTallies has a leader propose what the record of operators' actions lacks of the gateways' tallies.
// They come again each second, so a proposal may be lost, or made twice.
func (m *Member) RecordTallies(tallies []msg.Tally) {
	if !m.state.Started() || !m.leadsSettled() {
		return
	}
	news := slices.DeleteFunc(slices.Clone(tallies), func(t msg.Tally) bool { return !m.state.Lacks(t) })
	if len(news) > 0 {
		m.propose((&meta.Command{Time: m.cfg.Wall(), Tallies: news}).Encode())
	}
}
