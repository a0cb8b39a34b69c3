package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// backlog has log positions that wait for something, with since when, oldest first.
type backlog []sample

type sample struct {
	at       time.Duration
	position cell.Position
}

// add notes that all up to a position now waits.
func (b *backlog) add(now time.Duration, p cell.Position) {
	switch n := len(*b); {
	case n > 0 && (*b)[n-1].position == p:
	case n == maxLagSamples:
		(*b)[n-1].position = p // which can only overstate the wait
	default:
		*b = append(*b, sample{now, p})
	}
}

// reach ends the wait of all up to a position, and reports whether any sample was waiting.
func (b *backlog) reach(p cell.Position) (some bool) {
	for len(*b) > 0 && (*b)[0].position <= p {
		*b, some = (*b)[1:], true
	}
	return some
}

// age is how long the oldest has waited.
func (b backlog) age(now time.Duration) time.Duration {
	if len(b) == 0 {
		return 0
	}
	return now - b[0].at
}

// timeCommits is called at each pulse. Probes are small, and can be answered on a path
// that no entry gets across, so the controller goes by the age of the oldest write.
func (h *home) timeCommits() {
	received := max(h.commit, least(h.standbys, func(s *sender) cell.Position { return s.theirReceived }))
	waited := h.uncommitted.age(h.now)
	if committed := h.uncommitted.reach(h.commit); committed {
		h.commitTime = waited
	} else if h.commit < h.led.Position {
		h.commitTime = h.now - h.began
	}
	h.undelivered.reach(received)
	if h.record.State.Active() && h.log.last() > h.commit {
		h.uncommitted.add(h.now, h.log.last())
	}
	if h.record.State.Active() && h.log.last() > received {
		h.undelivered.add(h.now, h.log.last())
	}
}

// overdue reports whether a write has waited so long that no more should join it.
func (h *home) overdue() bool {
	return h.undelivered.age(h.now) > maxDeliveryAge || h.uncommitted.age(h.now) > min(max(maxDeliveryAge, 2*h.commitTime), maxCommitAge)
}

func (h *home) describeUncommitted() msg.Uncommitted {
	return msg.Uncommitted{Entries: uint64(h.log.last() - h.commit), Age: h.uncommitted.age(h.now)}
}
