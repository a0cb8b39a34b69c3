package replica

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// maybeStart opens the machine, and then the home, each as soon as it can. It
// reports whether it did either.
func (h *home) maybeStart() bool {
	switch {
	case h.log.durable < h.led.Position: // The marker leaves first, and the machine is opened while that travels.
		return false
	case h.machine == nil && h.applied.Position >= max(h.commit, h.log.cached()):
		if h.fetching.reads > 0 {
			return false
		}
		err := h.openMachine()
		if miss := historyMissIn(err); miss != nil {
			h.fetchFor(&h.fetching, miss, 1)
			return false
		} else if err != nil {
			h.discard(err)
			return true
		}
	case h.machine != nil && !h.open && h.applied.Epoch >= h.term && h.applied.Position >= h.confirmation && !h.isSuspect():
		h.open = true
	default:
		return false
	}
	h.unpark()
	return true
}

// openMachine opens the machine on the state as it will be at the end of the log.
func (h *home) openMachine() error {
	entries := h.log.cache[h.applied.Position-h.log.cached():]
	h.tx = h.newOverlay(h.disk)
	if err := h.tx.load(entries, h.applied.Position); err != nil {
		return err
	}
	h.unappliedBytes, h.log.pinned = sizeOf(entries), h.applied.Position+1
	if h.tx.digests.Provisional {
		h.confirmDigests()
	}
	return h.startMachine()
}

// startMachine opens the machine on the state at the end of the log.
func (h *home) startMachine() error {
	h.tx.begin(h.log.last() + 1)
	meta, err := ReadMeta(&h.tx)
	var g *guard
	if err == nil && !meta.Closed {
		h.meta.LostAfter = meta.LostAfter
		g, err = h.openGuarded(&h.tx)
	}
	if err != nil {
		return err
	}
	h.meta, h.machine, h.origin = meta, closedMachine{}, meta.Origin.Epoch
	h.preloader, h.stream, h.periods.loaded = nil, nil, false
	h.lanes.outbox, h.writes.counter = nil, g
	h.restartIndexing()
	if g != nil {
		h.machine, h.queriesAtStandby = g, h.queriesAtStandby || g.atStandby != nil
		if g.preloader != nil {
			h.preloader = g
		}
		if g.stream != nil {
			h.stream = g
		}
		if g.stream != nil && g.lanes != nil {
			h.lanes.outbox = g
		}
	}
	h.fresh.through, h.fresh.note = h.machineMark(h.applied).Position, h.noteFresh
	if err := h.startTimers(); err != nil {
		return err
	}
	h.noteLoaded(h.tx.end().Reads)
	return nil
}

// noteLoaded takes what the machine read as it opened. Anything that it does may rest on that, so the next
// entry carries it, and no later one commits unless the standby agrees.
func (h *home) noteLoaded(reads kv.Changes) {
	h.loaded, h.loadChecked = reads, h.log.last()+1
	if len(reads) > maxAppendBytes {
		h.loaded = nil
		h.appendReads(reads)
		h.loadChecked = h.log.last()
	}
}

// unwrap returns the application's own machine, if the host has wrapped it.
func unwrap(m Machine) Machine {
	if wrapper, ok := m.(interface{ Unwrap() cellgate.Machine }); ok {
		return wrapper.Unwrap()
	}
	return m
}
