package replica

import (
	"errors"

	"github.com/ferrowise/cellgate"
)

// maxReruns allows for the age that the first timers record, by which more may be overdue.
const maxReruns = 2

// unfiredIn returns the timers for which a call has asked by its error.
func unfiredIn(err error) cellgate.Unfired {
	timers, _ := errors.AsType[cellgate.Unfired](err)
	return timers
}

// callAfterTimers begins an entry, and makes a call on h.tx. If that changes nothing and asks for timers, it fires those that
// it can, and begins again. The call may still be asking in the end, and the term may then be over.
func (h *home) callAfterTimers(call func(Stamp) ([]byte, error)) ([]byte, error) {
	for reruns := 0; ; reruns++ {
		result, err := call(h.begin())
		if !h.onlyAsks(err) || reruns == maxReruns {
			return result, err
		}
		h.tx.end()
		h.fireOutOfTurn(unfiredIn(err))
		if h.deposed() {
			return nil, err
		}
	}
}

// onlyAsks reports whether the call that returned err has asked for timers, and done nothing else.
func (h *home) onlyAsks(err error) bool {
	return len(unfiredIn(err)) > 0 && len(h.tx.changes) == 0 && h.tx.err == nil
}

// stillAsks reports whether a write needs more timers than could be fired, and then ends its entry. That
// is no fault of the application's. The standby is given what it has read, in case a wrong row is the cause.
func (h *home) stillAsks(err error) bool {
	if !h.onlyAsks(err) {
		return false
	}
	h.appendReads(h.tx.end().Reads)
	return true
}

// fireOutOfTurn fires those of the timers that are due, for one stint at most.
func (h *home) fireOutOfTurn(timers cellgate.Unfired) {
	end := h.turnTime() + maxStint
	for _, t := range timers {
		if h.deposed() || !h.mayFire() || t.Due > h.age() {
			continue
		}
		if _, _, err := h.fire(dueTimer{t.Due, t.Name}, t.Unset); err != nil {
			h.discard(timerError(err))
		}
		if h.turnTime() >= end {
			return
		}
	}
}

// withoutTimers takes what a query has returned, and drops its wish for timers if it has a result that stands without them.
func withoutTimers(result []byte, err error) error {
	if len(result) > 0 && len(unfiredIn(err)) > 0 {
		return nil
	}
	return err
}
