package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// bandLife is how long a band holds if no other reply comes.
const bandLife = 2 * time.Second

// Bands is what a sender has heard of the stores' bands. The zero value refuses nothing.
type Bands struct {
	// stores has the latest band of each, and cells the one that came with each one's last reply.
	stores map[cell.NodeID]heardBand
	cells  [cell.Count]heardBand
}

type heardBand struct {
	msg.Band
	store cell.NodeID
	until time.Duration
}

// Hear takes the reply to a request for a store.
func (b *Bands) Hear(now time.Duration, store cell.NodeID, m *msg.Reply) {
	switch heard := (heardBand{m.Band, store, now + bandLife}); {
	case !m.Banded:
	case m.Band == msg.Band{}:
		delete(b.stores, store)
	case b.stores == nil:
		b.stores = map[cell.NodeID]heardBand{}
		fallthrough
	default:
		b.stores[store], b.cells[m.Cell] = heard, heard
	}
}

// Sheds reports whether a store has a band.
func (b *Bands) Sheds(now time.Duration, store cell.NodeID) bool { return now < b.stores[store].until }

// Judge returns the width of the band that a new request meets, and whether its hash lies in it.
// hash is called only if there is a band.
func (b *Bands) Judge(now time.Duration, store cell.NodeID, id cell.ID, class msg.Class, hash func() uint8) (_ msg.Width, refused bool) {
	band := b.stores[store]
	if now >= band.until {
		return 0, false
	}
	width := band.All[class]
	if own := &b.cells[id]; own.store == store && now < own.until {
		width = max(width, own.Hot[class])
	}
	return width, width > 0 && band.Covers(hash(), width)
}
