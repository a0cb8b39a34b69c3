package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// LeapSpan separates one leap of the epochs from the last. No cell takes that many steps unseen.
const LeapSpan cell.Epoch = 1 << 20

// Reservation says that a history of the controller may use the epochs from Epoch on.
// A store keeps the highest on its disk.
type Reservation struct {
	History uint64
	Epoch   cell.Epoch
}

// Reserve is from a controller that may have lost records, and is about to leap over their epochs.
type Reserve struct {
	Reservation
	// Halts names plans whose outcome may be among those records.
	Halts []Halt
}

// Halt has a copy that is catching up in Epoch take no further record until the leap.
type Halt struct {
	Cell  cell.ID
	Epoch cell.Epoch
}

func (*Reserve) kind() kind { return kindReserve }

func (m *Reserve) code(c *codec.Coder) { CodeReserve(c, m) }

// CodeReserve gives the layout of a Reserve.
func CodeReserve(c *codec.Coder, m *Reserve) {
	CodeReservation(c, &m.Reservation)
	codec.Slice(c, &m.Halts, cell.Count, func(c *codec.Coder, h *Halt) {
		codec.Uint(c, &h.Cell)
		codec.Uint(c, &h.Epoch)
	})
}

// CodeReservation gives the layout of a Reservation, on the wire and on disk.
func CodeReservation(c *codec.Coder, r *Reservation) {
	codec.Uint(c, &r.History)
	codec.Uint(c, &r.Epoch)
}
