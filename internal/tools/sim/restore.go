package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The seeds from RestoredMembers on, for the length of two ranges, are in modeRestore: any
// members start on any earlier folder and configuration of their own, or on none, at any time and
// more than once. Meanwhile stores come and go (roster.go), and wall clocks are wrong by years.
const RestoredMembers = 5 * LargeSites

const year = 365 * 24 * time.Hour

// machineImage is a backup of a member's machine.
type machineImage struct {
	disk consensus.MemoryDisk
	file *cell.Topology
}

// backup has all five members' images of one moment.
type backup = [cell.Members]machineImage

func (w *world) maybeRestore(s *scenario, seed uint64) {
	if seed < RestoredMembers || seed >= RestoredMembers+2*LargeSites {
		return
	}
	s.mode, s.storesPerSite, s.faultTime = modeRestore, pick(w, 1, 2, 3), s.faultTime+20*time.Second
	s.lateStores = pick(w, 0, 1, 2) * min(s.storesPerSite-1, 1)
	s.restoreGap = pick(w, 4*time.Second, 12*time.Second)
	if w.chance(0.6) {
		// With few other faults, failovers get as far as acknowledging writes before the next restore.
		s.faultGap, s.ambush, s.restoreGap = 20*time.Second, 0, 25*time.Second
	}
}

// startRestores takes backups and puts them back, for as long as faults last.
func (w *world) startRestores() {
	w.backUpMembers()
	w.repeat(3*time.Second, func() bool {
		w.backUpMembers()
		return w.faults.on
	})
	w.repeat(w.restoreGap, func() bool {
		w.inject(faultKind{"members restored", pick(w, restoreAtOnce, restoreAfterFailover, restoreAfterJoin)}, nil)
		return w.faults.on
	})
	w.changeRoster()
}

func (w *world) backUpMembers() (images backup) {
	for i, m := range w.members {
		images[i] = machineImage{slices.Clone(m.disk), m.file}
	}
	w.images = append(w.images, images)
	return images
}

// restore restarts some members, most of them on one backup.
func (w *world) restore(together backup) (what string) {
	count, alike, withFile := pick(w, 1, 2, 3, 4, 4, 5, 5, 5, 5, 5), w.chance(0.7), w.chance(0.6)
	var restored []*node
	for _, i := range w.rand.Perm(cell.Members)[:count] {
		m, image := w.members[i], together[i]
		m.stop()
		if !alike {
			image = pick(w, image, pick(w, w.images...)[i], machineImage{m.disk, m.file}, machineImage{nil, m.file})
		}
		m.disk, m.wallSkew = slices.Clone(image.disk), pick(w, 0, w.upTo(20*year)-10*year)
		if withFile {
			m.file, m.fileDue = image.file, w.now+w.upTo(15*time.Second)
		}
		restored = append(restored, m.node)
	}
	what, start := w.stopAll(restored)
	start()
	return what
}

func restoreAtOnce(w *world, _ *node) (string, func()) { return w.restore(pick(w, w.images...)), nil }

// restoreAfterFailover lets cells fail over from one or two sites, which miss the news. Then it
// restores members, while stores that saw the failover come back late.
func restoreAfterFailover(w *world, _ *node) (string, func()) {
	before := w.backUpMembers()
	sites := []cell.Site{pick(w, w.anyPair()...).Site, pick(w, w.nodes...).Site}
	near := w.nodesWhere(func(n *node) bool { return slices.Contains(sites, n.Site) })
	informed := w.nodesWhere(func(n *node) bool { return !slices.Contains(sites, n.Site) })
	heal := w.cut(near, informed, bothWays)
	// Stores that are down miss it too, which leaves as few as two witnesses.
	blind := pick(w, nil, w.drawStores(informed, 0.5))
	_, startBlind := w.stopAll(blind)
	w.after(w.upTo(pick(w, time.Second, 4*time.Second)), func() {
		witnesses := slices.DeleteFunc(w.drawStores(informed, 1), func(n *node) bool { return slices.Contains(blind, n) })
		w.restoreWithout(before, pick(w, witnesses, witnesses, w.drawStores(w.atSite(pick(w, informed...).Site), 1), nil))
		heal()
		startBlind()
	})
	return fmt.Sprintf("%s are cut off, and %s stop", names(near), names(blind)), nil
}

// restoreAfterJoin restores members to before a store was added, for the first time or again. Meanwhile
// a cell has failed over onto it, which only it and one other store have seen.
func restoreAfterJoin(w *world, _ *node) (string, func()) {
	joiner, before, wait := w.stores[len(w.stores)-1], w.images[0], time.Duration(0)
	if w.lateStores == 0 {
		joiner, wait = pick(w, w.stores...), 2*time.Second
		retireStore(w, joiner.node)
		w.after(wait, func() {
			before = w.backUpMembers()
			joiner.start()
		})
	}
	w.after(wait+3*time.Second, func() {
		if !w.faults.on {
			return
		}
		witnesses := []*node{joiner.node, pick(w, w.anyPair()...)}
		others := w.nodesWhere(func(n *node) bool { return n.ID.Role() == cell.RoleStore && !slices.Contains(witnesses, n) })
		heal := w.cut(others, w.nodes, bothWays)
		w.after(w.upTo(6*time.Second), func() {
			w.restoreWithout(before, witnesses)
			heal()
		})
	})
	return joiner.Name + " is to join", nil
}

// hideLeap lets only one site's stores see a leap that has just been committed, and
// restores members while those are away.
func (w *world) hideLeap() {
	if w.mode != modeRestore || !w.faults.on || !w.chance(0.1) {
		return
	}
	site := pick(w, w.stores...).Site
	heal := w.cut(w.drawStores(w.awayFrom(site), 1), w.nodes, inward)
	w.count("leaps that only one site saw")
	w.after(w.upTo(time.Second), func() {
		w.restoreWithout(pick(w, w.images...), w.drawStores(w.atSite(site), 1))
		heal()
	})
}

func (w *world) restoreWithout(from backup, late []*node) {
	if !w.faults.on {
		return
	}
	restored := w.restore(from)
	what, start := w.stopAll(late)
	w.logf("FAULT %s are restored, and these stores stop: %s", restored, what)
	w.after(w.upTo(12*time.Second), start)
}

// drawStores draws each store among the nodes with a chance.
func (w *world) drawStores(nodes []*node, chance float64) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.ID.Role() != cell.RoleStore || !w.chance(chance) })
}
