package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A path that is too thin answers every probe, and from here looks just like a next hop whose host is full.
// Only another path can tell. So probes race, and a detour is taken if it wins. Each way has its own detours
// and probes. When to race, and for how long the usual path is then shunned, is the same for both.

const (
	// chokedAfter is how long requests must have queued behind a late path, or had tardy answers, before it is left.
	chokedAfter = 1500 * time.Millisecond
	// The usual path is then shunned for a time that doubles between these.
	firstShun, longestShun = 30 * time.Second, 16 * time.Minute
	// For so long after that it is on trial, and is raced as soon as it is late, once in each trialRaceGap.
	trialTime, trialRaceGap = 10 * time.Second, 200 * time.Millisecond
	// A shun ends with a rehearsal. The usual path is raced if it then lags the detour by rehearsalLag.
	rehearsalTime, rehearsalLag = time.Second, 70 * time.Millisecond
)

// narrows is what a node knows of a path's being too thin.
type narrows struct {
	// The path in use has been choked from chokedSince, and last was at chokedAt.
	chokedSince, chokedAt time.Duration
	// racing says that the probe by the usual path has had no answer. The last race began at racedAt.
	racing  bool
	racedAt time.Duration
	// A detour is preferred until shunUntil. shuns counts those that have followed each other.
	shunUntil time.Duration
	shuns     int
	// The rehearsal's last dummy went at dummyAt. Those since owedSince have had no answer, unless that is zero.
	dummyAt, owedSince time.Duration
}

func (l *link) detoured() bool { return l.addr != l.usual }

// endShun is for a detour that proves no better. The next pulse takes up the usual path.
func (l *link) endShun(now time.Duration) { l.shunUntil = min(l.shunUntil, now) }

// endRace takes the first answer to a probe. Shuns have jitter, or all senders would rehearse at once, and fill a store.
func (u *uplink) endRace(l *link, winner msg.Addr) {
	if l.racing && winner != l.usual {
		if u.now-l.shunUntil > longestShun {
			l.shuns = 0
		}
		l.shunUntil, l.shuns = u.now+u.jitter(backoff(firstShun, l.shuns, longestShun)), l.shuns+1
	}
	l.racing = false
}

func (u *uplink) race(l *link) {
	l.racing, l.racedAt = true, u.now
	u.way.race(l)
}

// rehearse follows each attempt. Late in a shun, it loads the usual path with a dummy of the same size, which the
// next hop refuses. A path that is still too thin so loses a race before any caller has had to wait behind it.
func (u *uplink) rehearse(l *link, m *msg.Request) {
	began := l.shunUntil - rehearsalTime
	if u.now >= l.shunUntil || u.now < began || !l.detoured() || l.window.Limited(u.now) {
		return
	}
	if l.owedSince == 0 || l.dummyAt < began {
		l.owedSince = u.now
	}
	switch {
	case u.now-l.owedSince < l.latency+rehearsalLag:
		l.dummyAt = u.now
		u.stats.Queries++
		u.net.Send(l.usual, &msg.Request{ID: questionID(l.store, u.now), Cell: m.Cell, Timeout: m.Timeout, Body: make([]byte, len(m.Body))})
	case l.racedAt < began:
		u.race(l)
	}
}

// hearDummy takes any reply. A path keeps its order, so only the dummies after this one can still be on their way.
func (u *uplink) hearDummy(from msg.Addr, m *msg.Reply) {
	store, asked, ok := questionOf(m.ID, u.now)
	if !ok {
		return
	}
	if l := u.links[store]; l != nil && from == l.usual {
		l.owedSince = asked
		if l.dummyAt-asked < time.Millisecond {
			l.owedSince = 0
		}
	}
}

// checkNarrows follows each return of credit. On a trial, callers need not wait for a second proof that a path is thin.
// A load that fits the window queues in the path and not here, and is seen by its tardy answers.
func (u *uplink) checkNarrows(l *link) {
	onTrial := l.shuns > 0 && !l.detoured() && l.windowFor == l.addr && u.now-l.shunUntil < trialTime
	if onTrial && l.window.Delayed() && u.now-l.chokedSince >= trialRaceGap {
		u.leaveNarrows(l)
	} else if l.window.Tardy(u.now) {
		u.checkChoke(l, true)
	}
}

func (u *uplink) tickNarrows() {
	for _, l := range u.backlog {
		if !u.stalled(l) && !u.open(l) {
			u.checkChoke(l, l.window.Delayed())
		}
	}
}

// checkChoke leaves a path that has been late for chokedAfter, with no long break.
func (u *uplink) checkChoke(l *link, late bool) {
	if u.now-l.chokedAt > chokedAfter/3 {
		l.chokedSince = u.now
	}
	if late {
		l.chokedAt = u.now
	}
	if u.now-l.chokedSince >= chokedAfter {
		u.leaveNarrows(l)
	}
}

func (u *uplink) leaveNarrows(l *link) {
	switch {
	case l.detoured():
		l.endShun(u.now)
	case !u.way.mayLeave(l):
		return
	default:
		u.race(l)
	}
	l.chokedSince = u.now
}
