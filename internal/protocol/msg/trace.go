package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// MaxTraces bounds the traces of one message.
const MaxTraces = 16

// Trace marks a message as work for a sampled request. No decision rests on it, and it is never stored. It needs version.V2.
type Trace struct {
	// High and Low are the halves of OpenTelemetry's trace id, and Parent is the id of the sender's span.
	High, Low, Parent uint64
	// Position is that of the request's entry, once it has one.
	Position cell.Position
}

func codeTrace(c *codec.Coder, t *Trace) {
	codec.Uint(c, &t.High)
	codec.Uint(c, &t.Low)
	codec.Uint(c, &t.Parent)
	codec.Uint(c, &t.Position)
}

func codeTraces(c *codec.Coder, traces *[]Trace) {
	for t := range codec.Items(c, traces, MaxTraces) {
		codeTrace(c, t)
	}
}
