package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Postponement says how long homes keep their messages to other cells. Those are in the log, so any wait is safe.
// The zero value has them sent at once.
type Postponement struct {
	// Age is how old a message must be. While it shrinks, what has built up leaves evenly.
	Age time.Duration
	// All keeps every message, even one that is due to be sent again. Spares are not fed either, and followers apply only a long backlog.
	All bool
}

// Postpone sets the postponement, from the next event on.
func (g *Group) Postpone(p Postponement) { g.postponement = p }

// ripening is a home's account of which messages are old enough to leave.
type ripening struct {
	// Those through the position ripe are. young has the later positions that have been applied.
	ripe  cell.Position
	young backlog
	// No batch is overdue before resendFrom, since its receiver has been postponing too.
	resendFrom time.Duration
	// sweptAt is when a pulse last went through the whole outbox.
	sweptAt time.Duration
}

// ripen is called at each pulse.
func (h *home) ripen() {
	r := &h.ripening
	if h.postponement.All {
		r.resendFrom = h.now + batchTimeout
	}
	if h.applied.Position > r.ripe {
		r.young.add(h.now, h.applied.Position)
	}
	for _, s := range r.young {
		if h.now-s.at >= h.postponement.Age {
			r.ripe = max(r.ripe, s.position)
		}
	}
	r.young.reach(r.ripe)
}

// putsOffSweep reports whether this pulse leaves the outbox alone. Postponed messages fill the queues of most
// destinations, so a sweep costs the most just when the store has the least time. A streaming outbox needs
// one only for its retries and backlogs, and a retry may be later by a part of what every message waits.
func (h *home) putsOffSweep() bool {
	const sweepsPerAge = 4
	r, p := &h.ripening, h.postponement
	if p.All || h.stream != nil && h.now >= h.backlog.until && h.now < r.sweptAt+p.Age/sweepsPerAge {
		return true
	}
	r.sweptAt = h.now
	return false
}

// sendable is the position, as the machine sees it, through which messages may leave.
func (h *home) sendable() cell.Position {
	if h.postponement.Age == 0 {
		h.ripening.ripe = h.applied.Position
	}
	return h.machineMark(cell.Mark{Position: h.ripening.ripe}).Position
}
