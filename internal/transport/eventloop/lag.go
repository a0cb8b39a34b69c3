package eventloop

import (
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

const (
	// A turn is late if it or the host is full, or it begins over lateAfter after the last one did.
	lateAfter = 20 * time.Millisecond
	// A loop is behind once it has spent behindAfter longer in late turns than in others, and
	// until it has made that up. One turn counts for a quarter at most, so a pause is not enough.
	behindAfter = 200 * time.Millisecond
)

// lag tells a loop that is short of processor time from one that has met a burst.
// Only the loop's goroutine changes it.
type lag struct {
	behind atomic.Bool
	// late is about the present turn, which began at began.
	late        bool
	began, debt time.Duration
}

// beginTurn is told whether the loop had been waiting for input, and whether its host is full.
func (g *lag) beginTurn(now time.Duration, events int, waited, hostFull bool) {
	gap := now - g.began
	g.began, g.late = now, events >= poll.MaxEvents || gap > lateAfter && !waited || hostFull
	if g.late {
		g.debt = min(g.debt+min(gap, behindAfter/4), behindAfter)
	} else {
		g.debt = max(g.debt-gap, 0)
	}
	if g.debt == 0 || g.debt == behindAfter {
		g.behind.Store(g.debt > 0)
	}
}

// hostFull asks the owner, if new clients have come lately or are waiting.
func (s *Server) hostFull(now time.Duration) bool {
	return s.cfg.HostFull != nil && (now-s.acceptedAt < crowdedAfter || s.narrow() || !s.lobbyEmpty()) && s.cfg.HostFull()
}

// Behind reports whether its connections ask for more than the loop can do.
func (l *Loop) Behind() bool { return l.lag.behind.Load() }

// Behind reports whether every loop is.
func (s *Server) Behind() bool { return s.deal.Load().behind() }
