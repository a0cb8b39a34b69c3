package replica

import (
	"cmp"
	"errors"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// callFailed takes the error of a call on h.tx, and reports whether the call or one of its changes has failed.
//
// A failure of the disk ends the term. One of the application's costs only the entry being made, since the next home would meet
// it too. The exception is a row that is wrong in this copy alone, and so the standby is given what the call has read.
func (h *home) callFailed(returned error) bool {
	cause, reads := cmp.Or(h.tx.err, returned), h.tx.reads
	if cause == nil {
		return false
	}
	for _, err := range [...]error{h.tx.err, returned} {
		if errors.Is(err, kv.ErrMissing) {
			h.takePrecaution()
		} else if err != nil && !errors.Is(err, ErrMachine) {
			h.discard(err)
			return true
		}
	}
	h.host.Failed(h.id, cause)
	h.tx.err = nil
	h.undoEntry()
	if !h.deposed() && len(reads) <= cellgate.MaxEntryBytes {
		h.appendReads(reads)
	}
	return true
}
