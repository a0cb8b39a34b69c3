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

// Reserve is from a controller that may have lost records, and is about to leap over their epochs. One
// that doubts nothing sends it to bring a store up to the last leap.
type Reserve struct {
	Reservation
	// Halts names plans whose outcome may be among those records.
	Halts []Halt
	// Vouch, if it is the store's boot id, says that the store's disk now lacks nothing that a leap must know.
	Vouch cell.BootID
}

// SavedReservation is what a store has on its disk.
type SavedReservation struct {
	Reservation
	// Vouched is false from when the disk was empty until a controller has vouched for it.
	Vouched bool
	// LogDamaged says that a start has found the log damaged, and no controller has vouched for it since.
	LogDamaged bool
}

// After returns what a store in one life saves on getting m. No epoch is given to two histories.
func (s SavedReservation) After(m *Reserve, boot cell.BootID) SavedReservation {
	if m.Epoch > s.Epoch {
		s.Reservation = m.Reservation
	}
	s.Vouched = s.Vouched || m.Vouch == boot
	s.LogDamaged = s.LogDamaged && !s.Vouched
	return s
}

// Halt has a copy that is catching up in Epoch take no further record short of the reserved epoch.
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
	codec.Uint(c, &m.Vouch)
}

// CodeReservation gives the layout of a Reservation, on the wire and on disk.
func CodeReservation(c *codec.Coder, r *Reservation) {
	codec.Uint(c, &r.History)
	codec.Uint(c, &r.Epoch)
}
