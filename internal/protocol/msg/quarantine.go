package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// Runaways is a store's word on calls of the application that may never end. It goes to
// the other stores of their cells, and with any verdict to the members too. It needs version.V2.
type Runaways struct {
	// Suspects replace those that the sender has named before.
	Suspects []quarantine.Identity
	Verdicts []quarantine.Verdict
}

// Quarantine gives a store the controller's list. It needs version.V2.
type Quarantine struct{ quarantine.List }

func (*Runaways) kind() kind   { return kindRunaways }
func (*Quarantine) kind() kind { return kindQuarantine }

func (m *Runaways) code(c *codec.Coder) {
	codec.Slice(c, &m.Suspects, quarantine.MaxCalls, quarantine.CodeIdentity)
	codec.Slice(c, &m.Verdicts, quarantine.MaxCalls, quarantine.CodeVerdict)
}

func (m *Quarantine) code(c *codec.Coder) { quarantine.CodeList(c, &m.List) }
