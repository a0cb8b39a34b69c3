package msg

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

// Traffic tells of wallet requests, for the operator's eyes only. A gateway sends its own
// to its router or its site's collector. Routers pass sums up, and a collector sends each site's to the other members.
type Traffic struct {
	// Answered counts the requests answered in the last Span, and Failed those
	// of them that got 429 or a status from 500 up, unless it was for their token's rate.
	Span             time.Duration
	Answered, Failed uint64
	Slowest          time.Duration
	// Health is that of the gateways.
	Health Health
	// Routers has the word of each router on the way.
	Routers []RouterHealth
	// Site is that of the gateways.
	Site cell.Site
	// Tallies has the last hour's writes with the admin token, whatever the Span.
	Tallies []Tally
	// Top estimates who made the most requests in the last Span.
	Top Top
	// FailedByCell is indexed by cell, and has those of Failed that were for one. It is empty if none was.
	FailedByCell []uint64
}

// RouterHealth is what a router says of itself.
type RouterHealth struct {
	ID     cell.NodeID
	Health Health
	// Age is how long the word has been kept on its way.
	Age time.Duration
}

const (
	// SumSpan is the Span of a sum. Counts are whole numbers, so a rate travels as a count over a long time.
	SumSpan = 1000 * time.Second
	// maxRouters bounds the routers of one Traffic.
	maxRouters = 4096
)

// Add adds a report, whose Span is above zero, to a sum.
func (m *Traffic) Add(o Traffic) {
	scale := float64(SumSpan) / float64(o.Span)
	m.Span, m.Slowest, m.Health = SumSpan, max(m.Slowest, o.Slowest), m.Health.Plus(o.Health)
	m.Answered += uint64(float64(o.Answered) * scale)
	m.Failed += uint64(float64(o.Failed) * scale)
	m.Routers = append(m.Routers, o.Routers[:min(len(o.Routers), maxRouters-len(m.Routers))]...)
	m.Top.Add(o.Top, scale)
	m.AddFailures(o.FailedByCell, scale)
	for _, t := range o.Tallies {
		m.Tallies = AddTally(m.Tallies, t)
	}
}

// AddFailures adds to FailedByCell.
func (m *Traffic) AddFailures(byCell []uint64, scale float64) {
	if len(byCell) == 0 {
		return
	}
	sum := make([]uint64, cell.Count) // Copies of a Traffic share the old one.
	copy(sum, m.FailedByCell)
	for id, n := range byCell {
		sum[id] += uint64(float64(n) * scale)
	}
	m.FailedByCell = sum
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
	codec.Struct(c, &m.Health, codeHealth)
	codec.Slice(c, &m.Routers, maxRouters, func(c *codec.Coder, r *RouterHealth) {
		codec.Uint(c, &r.ID)
		codec.Struct(c, &r.Health, codeHealth)
		codec.Int(c, &r.Age)
	})
	codec.Uint(c, &m.Site)
	codec.Slice(c, &m.Tallies, MaxTallies, CodeTally)
	codec.Struct(c, &m.Top, codeTop)
	codec.Slice(c, &m.FailedByCell, cell.Count, codec.Uint)
}

// Aged returns the report as it is after it has been kept for a time.
func (t Traffic) Aged(kept time.Duration) Traffic {
	t.Routers = slices.Clone(t.Routers)
	for i := range t.Routers {
		t.Routers[i].Age += kept
	}
	return t
}
