// Package lost models how `cell lost` tells which entries of a returning copy a force has lost.
//
// The cell has one live log. Copies fall behind it, fork from it in plans that fail, and are forced back into use.
// An acknowledged entry that a copy holds and the cell lacks must be told of, as lost or as unsure, by the time that
// the copy has the latest record. No entry that a force kept may be called lost.
package lost

const maxEntries, maxEpoch, maxForces = 5, 5, 3

// rule is one that a test removes. ../README.md says what each is.
type rule int

const (
	byLineage rule = iota + 1
	committedAnchor
	eachForce
	missedForces
	anchorSince
)

type model struct{ without rule }

// log has the epoch of each position from 1 on, and zero past its end. One writer makes all of an epoch's entries,
// so an epoch and a position name an entry, and all beneath it.
type log [maxEntries + 1]uint8

func (l log) last() (p uint8) {
	for p < maxEntries && l[p+1] != 0 {
		p++
	}
	return p
}

// marked cuts a log at a position, and appends an entry.
func (l log) marked(above, epoch uint8) log {
	clear(l[above+1:])
	l[above+1] = epoch
	return l
}

// entries is a set of them.
type entries uint32

func entry(epoch, position uint8) entries { return 1 << (epoch*maxEntries + position - 1) }

func (l log) entries() (all entries) {
	for p := uint8(1); p <= l.last(); p++ {
		all |= entry(l[p], p)
	}
	return all
}

// force has the log that it kept. Its source's note shows that from the anchor on.
// Without that note only the last entry is known, and not whether it was committed.
type force struct {
	kept          log
	epoch, anchor uint8
	committed     bool
}

type replica struct {
	log log
	// known counts the forces that its record is past.
	known uint8
}

type world struct {
	epoch  uint8
	live   log
	copies [2]replica
	forces [maxForces]force
	forced uint8
	// These are ghosts.
	acked, told entries
	slandered   bool
}

func first() world {
	l := log{1: 1}
	return world{epoch: 1, live: l, acked: l.entries(), copies: [2]replica{{log: l}, {log: l}}}
}

func (w world) sound() bool {
	for _, c := range w.copies {
		if c.known == w.forced && c.log.entries()&w.acked&^w.live.entries()&^w.told != 0 {
			return false
		}
	}
	return !w.slandered
}

// tidy forgets what no step can read again, so that fewer states differ.
func (w world) tidy() world {
	a, b := &w.copies[0], &w.copies[1]
	held := a.log.entries() | b.log.entries() | w.live.entries()
	for n := range w.forced {
		if n < max(min(a.known, b.known), w.oldestRecorded()) {
			w.forces[n] = force{epoch: w.forces[n].epoch}
		}
	}
	w.acked, w.told = w.acked&held, w.told&held
	if a.known > b.known || a.known == b.known && a.log.entries() > b.log.entries() {
		*a, *b = *b, *a
	}
	return w
}

func (m model) steps(w world, next func(world)) {
	visit := func(t world) { next(t.tidy()) }
	last := w.live.last()
	t := w
	t.acked |= w.live.entries()
	visit(t)
	if last < maxEntries && w.live[last] == w.epoch {
		t = w
		t.live[last+1] = w.epoch
		visit(t)
	}
	for above := uint8(1); above <= min(last, maxEntries-1) && w.epoch < maxEpoch; above++ {
		t = w // A failover keeps all that was acknowledged.
		t.epoch++
		t.live = w.live.marked(above, t.epoch)
		if w.live.entries()&w.acked&^t.live.entries() == 0 {
			visit(t)
		}
	}
	for i := range w.copies {
		m.copySteps(w, i, visit)
	}
}

func (m model) copySteps(w world, i int, visit func(world)) {
	c := w.copies[i]
	if c.known < w.forced {
		visit(m.learn(w, i))
		return
	}
	t := w
	t.copies[i].log = w.live
	visit(t)
	last := c.log.last()
	if w.epoch == maxEpoch || last == maxEntries {
		return
	}
	t = w // A plan on this copy, which may be on an old disk, writes its marker and fails.
	t.epoch++
	t.copies[i].log = c.log.marked(last, t.epoch)
	visit(t)
	if w.forced == maxForces {
		return
	}
	t.live, t.copies[i].known, t.forced = t.copies[i].log, w.forced+1, w.forced+1
	t.acked |= t.live.entries()
	t.forces[w.forced] = force{kept: c.log, epoch: t.epoch, anchor: last}
	visit(t)
	for p := uint8(1); p <= last; p++ {
		if w.acked&entry(c.log[p], p) != 0 || m.without == committedAnchor {
			t.forces[w.forced] = force{c.log, t.epoch, p, true}
			visit(t)
		}
	}
}

// oldestRecorded is the first of the forces that the record has room for.
func (w world) oldestRecorded() uint8 { return max(w.forced, 2) - 2 }

// learn gives a copy the latest record.
func (m model) learn(w world, i int) world {
	c := &w.copies[i]
	for n := max(c.known, w.oldestRecorded()); n < w.forced; n++ {
		var since uint8
		switch earlier := n < w.forced-1; {
		case earlier && m.without == eachForce:
			continue
		case earlier && m.without != missedForces:
			since = w.forces[n].epoch // The record does not say which came before.
		case !earlier && n > 0 && m.without != anchorSince:
			since = w.forces[n-1].epoch
		}
		m.judge(&w, c.log, w.forces[n], since)
	}
	c.known = w.forced
	return w
}

// judge tells of the entries of a log that a force has lost, or may have. No force before it came after the epoch since.
func (m model) judge(w *world, l log, f force, since uint8) {
	end := f.kept.last()
	for p := uint8(1); p <= l.last(); p++ {
		older := l[p] < f.kept[f.anchor] && p < f.anchor
		lost, unsure := !older && l[p] != f.kept[p], older && (!f.committed || f.kept[f.anchor] < since)
		if m.without == byLineage {
			lost, unsure = l[p] > f.kept[end] || l[p] == f.kept[end] && p > end, f.kept[end] < since
		}
		if lost || unsure {
			w.told |= entry(l[p], p)
		}
		w.slandered = w.slandered || lost && l[p] == f.kept[p]
	}
}
