package founding

import (
	"cmp"
	"slices"
)

const (
	// keepers is how many members and stores there are. The rules are between two nodes, and a third can carry things between them.
	keepers = 3
	// maxFoundings is enough for two restores in a row.
	maxFoundings = 3
)

// keeper is a node. Foundings are numbered from 1 in their true order.
type keeper struct {
	// name is the incarnation that it is stamped with, or 0, and records has the foundings whose records or routes it holds.
	name    uint8
	records set
	// supersededBy has the nodes that last showed it a later name. seenLater is the same, but no fault of the node's own clears it.
	supersededBy, seenLater set
}

// fleet is a state of the machines of one cluster, which is founded again and again.
type fleet struct {
	nodes   [keepers]keeper
	gateway keeper
	// names has each founding's. Its first boot may be applied at any later time, by any node.
	names     [maxFoundings + 1]uint8
	foundings uint8
	// revived says that a node has taken part though it had met a later folder, which is still in its place.
	revived bool
	// unasked says that the latest founding had no operator's word, and displaced that a gateway then left an earlier one for it.
	unasked, displaced bool
}

// incarnationRules are those that can be left out.
type incarnationRules struct {
	// compare keeps nodes of two names apart, and checkFirstBoot keeps a node from another name's first boot.
	compare, checkFirstBoot bool
	// foundUnnamed lets only a node with no name propose a first boot.
	foundUnnamed bool
	// forgetRoutes has a gateway drop its routes with its name, and keepSuperseded puts supersededBy on the disk.
	forgetRoutes, keepSuperseded bool
	// needWord has a first boot wait for an operator, whose word is used up by it.
	needWord bool
	// clocks has the name that each founding draws. Sound clocks give them in rising order.
	clocks [maxFoundings]uint8
}

func (r incarnationRules) steps(f fleet, visit func(fleet)) {
	for i, n := range f.nodes {
		become := func(f fleet, is keeper) {
			f.nodes[i] = is
			visit(f)
		}
		swapped := f
		for other := range swapped.nodes {
			swapped.nodes[other].seenLater &^= 1 << i
		}
		become(swapped, keeper{})
		for founding := uint8(1); founding <= f.foundings; founding++ {
			name := f.names[founding]
			become(swapped, keeper{name: name, records: 1 << founding})
			if applied := n; n.records == 0 && (n.name == 0 || n.name == name || !r.checkFirstBoot) {
				applied.name, applied.records = cmp.Or(n.name, name), 1<<founding
				become(f, applied)
			}
		}
		if restarted := n; !r.keepSuperseded {
			restarted.supersededBy = 0
			become(f, restarted)
		}
		// Its peers may have been blank only for a moment, so the model asks nothing of them.
		if next := f; f.foundings < maxFoundings && n.records == 0 && (n.name == 0 || !r.foundUnnamed) {
			next.foundings, next.unasked = f.foundings+1, false
			next.names[next.foundings] = cmp.Or(n.name, r.clocks[f.foundings])
			visit(next)
			if !r.needWord {
				next.unasked = true
				visit(next)
			}
		}
		for from := range f.nodes {
			if from != i {
				met := f.meet(i, from)
				visit(met)
				visit(r.hear(met, i, from))
			}
		}
		visit(r.route(f, n))
	}
	f.gateway = keeper{}
	visit(f)
}

// meet has one node take another's claim.
func (f fleet) meet(to, from int) fleet {
	n, peer := &f.nodes[to], f.nodes[from]
	n.supersededBy &^= 1 << from
	if n.name == 0 && peer.supersededBy == 0 {
		n.name = peer.name
	} else if n.name != 0 && peer.name > n.name {
		n.supersededBy, n.seenLater = n.supersededBy|1<<from, n.seenLater|1<<from
	}
	return f
}

// hear has it take the other's records too, if it may.
func (r incarnationRules) hear(f fleet, to, from int) fleet {
	n, peer := &f.nodes[to], f.nodes[from]
	if !r.compare || n.name == peer.name && n.supersededBy|peer.supersededBy == 0 {
		n.records, f.revived = n.records|peer.records, f.revived || n.seenLater != 0
	}
	return f
}

// route has the gateway meet a node, and take its routes if it may.
func (r incarnationRules) route(f fleet, from keeper) fleet {
	g := &f.gateway
	if from.supersededBy != 0 || from.name < g.name {
		return f
	}
	f.displaced = f.displaced || f.unasked && g.records != 0 && from.name > g.name && from.name == f.names[f.foundings]
	if from.name > g.name && r.forgetRoutes {
		g.records = 0
	}
	g.name, g.records = from.name, g.records|from.records
	return f
}

// sound reports whether no node has mixed the records of two foundings, none has been revived, and no cluster displaced.
func (f fleet) sound() bool {
	mixes := func(n keeper) bool { return n.records.size() > 1 }
	return !f.revived && !f.displaced && !mixes(f.gateway) && !slices.ContainsFunc(f.nodes[:], mixes)
}
