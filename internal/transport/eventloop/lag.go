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
	// A handshake costs as much as 16 requests, so one for each fullRation of them is 3% of the processor.
	fullRation = 512
	// A turn's fixed costs are those of three or four requests, or about a fifth of one that has ampleTurn events.
	ampleTurn = 16
	// longTurn is a gap between turns that more clients must not lengthen.
	longTurn = 100 * time.Millisecond
)

// lag tells a loop that is short of processor time from one that has met a burst.
// Only the loop's goroutine changes it.
type lag struct {
	behind atomic.Bool
	// late is about the present turn, which began at began.
	late        bool
	began, debt time.Duration
	// events and gap are those of the last few turns, on average. hostFull is about the present one.
	events   float64
	gap      time.Duration
	hostFull bool
	// stretch is the part of a gap that the loop has chosen, and so is not late by.
	stretch time.Duration
	// wait is the gap that input has lately met, so each counts by its length. A lull shows that there is none.
	wait time.Duration
	// longest is the time.Duration of the longest such gap. It fades, but outlasts a round trip that began in it.
	longest atomic.Int64
}

// slow reports whether input waits long for its turn. It says so well before the loop is behind: on a
// host of many, that much time spent on handshakes is enough to lose every caller who is in a hurry.
func (g *lag) slow() bool { return g.wait > lateAfter || g.late && g.behind.Load() }

// beginTurn is told whether the loop had been waiting for input, and whether its host is full.
func (g *lag) beginTurn(now time.Duration, events int, waited, hostFull bool) {
	gap := now - g.began
	g.began, g.late = now, events >= poll.MaxEvents || gap-g.stretch > lateAfter && !waited || hostFull
	g.events, g.gap, g.hostFull = g.events+(float64(events)-g.events)/8, g.gap+(gap-g.gap)/4, hostFull
	longest := max(time.Duration(g.longest.Load())-gap/8, 0)
	if waited {
		g.wait = 0
	} else {
		longest = max(longest, min(gap, absentAfter))
		g.wait += time.Duration(float64(min(max(gap-g.stretch, 0), longTurn)-g.wait) * min(float64(gap)/float64(longTurn), 0.5))
	}
	g.longest.Store(int64(longest))
	if g.late {
		g.debt = min(g.debt+min(gap, behindAfter/4), behindAfter)
	} else {
		g.debt = max(g.debt-gap, 0)
	}
	if g.debt == 0 || g.debt == behindAfter {
		g.behind.Store(g.debt > 0)
	}
}

// timeFor is how long a slow loop would take over so many events.
func (g *lag) timeFor(events int) time.Duration {
	return time.Duration(float64(g.gap) * float64(events) / max(g.events, 1))
}

// lacksClients reports whether a slow loop's turns are small, as among many processes on a host. Much of their cost is
// then fixed, and more clients would make each cheaper. The sooner those come, the more they bring.
func (g *lag) lacksClients() bool { return !g.hostFull && g.gap < longTurn && g.events < ampleTurn }

// hostFull asks the owner, if new clients have come lately or are waiting. A loop that is behind goes on asking
// through a lull. It would otherwise seem to have caught up, and let in the next burst before it fell behind again.
func (s *Server) hostFull(now time.Duration) bool {
	matters := s.first.Behind() || now-s.acceptedAt < crowdedAfter || s.narrow() || !s.lobbyEmpty()
	return s.cfg.HostFull != nil && matters && s.cfg.HostFull()
}

// Behind reports whether its connections ask for more than the loop can do.
func (l *Loop) Behind() bool { return l.lag.behind.Load() }

// Delay is the longest that input has lately waited for a turn, or output for the end of one.
func (l *Loop) Delay() time.Duration { return time.Duration(l.lag.longest.Load()) }

// Behind reports whether every loop is.
func (s *Server) Behind() bool { return s.deal.Load().behind() }
