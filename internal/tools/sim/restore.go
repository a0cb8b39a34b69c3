package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The seeds from RestoredControllers on, for the length of a range, are in
// modeRestore, with three stores a site.
const RestoredControllers = 5 * LargeSites

// Those from FourRestored on are the same, but one member keeps its disk, and is out of the others' reach for a time.
const FourRestored = 6 * LargeSites

func (s *scenario) maybeRestore(seed uint64) {
	s.sparesMember = seed/LargeSites == FourRestored/LargeSites
	if s.sparesMember || seed/LargeSites == RestoredControllers/LargeSites {
		s.mode, s.storesPerSite, s.faultTime = modeRestore, 3, s.faultTime+10*time.Second
	}
}

// restoreController backs up all five members, lets cells fail over from one or two
// sites, and then puts the backups in. Stores that saw the failover come back late.
func restoreController(w *world, _ *node) (string, func()) {
	var backups []consensus.MemoryDisk
	for _, m := range w.members {
		backups = append(backups, slices.Clone(m.disk))
	}
	sites := []cell.Site{pick(w, w.anyPair()...).Site, pick(w, w.nodes...).Site}
	near := w.nodesWhere(func(n *node) bool { return slices.Contains(sites, n.Site) })
	informed := w.nodesWhere(func(n *node) bool { return !slices.Contains(sites, n.Site) })
	heal := w.cut(near, informed, bothWays)
	w.after(w.upTo(pick(w, time.Second, 3*time.Second)), func() {
		late := pick(w, informed, informed, w.atSite(pick(w, informed...).Site), nil)
		late = slices.DeleteFunc(slices.Clone(late), func(n *node) bool { return n.ID.Role() != cell.RoleStore })
		restored := w.inRole(cell.RoleController)
		if w.sparesMember {
			restored = w.setAside(w.members[pick(w, informed...).Site], restored)
		}
		_, startMembers := w.stopAll(restored)
		what, startStores := w.stopAll(late)
		for _, n := range restored {
			w.members[n.Site].disk = backups[n.Site]
		}
		w.moves.rewound = true
		w.logf("FAULT the members go back to their backups, and these stores stop: %s", what)
		heal()
		startMembers()
		w.after(w.upTo(8*time.Second), startStores)
	})
	return fmt.Sprintf("backups are taken, and %s are cut off", names(near)), nil
}

// setAside cuts a member off from the others for some seconds, and returns those. It may restart meanwhile.
func (w *world) setAside(spared *memberHost, members []*node) []*node {
	others := slices.DeleteFunc(members, func(n *node) bool { return n == spared.node })
	if spared.core != nil {
		spared.sparedTerm = spared.core.Raft().Term
	}
	w.logf("FAULT %s keeps its disk, and is cut off", spared.Name)
	w.after(w.upTo(6*time.Second), w.cut([]*node{spared.node}, pick(w, others, w.nodes), bothWays))
	if w.chance(0.3) {
		spared.stop()
		spared.start()
	}
	return others
}

// maybeRewind forgets the events that a restored controller has lost, once its log
// is seen to go another way.
func (m *moves) maybeRewind(e failover.Event) {
	if !m.rewound || int(e.Seq) <= len(m.agreed) && e == m.agreed[e.Seq-1] {
		return
	}
	*m = moves{agreed: m.agreed[:e.Seq-1]}
	for _, kept := range m.agreed {
		if kept.Epoch != 0 {
			m.last[kept.Cell] = kept
		}
	}
}
