package sim

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maybeAmbush aims a fault at one of the nodes that take part in a step, just as
// it happens or a few messages later. It may end a fault instead.
func (w *world) maybeAmbush(step string, targets ...*node) {
	if !w.faults.on || w.now < w.faults.ambushAt || !w.chance(w.ambush) {
		return
	}
	w.faults.ambushAt = w.now + 100*time.Millisecond
	w.count("ambush at " + step)
	delay, n := w.upTo(pick(w, 0, 50*time.Millisecond, 300*time.Millisecond)), pick(w, targets...)
	switch ends := w.faults.ends; {
	case w.chance(0.2):
		w.lightFuse(n)
	case w.chance(0.2) && len(ends) > 0:
		w.after(delay, ends[len(ends)-1])
	default:
		w.after(delay, func() { w.inject(pick(w, w.kinds...), n) })
	}
}

// hideHome is the worst case for a lease. The controller cannot reach a home that
// goes on working with a distant standby, and that hears nothing once it is replaced.
func hideHome(w *world, _ *node) (string, func()) {
	h := pick(w, w.histories...)
	r := h.latest
	if !r.State.Active() {
		return "", nil
	}
	home := []*node{w.node(r.Home.Store)}
	ends := []func(){
		w.cut(home, w.inRole(cell.RoleController), bothWays),
		setWeather(w.links(home, []*node{w.node(r.Standby.Store)}, bothWays), weather{delay: w.upTo(120 * time.Millisecond)}),
	}
	w.repeat(10*time.Millisecond, func() bool {
		if ends != nil && !h.latest.State.Active() {
			ends = append(ends, w.cut(home, w.inRole(cell.RoleStore), pick(w, inward, bothWays)))
		}
		return len(ends) == 2
	})
	return home[0].Name, func() {
		callAll(ends)
		ends = nil
	}
}

// cascade is the worst case for a tail. A cell loses its standby and its spare,
// reopens on a store with no copy, and then has a fault at its home.
func cascade(w *world, _ *node) (string, func()) {
	return w.reopenOnEmpty(time.Second, func(h *history) {
		w.inject(pick(w, faultKind{"bad disk", swapDisk}, faultKind{"crash", kill}, faultKind{"site cut", cutSite}), w.node(h.latest.Home.Store))
	})
}

// reopenOnEmpty cuts off a cell's standby and spare. Once the cell has a new pair it calls then,
// and heals the cut within healWithin.
func (w *world) reopenOnEmpty(healWithin time.Duration, then func(*history)) (string, func()) {
	h := pick(w, w.histories...)
	r := h.latest
	if r.State != cell.Serving || r.Spare == 0 {
		return "", nil
	}
	lost := []*node{w.node(r.Standby.Store), w.node(r.Spare)}
	heal := sync.OnceFunc(w.cut(lost, w.nodes, bothWays))
	w.faults.ends = append(w.faults.ends, heal)
	w.repeat(200*time.Millisecond, func() bool {
		if h.latest.Marker == r.Marker {
			return w.faults.on
		}
		w.after(w.upTo(healWithin), heal)
		then(h)
		return false
	})
	return names(lost), nil
}

// catchMidMove asks for a planned move, which keeps every copy verified. It
// returns at some moment of the move, with one of the nodes that take part.
func (w *world) catchMidMove() *node {
	h := pick(w, w.histories...)
	stores := w.askForAnyMove(h)
	state := pick(w, cell.CatchingUp, cell.CatchingUp, cell.Open)
	for limit := w.now + 2*time.Second; h.latest.State != state && w.now < limit; {
		w.runFor(5 * time.Millisecond)
	}
	if h.latest.State == state {
		w.count("lasting faults in mid-move")
	}
	w.runFor(w.upTo(pick(w, 200*time.Millisecond, 700*time.Millisecond)))
	if leader := w.leader(); leader != nil && w.chance(0.2) {
		return leader.node
	}
	return w.node(pick(w, stores...))
}
