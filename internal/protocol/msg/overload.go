package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
)

// Class is a request's priority in an overload. A lower one is shed first.
type Class uint8

// The classes.
const (
	// ClassPage is a read that costs more than one record does.
	ClassPage Class = iota
	ClassRead
	ClassWrite
	// ClassPatientWrite is one whose caller has promised to wait for PatientTimeout. A storm of hurried retries does not bury it.
	ClassPatientWrite
	Classes
)

// PatientTimeout is the least timeout that a patient caller declares.
const PatientTimeout = 5 * time.Second

// Class returns the request's priority.
func (m *Request) Class() Class {
	switch {
	case m.Write && m.Patience >= PatientTimeout:
		return ClassPatientWrite
	case m.Write:
		return ClassWrite
	case m.Cost > 1:
		return ClassPage
	}
	return ClassRead
}

// Width is a part of all requests, in 256ths.
type Width uint8

// Passed is the part that a band of this width lets through. It is never zero.
func (w Width) Passed() float64 { return 1 - float64(w)/256 }

// Band names the new requests that gateways are to refuse for a store: those whose
// hash is among so many from Start. The zero Band refuses none.
type Band struct {
	Start uint8
	// All is the width for each class in all of the store's cells. Hot is for the reply's own cell, if that is wider.
	All, Hot [Classes]Width
}

// Covers reports whether a hash lies within a width of the band's start.
func (b *Band) Covers(hash uint8, w Width) bool { return Width(hash-b.Start) < w }

// ShedsWrites reports whether some writes of every cell lie in the band.
func (b *Band) ShedsWrites() bool { return b.All[ClassWrite] > 0 || b.All[ClassPatientWrite] > 0 }

func codeBand(c *codec.Coder, b *Band) {
	some := *b != Band{}
	codec.Bool(c, &some)
	if !some {
		return
	}
	codec.Uint(c, &b.Start)
	for class := range Classes {
		codec.Uint(c, &b.All[class])
		codec.Uint(c, &b.Hot[class])
	}
	if *b == (Band{}) {
		c.Fail()
	}
}

// Party is whom a request is for and from, as hashes. Stores share an overload among accounts, and among tenants.
// An Account of zero is unknown, and a Tenant of zero is the main one.
type Party struct{ Account, Tenant uint32 }

// Share has the widths of a Band for one account or tenant.
type Share struct {
	Hash   uint32
	Widths [Classes]Width
}

// MaxShares bounds a list of them.
const MaxShares = 20

func codeShare(c *codec.Coder, s *Share) {
	codec.Uint(c, &s.Hash)
	for class := range Classes {
		codec.Uint(c, &s.Widths[class])
	}
}

// Ping travels among a sender's requests, and the next hop answers it at once. So it measures the queue in the path.
type Ping struct {
	Echo Pong
	// Delay is how late the last answer was.
	Delay time.Duration
	// Padding makes it load the path as a request would.
	Padding []byte
}

// Pong answers a Ping, which left at Sent on its sender's clock, behind Count requests.
type Pong struct {
	Sent  time.Duration
	Count uint64
	// Full says that a sender finds its path full. The next hop passes that on to all of its own.
	Full bool
	// Busy says that the next hop is a store whose own rounds are long. It sheds for itself, and the delay is no queue in the path.
	Busy bool
	// Rate is how many requests a second a sender gets through, if it would send more. An answer has the mean of those.
	Rate uint32
	// Loop is which of the sender's loops asked.
	Loop uint8
}

// Pong returns the answer.
func (m *Ping) Pong() *Pong { return &Pong{Sent: m.Echo.Sent, Count: m.Echo.Count, Loop: m.Echo.Loop} }

func (*Ping) kind() kind { return kindPing }
func (*Pong) kind() kind { return kindPong }

func (m *Ping) code(c *codec.Coder) {
	m.Echo.code(c)
	codec.Int(c, &m.Delay)
	codec.Bytes(c, &m.Padding)
}

func (m *Pong) code(c *codec.Coder) {
	codec.Int(c, &m.Sent)
	codec.Uint(c, &m.Count)
	codec.Bool(c, &m.Full)
	codec.Bool(c, &m.Busy)
	codec.Uint(c, &m.Rate)
	codec.Uint(c, &m.Loop)
}
