package replica

import (
	"github.com/ferrowise/cellgate/kv"
)

// maybeStart opens the machine, and then the home, each as soon as it can. It
// reports whether it did either.
func (h *home) maybeStart() bool {
	switch {
	case h.machine == nil && h.applied.Position >= max(h.commit, h.log.cached()):
		if err := h.openMachine(); err != nil {
			h.discard(err)
			return true
		}
	case h.machine != nil && !h.open && h.applied.Epoch >= h.term && h.applied.Position >= h.question:
		h.open = true
		if h.dispute == nil { // An early write may have begun one.
			h.noteDispute(nil, h.doubts.Refused)
		}
	default:
		return false
	}
	h.unpark()
	return true
}

// openMachine opens the machine on the state as it will be at the end of the log.
func (h *home) openMachine() error {
	entries := h.log.cache[h.applied.Position-h.log.cached():]
	if err := h.tx.load(entries, h.applied.Position); err != nil {
		return err
	}
	h.unappliedBytes, h.log.pinned = sizeOf(entries), h.applied.Position+1
	if err := h.startMachine(); err != nil {
		return err
	}
	return h.askStandby()
}

// startMachine opens the machine on the state at the end of the log.
func (h *home) startMachine() error {
	h.tx.begin(h.log.last() + 1)
	meta, err := ReadMeta(&h.tx)
	var machine Machine = closedMachine{}
	if err == nil && !meta.Closed {
		machine, err = h.host.OpenMachine(h.id, &h.tx)
	}
	if err != nil {
		return err
	}
	h.meta, h.machine, h.origin = meta, machine, meta.Origin.Epoch
	if err := h.startTimers(); err != nil {
		return err
	}
	return h.noteLoaded(h.tx.end())
}

// noteLoaded takes what the machine read as it opened. Anything that it does may rest on that, so the next
// entry carries it, and no later one commits unless the standby agrees.
func (h *home) noteLoaded(reads kv.Changes) error {
	if len(reads) <= maxAppendBytes {
		h.loaded, h.loadChecked = reads, h.log.last()+1
		return nil
	}
	h.loaded = nil
	err := h.ask(keysOf(reads))
	h.loadChecked = h.log.last()
	return err
}
