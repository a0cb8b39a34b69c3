package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A path that is too thin answers every probe, and from here looks just like a store whose host is full.
// Only another path can tell. So probes race, and a detour is taken if it wins: a full host would delay both.

const (
	// chokedAfter is how long requests must have queued behind a late path before it is left.
	chokedAfter = 1500 * time.Millisecond
	// The direct path is then shunned for a time that doubles between these.
	firstShun, longestShun = 30 * time.Second, 16 * time.Minute
	// For so long after that it is on trial, and is raced as soon as it is late, once in each trialRaceGap.
	trialTime, trialRaceGap = 10 * time.Second, 200 * time.Millisecond
)

// narrows is what the direct way knows of a path's being too thin.
type narrows struct {
	// The path in use has been choked from chokedSince, and last was at chokedAt.
	chokedSince, chokedAt time.Duration
	// racing says that the probe by the direct path has had no answer.
	racing bool
	// A detour is preferred until shunUntil. shuns counts those that have followed each other.
	shunUntil time.Duration
	shuns     int
}

// prefers reports whether a path is better than the one in use, though that answers.
func (l *link) prefers(now time.Duration, path msg.Addr) bool {
	if now < l.shunUntil && (path.Via == 0 || l.addr.Via == 0) {
		return path.Via != 0
	}
	return relays(path) < relays(l.addr)
}

// endRace takes the first answer to a probe.
func (l *link) endRace(now time.Duration, winner msg.Addr) {
	if l.racing && winner.Via != 0 {
		if now-l.shunUntil > longestShun {
			l.shuns = 0
		}
		l.shunUntil, l.shuns = now+backoff(firstShun, l.shuns, longestShun), l.shuns+1
	}
	l.racing = false
}

// checkTrial follows each message by the path in use. Callers need not wait for a second proof that it is thin.
func (s *stores) checkTrial(l *link) {
	onTrial := l.shuns > 0 && l.addr.Via == 0 && l.windowFor == l.addr && s.now-l.shunUntil < trialTime
	if onTrial && l.window.Delayed() && s.now-l.chokedSince >= trialRaceGap {
		s.leaveNarrows(l)
	}
}

func (s *stores) tickNarrows() {
	for _, l := range s.backlog {
		if s.stalled(l) || s.open(l) {
			continue
		}
		if s.now-l.chokedAt > chokedAfter/3 {
			l.chokedSince = s.now
		}
		if l.window.Delayed() {
			l.chokedAt = s.now
		}
		if s.now-l.chokedSince >= chokedAfter {
			s.leaveNarrows(l)
		}
	}
}

func (s *stores) leaveNarrows(l *link) {
	l.chokedSince = s.now
	switch {
	case l.addr.Via != 0:
		l.shunUntil = min(l.shunUntil, s.now) // The detour is no better. The next pulse tries the direct path.
	case !s.othersFull(l):
		l.racing = true
		s.query(l.addr, probeCells)
		for range cell.Sites - 2 {
			s.tryDetour(l)
		}
	}
}

// othersFull reports whether a store of another site has set a limit. Relaying would then add to an overload.
func (s *stores) othersFull(than *link) bool {
	for _, l := range s.links {
		if l.site != than.site && l.window.Limited(s.now) {
			return true
		}
	}
	return false
}
