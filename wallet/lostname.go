package wallet

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate"
)

// A force may have taken the default currency's name from a cell. So each home of a forced cell that has none sends probes: the
// naming cell to all others, and any other to the naming cell. Only the naming cell takes the name from an answer, as it would
// from a transfer. The others are sent a notice, which keeps its place among the questions of a naming.
//
// A probe is no message of the outbox, and is stored nowhere. A store that does not know it takes it for a batch
// that cannot be read, and acknowledges nothing. That ends it too, so it holds up no transfer.

// probe is the whole of such a batch, and begins its answer. No batch or acknowledgement of the outbox begins so.
const probe = "?"

var _ cellgate.ForceAware = (*Machine)(nil)

// Forced implements cellgate.ForceAware.
func (m *Machine) Forced() {
	switch {
	case m.currency != "":
	case m.id == namingCell:
		m.unprobed = slices.Collect(otherCells)
	default:
		m.unprobed = []cellgate.Cell{namingCell}
	}
}

func (m *Machine) probes(to cellgate.Cell) bool { return slices.Contains(m.unprobed, to) }

func (m *Machine) answerProbe(from cellgate.Cell, at cellgate.Stamp) []byte {
	if m.id == namingCell && from != namingCell && m.currency != "" && m.outbox.Ahead(from, "") == 0 { // Any message in its lane brings the name.
		m.sendNotice(from, m.currency, at)
	}
	return []byte(probe + m.currency)
}

// settleProbe takes an acknowledgement from a cell that has yet to answer its probe.
func (m *Machine) settleProbe(from cellgate.Cell, ack []byte, at cellgate.Stamp) {
	name, answered := bytes.CutPrefix(ack, []byte(probe))
	switch {
	case answered && CheckCurrency(string(name)) == nil && m.id == namingCell:
		m.unprobed = nil
		m.learnCurrency(string(name))
		for to := range otherCells { // Another forced cell may have asked too soon.
			m.sendNotice(to, m.currency, at)
		}
	case len(m.outbox.Acknowledged(from, ack)) == 0:
		m.unprobed = slices.DeleteFunc(slices.Clone(m.unprobed), func(c cellgate.Cell) bool { return c == from })
	}
}
