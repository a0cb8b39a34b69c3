package consensus

import "time"

// Heartbeats are small and have a connection of their own, so a leader can keep its
// quorum while it gets nothing done. It therefore judges itself by its work, and
// yields if its entries do not commit, or if most members see more than it does. It also
// yields if a member with less of a handicap could lead.

const (
	// yieldAfter is how long either must last. Time with enough sight counts
	// against the second at half the rate, so a link that works in fits is caught too.
	yieldAfter = 2 * time.Second
	// A member that has yielded does not stand for standAside. For unfitFor it is nobody's
	// heir, and does not yield again: if it is elected all the same, no other could be.
	standAside, unfitFor = 2 * time.Second, 10 * time.Second
)

// fitness is a member's account of its own work as leader.
type fitness struct {
	sight              uint8
	outdated, hampered bool
	// blind is the evidence that a quorum has more sight, or that this member is hampered where its successor is not.
	blind time.Duration
	// The entry at index awaited has gone uncommitted for waited.
	awaited uint64
	waited  time.Duration
	// unfit is what is left of unfitFor.
	unfit time.Duration
}

// SetSight says how much this member knows of what a leader must know, in any unit
// that all members share.
func (n *Node) SetSight(sight uint8) { n.fitness.sight = sight }

// SetOutdated says whether this member's configuration is too old for a leader's work.
func (n *Node) SetOutdated(outdated bool) { n.fitness.outdated = outdated }

// SetHampered says whether this member lacks something that a leader's other duties need, such as the backup's archive.
func (n *Node) SetHampered(hampered bool) { n.fitness.hampered = hampered }

// handicap is longer than any round trip, unless it is zero. Failovers come before a leader's other duties.
func (b *status) handicap() (d time.Duration) {
	if b.outdated {
		d += 2 * time.Hour
	}
	if b.hampered {
		d += time.Hour
	}
	return d
}

// maybeYield lets time pass, and steps down if this member leads and cannot do the work.
func (n *Node) maybeYield(now, passed time.Duration) {
	f := &n.fitness
	f.unfit = max(f.unfit-passed, 0)
	if !n.Leading() {
		// Each boot of a peer costs an election. That must not wipe the evidence against a leader who wins them all.
		f.blind, f.awaited = max(f.blind-passed/2, 0), 0
		return
	}
	if !n.awaitsDisks() {
		f.waited += passed
	}
	if n.applied.index >= f.awaited {
		f.awaited, f.waited = n.log.last().index, 0
	}
	if n.outseen() || f.hampered && n.hasSuccessor() {
		f.blind = min(f.blind+passed, yieldAfter)
	} else {
		f.blind = max(f.blind-passed/2, 0)
	}
	if f.unfit == 0 && (max(f.blind, f.waited) >= yieldAfter || f.outdated && n.hasSuccessor()) {
		f.unfit, f.blind = unfitFor, 0
		n.rebuild(now)
		n.watch.standAfter = now + standAside
	}
}

// hasSuccessor reports whether a member with less of a handicap could win an election now.
func (n *Node) hasSuccessor() bool {
	n.peers[n.cfg.ID] = peer{alive: true, status: n.ownStatus()}
	heir := n.heir()
	return heir != 0 && n.peers[heir].status.handicap() < n.peers[n.cfg.ID].status.handicap()
}

// outseen reports whether a quorum has more sight. Fewer would not do: a member whose
// site can hear but hardly speak sees more than any other, and no leader could match it.
func (n *Node) outseen() bool {
	better := 0
	for id := range n.others {
		if p := &n.peers[id]; p.alive && p.status.sight > n.fitness.sight {
			better++
		}
	}
	return better >= quorum
}
