package msg

import (
	"time"

	"github.com/ferrowise/cellgate/internal/codec"
)

// Verify carries an operator's order from a member to a store, and Verified the
// store's report back, both in the encoding of package verify.
type Verify struct {
	// ID is the member's name for the call; the answer repeats it.
	ID    uint64
	Order []byte
}

// Verified answers the Verify with the same ID.
type Verified struct {
	ID     uint64
	Report []byte
}

// Traffic tells of wallet requests, for the operator's eyes only. A gateway sends
// its own to its site's member, which sends their sum to the other members.
type Traffic struct {
	// Answered counts the requests answered in the last Span, and Failed those
	// of them that got 429 or a status from 500 up.
	Span             time.Duration
	Answered, Failed uint64
	Slowest          time.Duration
	Health           Health
}

func (*Verify) kind() kind   { return kindVerify }
func (*Verified) kind() kind { return kindVerified }
func (*Traffic) kind() kind  { return kindTraffic }

func (m *Verify) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Bytes(c, &m.Order)
}

func (m *Verified) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Bytes(c, &m.Report)
}

func (m *Traffic) code(c *codec.Coder) {
	codec.Int(c, &m.Span)
	codec.Uint(c, &m.Answered)
	codec.Uint(c, &m.Failed)
	codec.Int(c, &m.Slowest)
	m.Health.code(c)
}
