package msg

import "github.com/ferrowise/cellgate/codec"

// Permits is the body of a Request that has Permit set, and of its Reply. A gateway asks for permits for a token's
// requests: Count that it has had, and Ahead that it expects. The store's Count is as many of those as the token's Rate allows.
type Permits struct {
	Token string
	// Rate is in requests a second.
	Rate         int
	Count, Ahead int
}

func (p *Permits) code(c *codec.Coder) {
	codec.String(c, &p.Token)
	codec.Int(c, &p.Rate)
	codec.Int(c, &p.Count)
	codec.Int(c, &p.Ahead)
}

// Encode returns the body.
func (p Permits) Encode() []byte {
	c := codec.WireWriter(nil)
	p.code(&c)
	return c.Buffer()
}

// DecodePermits reads a body. One that is malformed counts no permits.
func DecodePermits(body []byte) (p Permits) {
	c := codec.WireReader(body)
	p.code(&c)
	if c.Done() != nil || min(p.Rate, p.Count, p.Ahead) < 0 {
		return Permits{}
	}
	return p
}
