package founding

// A token is withdrawn while one of its writes is at a gateway. The gateway and the rest of its site may have
// missed that, so what it hears first proves nothing. The cell's home runs, and `apply` waits for it.

// withdrawal is a state of one write, its gateway, and its cell's home.
type withdrawal struct {
	// These say who has the roster that withdraws the token. reported says that `apply` has returned.
	gatewayKnows, homeKnows, reported bool
	accepted                          bool
	// flying counts the attempts on their way that name the old roster, and the new.
	flying [2]uint8
	// applied says that one has gone in, and late that it did so after the report. refused says that the caller got 401.
	applied, late, refused bool
}

const maxFlying = 2

// withdrawalRules are the rules that can be left out.
type withdrawalRules struct {
	// vetted has the token checked before each attempt. fenced has the home refuse an attempt that names an old roster.
	vetted, fenced bool
	// doubtful holds 401 back while an attempt may have gone in, or may yet.
	doubtful bool
}

func (r withdrawalRules) steps(w withdrawal, visit func(withdrawal)) {
	step := func(possible bool, change func(next *withdrawal)) {
		if next := w; possible {
			change(&next)
			visit(next)
		}
	}
	step(true, func(next *withdrawal) { next.homeKnows = true })
	step(true, func(next *withdrawal) { next.gatewayKnows = true })
	step(w.homeKnows, func(next *withdrawal) { next.reported = true })
	step(!w.gatewayKnows, func(next *withdrawal) { next.accepted = true })

	held, named := w.accepted && !w.refused, 0
	if w.gatewayKnows {
		named = 1
	}
	step(held && (!w.gatewayKnows || !r.vetted) && w.flying[named] < maxFlying, func(next *withdrawal) { next.flying[named]++ })
	step(held && w.gatewayKnows && (!r.doubtful || w.flying == [2]uint8{} && !w.applied), func(next *withdrawal) { next.refused = true })
	for named, count := range w.flying {
		step(count > 0, func(next *withdrawal) {
			next.flying[named]--
			if !r.fenced || !w.homeKnows || named == 1 {
				next.applied, next.late = true, w.late || w.reported
			}
		})
	}
}

func (w withdrawal) sound() bool { return !w.late && (!w.refused || !w.applied) }
