package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// These are the entries by which history goes cold. The home ends a period, its store builds a volume of the period's rows, and
// the home names that. Each copy then adopts the volume by itself. spec/cold has a model.
//
// No period ends while another lacks its volume. So when the places are slow or down, periods grow longer, and no work piles up.

// A period lasts at least 1/periodsPerAge of the history's age, so that their number grows only with the logarithm of that.
const periodsPerAge = 1000

// periods is what a home knows of them, as of the end of its log.
type periods struct {
	loaded, keyed bool
	// last is nil until one has ended, and firstAt is the first one's time.
	last    *period.Period
	firstAt int64
	cold    coldWork
}

// tender returns a cell's home, if that may now append an entry about history.
func (g *Group) tender(now time.Duration, id cell.ID) *home {
	c := g.copies[id]
	if c == nil || c.home == nil || c.saving != 0 || c.host.ClusterVersion() < version.V2 { // [history-needs-v2]
		return nil
	}
	c.now, c.diskFull = now, g.diskFull
	if h := c.home; h.takesOwnEntry() && h.loadPeriods() {
		return h
	}
	return nil
}

// loadPeriods reports false while it has their rows read from the disk.
func (h *home) loadPeriods() bool {
	p := &h.periods
	var err error
	if p.loaded {
		return true
	} else if p.cold.waits() || !h.warmWork(&p.cold, func() { err = p.load((*loader)(&h.tx)) }) {
		return false
	} else if errors.Is(err, period.ErrMalformed) {
		err = fmt.Errorf("%w: %w", ErrMachine, err)
	}
	if err != nil {
		h.discard(err)
	}
	p.loaded, p.cold.tries = err == nil, 0
	return p.loaded
}

func (p *periods) load(state period.Getter) error {
	keying, err := period.ReadKeying(state)
	if err != nil {
		return err
	}
	first, err := period.Read(state, 1)
	if err != nil {
		return err
	} else if first != nil {
		p.firstAt = first.UnixMicro
	}
	p.keyed = keying != nil
	p.last, err = period.ReadLast(state)
	return err
}

// TendHistory takes the step that is due in a cell whose home the group has. A driver calls it from time to time.
// Rows stay on the stores for at least local, or for ever if that is zero. secret is random, and is used only if the cell has no keying.
//
// It returns the period whose volume the driver is to build, if any. That has been applied, and the caller does not change it.
func (g *Group) TendHistory(now time.Duration, id cell.ID, local time.Duration, secret [16]byte) *period.Period {
	h := g.tender(now, id)
	if h == nil || h.periods.keyed && local == 0 {
		return nil
	}
	last := h.periods.last
	unixMicro, _ := h.host.UnixMicro(now)
	// An end that a wrong clock has dated far ahead must not keep all later history on the stores.
	older := func(than time.Duration) bool {
		return max(unixMicro-last.UnixMicro, last.UnixMicro-unixMicro) >= than.Microseconds()
	}
	switch {
	case last != nil && !last.Named():
		if older(local) && last.End.Position <= h.applied.Position {
			return last
		}
	case last != nil && !older(max(local, time.Duration(unixMicro-h.periods.firstAt)*time.Microsecond/periodsPerAge)), !h.hasRowsSince(last):
	case !h.periods.keyed:
		g.touch(now, id)
		h.putOwnRow(period.NewKeying(secret, h.schema).Row())
		h.periods.keyed = true
	default:
		g.touch(now, id)
		h.endPeriod(unixMicro)
	}
	return nil
}

// hasRowsSince reports whether any append-only row has been applied since a period, which is nil for the beginning.
func (h *home) hasRowsSince(p *period.Period) bool {
	if p == nil {
		p = new(period.Period)
	}
	applied := h.disk.Digests()
	for i := range integrity.LastTable + 1 {
		if table := byte(i); applied.Table(table) != p.Digests.Table(table) && h.schema.IsAppendOnly(table) {
			return true
		}
	}
	return false
}

func (h *home) endPeriod(unixMicro int64) {
	var atEnd checker
	if err := atEnd.moveTo(h.Copy, h.disk, h.log.last()); err != nil {
		h.discard(err)
		return
	}
	p := &period.Period{Number: 1, End: cell.Mark{Epoch: h.record.Epoch, Position: h.log.last() + 1}, UnixMicro: unixMicro}
	for table := integrity.FirstTable + 1; table <= integrity.LastTable; table++ {
		p.Digests.Add(byte(table), atEnd.ahead.digests.Table(byte(table)))
	}
	if h.periods.last == nil {
		h.periods.firstAt = unixMicro
	} else {
		p.Number = h.periods.last.Number + 1
	}
	h.putOwnRow(p.Row())
	h.periods.last = p
}

// NameVolume names the volume that has been built for a period which TendHistory returned, and reports whether it has.
// The driver has read it all back from every place. The entry may yet be lost, and TendHistory then returns that period again.
func (g *Group) NameVolume(now time.Duration, id cell.ID, built *period.Period, volume []byte) bool {
	h := g.tender(now, id)
	if h == nil || h.periods.last == nil || h.periods.last.Named() || !h.periods.last.Same(built) { // [same-period]
		return false
	}
	named := *h.periods.last
	named.Volume = volume
	g.touch(now, id)
	h.putOwnRow(named.Row())
	h.periods.last = &named
	return true
}

// putOwnRow appends an entry with that one change, for which no caller waits.
func (h *home) putOwnRow(key, value []byte) {
	h.begin()
	h.tx.Put(key, value)
	h.appendEntry()
	h.deferrable++
}
