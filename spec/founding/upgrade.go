package founding

import (
	"cmp"
	"slices"
)

// The names that a folder can have in an upgrade. Those above unstamped are drawn.
const (
	unnamed uint8 = iota
	unstamped
	maxDrawn = unstamped + 2
)

// The two sides of a restore that an earlier release made.
const beforeRestore, afterRestore set = 1, 2

// laterBoots stands for the boot ids after a restart, on the side after the restore, that some folders have missed.
const laterBoots set = 4

const everyKeeper set = 1<<keepers - 1

// folder is a member's or a store's in an upgrade.
type folder struct {
	name uint8
	// records has the sides whose records it holds, and boots those whose boot ids it can show.
	records, boots set
	// awaited has the nodes that it would let in, and opposed those that last showed it a later name, or were strangers.
	awaited, opposed set
}

// upgrade is a state of a cluster whose machines have folders from both sides.
type upgrade struct {
	nodes   [keepers]folder
	gateway folder
	// drawn counts the names that have been drawn, and first is the first of them.
	drawn, first uint8
	// over says that every node has had that name, and awaited nobody.
	over bool
	// reverted says that the gateway has left it for another.
	reverted bool
	// readmitted says that a folder took that name after that, and guessed that one was drawn beside a stranger.
	readmitted, guessed bool
}

// upgradeRules are those that can be left out.
type upgradeRules struct {
	// strangersApart keeps unstamped folders apart unless they are kin, and strangersStop has them stand down too.
	strangersApart, strangersStop bool
	// admitKin and admitAwaited are the conditions for taking a name.
	admitKin, admitAwaited bool
	// gatewayWaits keeps a gateway from unstamped folders.
	gatewayWaits bool
	// firstWins draws the names in falling order.
	firstWins bool
	// bootlessStops has a folder that holds data, and can show no boot id, stand down.
	bootlessStops bool
}

// upgradeCase is a set of rules, and the folders that each node may start on.
type upgradeCase struct {
	upgradeRules
	folders [keepers][]folder
	// brief leaves the gateway and a second upgrade out.
	brief bool
}

var (
	before, after = folder{records: beforeRestore, boots: beforeRestore}, folder{records: afterRestore, boots: afterRestore}

	wholeFolders = [keepers][]folder{{before, after}, {before, after}, {before, after}}
	// A member that has lost its log has nothing left, and a store still has its states.
	lostLogs = [keepers][]folder{{{}, after}, {{records: beforeRestore}, after}, {before, after}}
	// The last two are kin only through the first, whose records span a restart.
	missedRestart = [keepers][]folder{
		{before, {records: afterRestore, boots: afterRestore | laterBoots}}, {before, after}, {before, {records: afterRestore, boots: laterBoots}},
	}
)

func (r upgradeCase) steps(u upgrade, visit func(upgrade)) {
	for i, n := range u.nodes {
		become := func(u upgrade, is folder) {
			u.nodes[i] = is
			visit(u)
		}
		become(u, folder{})
		for _, f := range r.folders[i] {
			become(u, folder{name: unstamped, records: f.records, boots: f.boots, awaited: everyKeeper})
		}
		// Drawing a name takes a majority that is kin.
		if next := u; n.name == unstamped && unstamped+u.drawn < maxDrawn && (u.drawn == 0 || !r.brief) && u.hasFellow(i) && (n.opposed == 0 || !r.strangersStop) {
			next.drawn, next.guessed = u.drawn+1, n.opposed != 0
			n.name, n.opposed = unstamped+next.drawn, 0
			if r.firstWins {
				n.name = maxDrawn - u.drawn
			}
			next.first = cmp.Or(u.first, n.name)
			become(next, n)
		}
		for from := range u.nodes {
			if from != i {
				met := r.meet(u, i, from)
				visit(met)
				visit(r.hear(met, i, from))
			}
		}
		if !r.brief {
			visit(r.route(u, u.nodes[i]))
		}
	}
	u.over = u.over || u.drawn > 0 && !slices.ContainsFunc(u.nodes[:], func(n folder) bool { return n.name != u.first || n.awaited != 0 })
	visit(u)
}

func (u upgrade) hasFellow(i int) bool {
	others := slices.Delete(slices.Clone(u.nodes[:]), i, i+1)
	return slices.ContainsFunc(others, func(n folder) bool { return n.name == unstamped && n.boots&u.nodes[i].boots != 0 })
}

func (r upgradeRules) meet(u upgrade, to, from int) upgrade {
	n, peer := &u.nodes[to], u.nodes[from]
	if n.name == unstamped && (n.boots&peer.boots != 0 || n.boots|n.records == 0 && peer.opposed == 0) {
		n.boots |= peer.boots
	}
	kin := n.boots&peer.boots != 0
	switch {
	case n.name == unnamed:
		if peer.opposed == 0 && !r.keepsAloof(peer) {
			n.name = peer.name
		}
		if n.name == unstamped {
			n.boots, n.awaited = peer.boots, peer.awaited
		}
		return u
	case n.name == unstamped && peer.name > unstamped && peer.opposed == 0 && (kin || !r.admitKin) && (peer.awaited&(1<<to) != 0 || !r.admitAwaited):
		n.name, n.opposed, u.readmitted = peer.name, 0, u.over && peer.name == u.first
	}
	n.opposed &^= 1 << from
	opposes := n.boots != 0 && peer.boots != 0 || n.boots == 0 && r.bootlessStops
	if peer.name > n.name || n.name == unstamped && peer.name == unstamped && !kin && r.strangersApart && opposes {
		n.opposed |= 1 << from
	}
	if n.name > unstamped && peer.name == n.name {
		n.awaited &^= 1 << from
		if peer.boots != 0 {
			n.awaited &= peer.awaited
		}
	}
	return u
}

// keepsAloof reports whether a folder passes on neither its name nor its records. It stands down as it meets a named peer, and so before it sends anything.
func (r upgradeRules) keepsAloof(f folder) bool {
	return f.name == unstamped && f.boots == 0 && r.bootlessStops
}

func (r upgradeRules) hear(u upgrade, to, from int) upgrade {
	if n, peer := &u.nodes[to], u.nodes[from]; n.name == peer.name && n.opposed|peer.opposed == 0 && !r.keepsAloof(peer) {
		n.records |= peer.records
	}
	return u
}

func (r upgradeRules) route(u upgrade, from folder) upgrade {
	g := &u.gateway
	if from.opposed != 0 || from.name < g.name || from.name == unstamped && r.gatewayWaits {
		return u
	}
	if from.name > g.name {
		g.records, u.reverted = 0, u.drawn > 0 && g.name == u.first
	}
	g.name, g.records = from.name, g.records|from.records
	return u
}

// sound reports whether no node has mixed the two sides, no side was chosen by a guess, and no folder counted after the end.
func (u upgrade) sound() bool {
	mixes := func(n folder) bool { return n.records.size() > 1 }
	return !u.readmitted && !u.reverted && !u.guessed && !mixes(u.gateway) && !slices.ContainsFunc(u.nodes[:], mixes)
}
