package cell

import (
	"math/bits"

	"github.com/ferrowise/cellgate/codec"
)

// maxSpanEpochs bounds the epochs in a decoded Span.
const maxSpanEpochs = 1 << 16

// CodeMark gives the layout of a Mark.
func CodeMark(c *codec.Coder, m *Mark) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Position)
}

// CodeSpan gives the layout of a Span, and rejects one that is out of order.
func CodeSpan(c *codec.Coder, s *Span) {
	CodeMark(c, &s.Beneath)
	codec.Slice(c, &s.Ends, maxSpanEpochs, CodeMark)
	below := s.Beneath
	for _, m := range s.Ends {
		if c.Reading() && (m.Position <= below.Position || m.Epoch < below.Epoch) {
			c.Fail()
		}
		below = m
	}
}

// CodeEntry gives the layout of an Entry.
func CodeEntry(c *codec.Coder, e *Entry) {
	codec.Uint(c, &e.Epoch)
	codec.Bytes(c, &e.Changes)
}

func codeProc(c *codec.Coder, p *Proc) {
	codec.Uint(c, &p.Store)
	codec.Uint(c, &p.Boot)
}

// CodeRecord gives the layout of a Record.
func CodeRecord(c *codec.Coder, r *Record) {
	codec.Uint(c, &r.Cell)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.State)
	codeProc(c, &r.Home)
	codeProc(c, &r.Standby)
	codec.Uint(c, &r.Spare)
	codeProc(c, &r.Plan.Source)
	codeProc(c, &r.Plan.Home)
	codeProc(c, &r.Plan.Standby)
	CodeMark(c, &r.Marker)
	codec.Uint(c, &r.Base)
	codec.Uint(c, &r.Forced)
	var flags uint64
	if r.Stuck {
		flags |= flagStuck
	}
	if r.Kept != (Mark{}) || r.Earlier != (Force{}) {
		flags |= flagKept
	}
	if r.Holders != 0 {
		flags |= flagHolders
	}
	if r.Second != (Proc{}) || r.Plan.Second != (Proc{}) {
		flags |= flagSeconds
	}
	codec.Uint(c, &flags)
	if c.Reading() {
		r.Stuck, r.Kept, r.Earlier, r.Holders = flags&flagStuck != 0, Mark{}, Force{}, 0
		r.Second, r.Plan.Second = Proc{}, Proc{}
	}
	if flags&flagKept != 0 {
		CodeMark(c, &r.Kept)
		codec.Uint(c, &r.Earlier.Epoch)
		CodeMark(c, &r.Earlier.Kept)
	}
	if flags&flagHolders != 0 {
		codec.Uint(c, &r.Holders)
	}
	if flags&flagSeconds != 0 {
		codeSeconds(c, r)
	}
	for range bits.OnesCount64(flags / firstUnknownFlag) {
		codec.Bytes(c, new([]byte))
	}
}

// codeSeconds codes the second standbys of a record and of its plan as one field with a length.
func codeSeconds(c *codec.Coder, r *Record) {
	var field []byte
	inner := codec.Writer(nil)
	if c.Reading() {
		codec.Bytes(c, &field)
		inner = codec.Reader(field)
	}
	codeProc(&inner, &r.Second)
	codeProc(&inner, &r.Plan.Second)
	if !c.Reading() {
		field = inner.Buffer()
		codec.Bytes(c, &field)
	} else if inner.Done() != nil {
		c.Fail()
	}
}

// The flags of an encoded Record. flagKept says that Kept and Earlier follow, flagHolders that Holders does, and flagSeconds the second standbys.
// Each flag that a later release adds must announce one field with a length, so that this one can skip it, on disk as on the wire.
const (
	flagStuck = 1 << iota
	flagKept
	flagHolders
	flagSeconds
	firstUnknownFlag
)

// CodeRoute gives the layout of a Route.
func CodeRoute(c *codec.Coder, r *Route) {
	codec.Uint(c, &r.Cell)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.State)
	codec.Uint(c, &r.Home)
	codec.Uint(c, &r.Standby)
	codec.Uint(c, &r.Spare)
	codec.Uint(c, &r.NextHome)
	codec.Bool(c, &r.Stuck)
	codec.Uint(c, &r.Second)
}
