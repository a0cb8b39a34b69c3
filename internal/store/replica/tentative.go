package replica

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/kv"
)

// Nearly every write finds its rows in memory. So a cellgate.Undoer's is not rehearsed, but simply tried. One that misses
// is taken back, from the machine and from the entry being made, which other calls may share.

// undoer returns the machine, if it is one.
func (h *home) undoer() *guard {
	if g, ok := h.preloader.(*guard); ok && g.undoer != nil {
		return g
	}
	return nil
}

// tentatively makes one call of the machine on h.tx, for a message. If that is to wait for its rows, the call has left no trace.
func (h *home) tentatively(l envelope, call func() error) (waits bool, err error) {
	g := h.undoer()
	if g == nil || !h.disk.MayMiss() {
		return false, call()
	}
	at := h.tx.save()
	g.beginWrite()
	miss := h.try(l.tries, func() { err = call() })
	cold := gatherMisses(err, h.tx.err)
	waits = miss != nil || cold != nil
	g.endWrite(waits)
	if !waits && g.spoilt {
		return false, cmp.Or(err, errPanicked)
	} else if !waits {
		return false, err
	}
	h.tx.restore(&at)
	if miss != nil {
		h.awaitReads(l, miss)
	} else {
		h.awaitHistory(l, cold)
	}
	h.dryRunPanicked()
	return true, nil
}

func (g *guard) beginWrite() {
	g.begin(quarantine.Send, 0, nil)
	defer g.catch(nil, true)
	g.undoer.BeginWrite()
}

func (g *guard) endWrite(undo bool) {
	g.begin(quarantine.Send, 0, nil)
	defer g.catch(nil, true)
	g.undoer.EndWrite(undo)
}

// savepoint is the entry being made, as it was between two calls.
type savepoint struct {
	changes, reads kv.Changes
	pending        uint64
	tally          integrity.Tally
	events         event.Savepoint
	readPending    bool
	err            error
}

// save returns a savepoint, which lasts until the next.
func (o *overlay) save() savepoint {
	o.tally.CopyTo(&o.savedTally)
	return savepoint{o.changes, o.reads, o.pending.len(), o.savedTally, o.events.Save(), o.readPending, o.err}
}

func (o *overlay) restore(at *savepoint) {
	o.changes, o.reads, o.readPending, o.err = at.changes, at.reads, at.readPending, at.err
	o.listed, o.unused.last = nil, 0 // These only save work.
	for o.pending.len() > at.pending {
		o.pending.dropLast()
	}
	at.tally.CopyTo(&o.tally)
	o.events.Restore(at.events)
}
