package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// bandLife is how long a band holds if no other reply comes.
const bandLife = 3 * time.Second

// Only a reply can end a band sooner. So a sender that has heard none for askAfter, and has
// refused askRefusals, lets a request through to ask.
const askAfter, askRefusals = 500 * time.Millisecond, 8

// turnGap lies between a sender's turns for a neglected cell, since replies go on naming it until the first has arrived.
const turnGap = 2 * time.Second

// Bands is what a sender has heard of the stores' bands. The zero value refuses nothing.
type Bands struct {
	// stores has the latest band of each, and cells the one that came with each one's last reply.
	stores map[cell.NodeID]*storeBand
	cells  [cell.Count]HeardBand
	// turnAt is when each cell may next have its turn.
	turnAt [cell.Count]time.Duration
}

// HeardBand is a band that a store has told of.
type HeardBand struct {
	msg.Band
	store cell.NodeID
	until time.Duration
	// shares has a cell's hot accounts, or a store's tenants.
	shares []msg.Share
}

// storeBand is a store's latest band, by which so many requests have been refused since it was heard or asked about.
type storeBand struct {
	HeardBand
	refusals int
	askAt    time.Duration
	// neglected has the cells whose next write passes. A wide band could otherwise leave one with few callers without any.
	neglected cell.Set
}

// asks reports whether a request that lies in the band is to go all the same.
func (b *storeBand) asks(now time.Duration) bool {
	if b.refusals < askRefusals || now < b.askAt {
		b.refusals++
		return false
	}
	b.refusals, b.askAt = 0, now+askAfter
	return true
}

// Hear takes the reply to a request for a store.
func (b *Bands) Hear(now time.Duration, store cell.NodeID, m *msg.Reply) {
	if !m.Banded {
		return
	}
	heard := HeardBand{m.Band, store, now + bandLife, m.Accounts}
	b.cells[m.Cell], heard.shares = heard, m.Tenants
	if m.Band.All == [msg.Classes]msg.Width{} {
		delete(b.stores, store)
		return
	}
	if b.stores == nil {
		b.stores = map[cell.NodeID]*storeBand{}
	}
	if b.stores[store] == nil {
		b.stores[store] = new(storeBand)
	}
	*b.stores[store] = storeBand{HeardBand: heard, askAt: now + askAfter, neglected: m.Neglected}
}

// MemoryOf returns what Hear and Judge need for a cell, so that it can be prefetched.
func (b *Bands) MemoryOf(id cell.ID) *HeardBand { return &b.cells[id] }

// Sheds reports whether a store has a band.
func (b *Bands) Sheds(now time.Duration, store cell.NodeID) bool {
	band := b.stores[store]
	return band != nil && now < band.until
}

// Judge returns the width of the band that a new request meets, and whether its hash lies in it.
// hash is called only if there is a band, and is told whether the account or its cell has a wider one than the others.
func (b *Bands) Judge(now time.Duration, store cell.NodeID, r *msg.Request, hash func(hot bool) uint8) (_ msg.Width, refused bool) {
	id, class := r.Cell, r.Class()
	band, own := b.stores[store], &b.cells[id]
	var width msg.Width
	if band != nil && now < band.until {
		width = tenantsWidth(band.shares, r, band.All[class])
	}
	hotWidth := own.Hot[class]
	if i := indexOf(own.shares, r.Party.Account); i >= 0 {
		hotWidth = own.shares[i].Widths[class]
	}
	switch {
	case hotWidth <= width || own.store != store:
	case now < own.until:
		return hotWidth, own.Covers(hash(true), hotWidth)
	case now < own.until+bandLife:
		own.until = now + LongWait + step // This request asks whether it is still hot.
	}
	refused = width > 0 && band.Covers(hash(false), width)
	if refused && (class >= msg.ClassWrite && b.owes(now, store, id) || band.asks(now)) {
		return 0, false // It stands for no others.
	}
	return width, refused
}

// owes reports whether a store has named a cell as neglected, and this sender has not just acted on that.
func (b *Bands) owes(now time.Duration, store cell.NodeID, id cell.ID) bool {
	band := b.stores[store]
	return band != nil && now < band.until && band.neglected.Has(id) && now >= b.turnAt[id]
}

// TakeTurn reports whether a request is the write that a neglected cell is owed. No band stops that one, and no Path may.
func (b *Bands) TakeTurn(now time.Duration, store cell.NodeID, r *msg.Request) bool {
	if !r.Write || !b.owes(now, store, r.Cell) {
		return false
	}
	b.turnAt[r.Cell] = now + turnGap
	return true
}
