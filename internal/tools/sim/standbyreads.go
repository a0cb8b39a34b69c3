package sim

import (
	"bytes"

	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// standbyRead is a query that a standby has run. It may yet leave it to the home.
type standbyRead struct {
	by            *copyDisk
	query, result []byte
}

// readAtStandby checks a standby that answers a read. Its state may lack entries that callers have
// been shown, but then none of them may make a difference to the answer.
func (h *history) readAtStandby(a *attempt) {
	read := a.atStandby
	c, state := read.by, read.by.State().Mark
	switch r := h.records[a.Epoch]; {
	case !r.State.Active() || !r.HasStandby(c.self):
		h.fail("two-writers", "%s serves a read as the standby, but the record is %s", h.w.procName(c.self), h.w.describe(r))
	case r.Marker.Less(a.pairMarker):
		h.fail("stale-read", "the standby %s serves a read of epoch %d that came after the promotion with %v", c.store.Name, a.Epoch, a.pairMarker)
	case state.Epoch > a.Epoch || state.Less(r.Marker):
		h.fail("false-answer", "the standby %s serves a read of epoch %d at %v", c.store.Name, a.Epoch, state)
	case state.Position < a.shown && a.pairMarker.Epoch >= max(h.forced, h.rewound) && h.isChosen(h.entries[state]):
		h.w.count("reads at a standby that was behind")
		if !bytes.Equal(read.result, h.queryAt(min(int(a.shown), len(h.chosen)-1), read.query)) {
			h.fail("stale-read", "the standby %s serves a read at %v, whose answer had changed by position %d", c.store.Name, state, a.shown)
		}
	}
	h.w.count("reads at a standby")
	h.show(state)
}

// queryAt runs a query on the state that the chosen entries give, through a position.
func (h *history) queryAt(position int, query []byte) []byte {
	state := kv.Memory{}
	for _, e := range h.chosen[1 : position+1] {
		_ = kv.Changes(e.changes).Each(state.Put) // They have been applied.
	}
	machine, err := wallet.OpenIn(h.w.regions, h.id, state)
	var result []byte
	if err == nil {
		result, err = machine.Query(state, query)
	}
	if err != nil {
		h.fail("diverged", "the chosen entries cannot be queried at position %d: %v", position, err)
	}
	return result
}
