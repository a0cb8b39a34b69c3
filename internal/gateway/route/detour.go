package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A path that is too thin answers every probe, and from here looks just like a next hop that is full.
// Only another path can tell. So a late path is raced against the way's detours, and left for one that is clearly quicker.

const (
	// A path is raced once it has been late for raceAfter. A node begins one race in raceGap, so that a
	// detour which fills shows that before it has been given every store.
	raceAfter, raceGap = 200 * time.Millisecond, 200 * time.Millisecond
	// A race must be won by margin.
	margin = 40 * time.Millisecond
	// A usual path that has lost is shunned for a time that doubles between these.
	firstShun, longestShun = 30 * time.Second, 16 * time.Minute
	// For the last trialTime of a shun, the usual path carries a padded ping for each request.
	trialTime = time.Second
)

// shun is a link's avoidance of its usual path.
type shun struct {
	// A detour is preferred until shunUntil. shuns counts those that have followed each other.
	shunUntil time.Duration
	shuns     int
}

// race is the pings that left at one time by all of a link's paths. Its link is nil once it is decided.
type race struct {
	link *link
	at   time.Duration
	// leader is the first rival to answer, which it did at ledAt.
	leader msg.Addr
	ledAt  time.Duration
}

func (l *link) detoured() bool { return l.addr != l.usual }

// path returns what is known of the way to a next hop.
func (u *uplink) path(hop msg.Addr) *admission.Path {
	p := u.paths[hop]
	if p == nil {
		p = &admission.Path{ToRouter: hop.Node.Role() == cell.RoleRouter, OwnDelay: u.net.ownDelay}
		u.paths[hop] = p
	}
	return p
}

// pathOf is path for the address that a link uses.
func (u *uplink) pathOf(l *link) *admission.Path {
	if l.path == nil || l.pathTo != l.addr {
		l.path, l.pathTo = u.path(l.addr), l.addr
	}
	return l.path
}

// ping returns a ping for a path, whose answer comes back to this loop.
func (u *uplink) ping(p *admission.Path) *msg.Ping {
	m := p.Ping(u.now)
	m.Echo.Loop = uint8(u.net.Loop)
	return m
}

// watchPath pings a link's path, or races it, if that is due. A host's router is spared that, as it has no queue of its own.
func (u *uplink) watchPath(l *link) {
	u.decideRace()
	p := u.pathOf(l)
	races := p.LateFor(u.now) >= raceAfter && u.now-u.race.at >= raceGap
	if !races && !p.PingDue(u.now) || l.addr.Node == u.layout.HostRouter {
		return
	}
	u.net.Send(l.addr, u.ping(p))
	if !races {
		return
	}
	u.race = race{link: l, at: u.now}
	for _, rival := range append(u.way.detours(l), l.usual) {
		if rival != l.addr {
			u.stats.Queries++
			u.net.Send(rival, u.ping(u.path(rival)))
		}
	}
}

func (u *uplink) hearPong(from msg.Addr, m *msg.Pong) {
	u.path(from).Hear(u.now, m)
	if s, direct := u.way.(*stores); direct {
		s.noteTrip(from, u.now-m.Sent)
	}
	u.echo.Excuse(u.now, u.path(from))
	u.sendKept(from)
	u.decideRace()
	switch r := &u.race; {
	case r.link == nil || m.Sent != r.at:
	case from == r.link.addr:
		r.link = nil
	case r.ledAt == 0:
		r.leader, r.ledAt = from, u.now
	}
}

// decideRace moves a link to a rival that is well ahead.
func (u *uplink) decideRace() {
	l, from := u.race.link, u.race.leader
	if l == nil || u.race.ledAt == 0 || u.now-u.race.ledAt < margin {
		return
	}
	u.race.link = nil
	if !u.way.leadsTo(l, from) {
		return
	}
	u.stats.Detours++
	u.pathOf(l).Relieve()
	if from == l.usual {
		l.shunUntil = min(l.shunUntil, u.now)
	} else if !l.detoured() {
		u.shunUsual(l)
	}
	l.addr = from
}

// shunUsual has jitter, or all senders would try the path at once.
func (u *uplink) shunUsual(l *link) {
	if u.now-l.shunUntil > longestShun {
		l.shuns = 0
	}
	l.shun = shun{u.now + u.jitter(backoff(firstShun, l.shuns, longestShun)), l.shuns + 1}
}

// tryUsual follows each attempt. Late in a shun it loads the usual path as the attempt would have.
// A path that is still too thin is so shunned again before any caller has had to wait behind it.
func (u *uplink) tryUsual(l *link, m *msg.Request) {
	if u.now >= l.shunUntil || u.now < l.shunUntil-trialTime || !l.detoured() {
		return
	}
	usual := u.path(l.usual)
	if usual.Lag(u.now) > max(u.pathOf(l).Lag(u.now), 0)+admission.Lateness {
		u.shunUsual(l)
	}
	ping := u.ping(usual)
	ping.Padding = make([]byte, len(m.Body))
	u.stats.Queries++
	u.net.Send(l.usual, ping)
}
