package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// The seeds from Forces on, for the length of a range, strand a cell whose copies differ, and force it while faults
// go on. Those from OldPairs on put both of a pair back on old disks. forces.go has what each must keep.
const (
	Forces   = 21 * LargeSites
	OldPairs = 22 * LargeSites
)

// The modes of those seeds.
const (
	modeStrand  mode = "strand"
	modeOldPair mode = "old pair"
)

func (w *world) maybeLosePair(s *scenario, seed uint64) {
	switch seed / LargeSites {
	case Forces / LargeSites:
		s.mode, s.firstFault = modeStrand, faultKind{"stranded cell", strandUnevenCopies}
		s.faultTime, s.faultGap = 12*time.Second+w.upTo(12*time.Second), pick(w, 1500*time.Millisecond, 4*time.Second, 20*time.Second)
		s.copyTime, s.ambush = pick(w, time.Second, 6*time.Second), pick(w, 0, 0.05)
	case OldPairs / LargeSites:
		s.mode, s.firstFault = modeOldPair, faultKind{"old pair", agePair}
		s.faultGap, s.ambush = time.Hour, 0
		s.kinds = []faultKind{{"clock jump", jumpClock}}
	default:
		return
	}
	s.cells, s.storesPerSite = 2, 1
}

// strandUnevenCopies leaves a cell's spare behind, or its standby with only a tail, and then takes its pair away.
func strandUnevenCopies(w *world, _ *node) (string, func()) {
	w.startForcing()
	if w.chance(0.5) {
		return w.reopenOnEmpty(pick(w, time.Second, 5*time.Second), func(h *history) {
			w.after(w.upTo(time.Second), func() { w.strand(h) })
		})
	}
	h := pick(w, w.histories...)
	if h.latest.Spare != 0 {
		spare := w.node(h.latest.Spare)
		spare.stop()
		w.after(time.Second+w.upTo(2*time.Second), spare.start)
	}
	w.after(w.upTo(time.Second), func() { w.strand(h) })
	return fmt.Sprint("cell ", h.id), nil
}

// strand has each of a cell's pair restart, stay down or be cut off, for any time. It may do so again later.
func (w *world) strand(h *history) {
	if !w.faults.on {
		return
	}
	w.logf("FAULT the pair of cell %d is lost", h.id)
	for _, id := range cell.StoresOf(h.latest.Members()) {
		n, lasts := w.node(id), w.upTo(pick(w, time.Second, 8*time.Second, 8*time.Second, time.Minute))
		if w.chance(0.25) {
			w.injectFor(lasts, "node cut", n, w.cut([]*node{n}, w.nodes, bothWays))
		} else {
			n.stop()
			w.injectFor(lasts, "crash", n, n.start)
		}
	}
	if w.chance(0.6) {
		w.after(5*time.Second+w.upTo(4*time.Second), func() { w.strand(h) })
	}
}

func (w *world) injectFor(d time.Duration, name string, n *node, end func()) {
	ended := false
	once := func() {
		if !ended {
			ended = true
			w.logf("ENDS %s: %s", name, n.Name)
			end()
		}
	}
	w.logf("FAULT %s: %s", name, n.Name)
	w.faults.ends = append(w.faults.ends, once)
	w.after(d, once)
}

// startForcing starts an operator who forces stuck cells, and often has one of the plan's stores fail just then.
func (w *world) startForcing() {
	w.watchStores()
	for _, h := range w.histories {
		var seen cell.Epoch
		w.repeat(20*time.Millisecond, func() bool {
			if r := h.latest; r.ForcedPlan() && r.Epoch != seen {
				seen = r.Epoch
				if w.mode == modeStrand && w.chance(0.5) {
					w.inject(pick(w, faultKind{"crash", kill}, faultKind{"node cut", cutNode}, faultKind{"stalled disk", stallDisk}),
						w.node(pick(w, r.Plan.Source, r.Plan.Home, r.Plan.Standby, r.Plan.Standby).Store))
				}
			}
			return w.faults.on
		})
		w.repeat(time.Second, func() bool {
			if h.latest.Stuck {
				w.ask(func(s *failover.State) failover.Request { return w.forceRequest(s.Record(h.id)) })
			}
			return true
		})
	}
}

// pairHasEnded reports whether an operator could truthfully confirm that the pair is stopped: both processes have ended, or one has been restarted.
func (w *world) pairHasEnded(r cell.Record) bool {
	restarted := func(p cell.Proc) bool { return w.node(p.Store).up && !w.verified(r.Cell, p) }
	verified := func(p cell.Proc) bool { return w.verified(r.Cell, p) }
	return !slices.ContainsFunc(r.Members(), verified) || slices.ContainsFunc(r.Members(), restarted)
}

func (w *world) forceRequest(r cell.Record) failover.Request {
	request := failover.Request{Op: failover.OpForce, Cell: &r.Cell}
	request.ConfirmStopped = w.pairHasEnded(r)
	if w.chance(0.15) {
		request.Store = pick(w, w.stores...).Name
	}
	return request
}

// agePair puts both of a pair back on disks of a moment ago. Their spare, the members, or both, may restart then too.
func agePair(w *world, _ *node) (string, func()) {
	w.startForcing()
	r := pick(w, w.histories...).latest
	home, standby := w.store(r.Home.Store), w.store(r.Standby.Store)
	images := [...]*memdisk.Disk{home.disk.Image(), nil}
	w.after(w.upTo(time.Second), func() { images[1] = standby.disk.Image() })
	w.after(time.Second+w.upTo(time.Second), func() {
		nodes := []*node{home.node, standby.node}
		for _, h := range w.histories {
			h.loseBoth(home, standby)
			if h.onOldDisks && w.chance(0.5) {
				nodes = append(nodes, w.node(h.latest.Spare))
			}
		}
		if w.chance(0.5) {
			nodes = append(nodes, w.inRole(cell.RoleController)...)
		}
		what, restart := w.stopAll(nodes)
		w.logf("FAULT old disks for %s and %s; stopped: %s", home.Name, standby.Name, what)
		home.disk, standby.disk, w.books.lossy = images[0], images[1], true
		restart()
	})
	return fmt.Sprint("cell ", r.Cell), nil
}

// loseBoth notes what the cell must keep if its pair is two stores that are about to lose data: what its spare has on disk.
func (h *history) loseBoth(a, b *storeHost) {
	r := h.latest
	inPair := func(s *storeHost) bool { return s.ID == r.Home.Store || s.ID == r.Standby.Store }
	if r.HasSecond() || !inPair(a) || !inPair(b) {
		return
	}
	h.onOldDisks, h.mustKeep = true, h.entries[h.w.store(r.Spare).disk.Copy(h.id).Span.Last()]
	for !h.isChosen(h.mustKeep) {
		h.mustKeep = h.mustKeep.beneath
	}
}
