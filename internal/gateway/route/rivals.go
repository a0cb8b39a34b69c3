package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The detour round a thin link to a site's router is another of the site's routers: see narrows.go. A router that is
// full loses a race just as one behind a thin link does, and its senders must not all leave it and fill the next.
// But it sets a limit only if all of them are late. So one with a limit is neither left nor turned to. A lone sender
// cannot tell by that. It leaves all the same, a store at a time, and goes back if the rival sets a limit too.

const (
	// headStart is given to the usual router's probe, since its rivals are just as near.
	headStart = 50 * time.Millisecond
	// moveGap is the least time between two stores' leaving their routers. It lets a rival that has filled say so.
	moveGap = 500 * time.Millisecond
	// fullFor is how long a router is no rival after it has set a limit. Limits come and go in an overload.
	fullFor = 10 * time.Second
)

// rivalry is the races among a site's routers.
type rivalry struct {
	// heats has those that have no winner yet. The last store was offered a move at movedAt.
	heats   []heat
	movedAt time.Duration
}

// heat is one link's race. The rivals' answers count once they have been probed.
type heat struct {
	*link
	rivalsProbed bool
}

// rivals returns the routers that could take a link from its usual one.
func (r *routers) rivals(l *link) []*hop {
	return slices.DeleteFunc(slices.Clone(r.inUse), func(h *hop) bool {
		return h.id == l.usual.Node || r.now < h.fullUntil
	})
}

// alone reports whether no other node sends to the routers. A limit may then be for this one's thin link.
func (r *routers) alone() bool { return r.layout.Callers <= 1 }

func (r *routers) mayLeave(l *link) bool {
	if r.now-r.movedAt < moveGap {
		return false
	}
	r.movedAt = r.now
	r.reviewLinks()
	return len(r.rivals(l)) > 0 && (r.now >= r.find(l.usual.Node).fullUntil || r.alone())
}

func (r *routers) race(l *link) {
	r.heats = append(slices.DeleteFunc(r.heats, func(h heat) bool { return h.link == l }), heat{link: l})
	r.subscribe(r.find(l.usual.Node))
	r.wakeAt(r.now + headStart)
}

func (r *routers) tickHeats() {
	for i := range r.heats {
		switch h := &r.heats[i]; {
		case h.rivalsProbed:
		case r.now < h.racedAt+headStart:
			r.wakeAt(h.racedAt + headStart)
		default:
			h.rivalsProbed = true
			for _, rival := range r.rivals(h.link) {
				r.subscribe(rival)
			}
		}
	}
}

// endHeats takes a router's answer to a probe.
func (r *routers) endHeats(from *hop) {
	r.heats = slices.DeleteFunc(r.heats, func(h heat) bool {
		if !h.racing {
			return true // The link has another usual router by now.
		}
		if from.id != h.usual.Node && (!h.rivalsProbed || !slices.Contains(r.rivals(h.link), from)) {
			return false
		}
		r.endRace(h.link, msg.To(from.id))
		if from.id != h.usual.Node {
			r.stats.Detours++
			h.shift(msg.To(from.id))
		}
		return true
	})
}

// reviewLinks notes which routers are full, and takes back the links whose shuns have ended.
func (r *routers) reviewLinks() {
	for _, l := range r.links {
		if h := r.find(l.windowFor.Node); h != nil && l.window.Limited(r.now) {
			h.fullUntil = r.now + fullFor
			if l.detoured() && r.alone() {
				l.endShun(r.now)
			}
		}
		r.assign(l, l.usual)
	}
}

// assign gives a link its usual router. A detour is kept while that is shunned and the rival is in use.
func (r *routers) assign(l *link, usual msg.Addr) {
	if usual != l.usual {
		l.addr, l.usual, l.narrows = usual, usual, narrows{}
	}
	if r.now >= l.shunUntil || !slices.Contains(r.inUse, r.find(l.addr.Node)) {
		l.shift(usual)
	}
}

// shift moves a link between its usual router and a rival. A new connection's window would bury one that is nearly full.
func (l *link) shift(to msg.Addr) {
	if l.addr != to {
		l.addr, l.window, l.windowFor = to, l.window.Beside(), to
	}
}
