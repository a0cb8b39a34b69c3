package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Incarnations begins the seeds in which a cluster is founded anew on the machines of an old one, as for a restore.
// Each is a world with its own watchers, and a machine runs its node in one of them at a time. Then old folders
// come back, and processes that were paused or cut off all along.
const Incarnations = 37 * LargeSites

// readStamp gives a starting node no incarnation, unless its disk has been written.
func (n *node) readStamp() {
	var kept bool
	switch p := n.program.(type) {
	case *memberHost:
		kept = len(p.disk) > 0
	case *storeHost:
		kept = p.disk.Reserved.Epoch != 0 || slices.ContainsFunc(n.w.histories, func(h *history) bool { return p.disk.Stored(h.id).Saved.Record.Epoch != 0 })
	}
	if !kept {
		n.folder = member.MemoryFolder{}
	}
}

// heeds stands in for the transport's check of incarnations, and reports whether the event's message may be taken.
func (n *node) heeds(e event) bool {
	was := n.folder.Claim()
	if e.hop == nil || e.greeting.Claim == was && e.greeting.Version <= n.folder.Version && !was.Superseded && len(n.folder.Awaited) == 0 {
		return e.m != nil
	}
	peer := e.hop.ID
	if e.m != nil {
		peer = e.hop.idAt(e.m)
	}
	n.folder.Stamp = n.folder.Meet(n.ID, peer, e.greeting)
	own := n.folder.Claim()
	if was.ID != incarnation.None && own.ID != was.ID {
		switch p := n.program.(type) {
		case *gatewayHost:
			p.core.Reincarnate(n.clock())
		case *routerHost:
			p.boot()
		}
	}
	if e.m != nil && !own.Agrees(e.greeting.Claim) { // A refusal says why.
		n.w.add(n.w.now+n.w.oneWay[n.Site][e.hop.Site], event{node: n.w.nodes[e.hop.index], hop: n, greeting: n.folder.Greeting()})
	}
	return e.m != nil && own.Heeds(e.greeting.Claim)
}

// passToTwin delivers what was sent to a machine that may be running its node in the other world.
func (n *node) passToTwin(e event) {
	if twin := n.w.twin; twin.nodes[n.index].up {
		e.node = twin.nodes[n.index]
		twin.add(twin.now, e)
	}
}

// buildWithTwin builds the world, and returns another on the same machines.
func (w *world) buildWithTwin(seed uint64) *world {
	w.scenario = w.drawScenario(0)
	w.mode, w.withRouters, w.ambush = modeSafe, seed%2 == 0, 0
	w.logf("seed %d: %v", seed, &w.scenario)
	old := &world{scenario: w.scenario, sites: w.sites, result: Result{Counts: map[string]int{}}, lastBoot: 1 << 32}
	for _, each := range []*world{old, w} {
		each.rand = rand.New(rand.NewPCG(seed, 1)) // Both have the same machines.
		each.build()
	}
	w.rand = rand.New(rand.NewPCG(seed, 2))
	return old
}

func (w *world) playIncarnations(seed uint64) {
	old := w.buildWithTwin(seed)
	old.runAlone()
	wake := w.succeed(old)
	w.startClients()
	w.reopen(w.gateways)
	wake()
	for range 3 {
		w.runFor(w.upTo(3 * time.Second))
		w.putBackNewFolders()
		w.putBackOldFolders()
	}
	w.putBackNewFolders()
	w.clients.stopped = true
	w.await("the settling of transfers", w.settled)
	w.closeBooks()
}

// runAlone gives the old cluster writes, and epochs that the new one will take long to pass.
func (w *world) runAlone() {
	w.startClients()
	w.await("the first boot", w.allServing)
	_, start := w.stopAll(pick(w, w.nodes, w.anyPair()))
	start()
	w.reopen(w.gateways)
	w.await("a complete pair for every cell", w.allServing)
}

// succeed founds the new cluster, while the old one's nodes at one site may be out of reach. Wake brings those back.
func (w *world) succeed(old *world) (wake func()) {
	site := pick(w, w.nodes...).Site
	var resumes []func()
	for i, n := range old.nodes {
		w.nodes[i].wallSkew = old.now
		switch {
		case !n.ID.Role().KeepsData():
		case n.Site == site && w.chance(0.6):
			w.nodes[i].up = true // It does not start.
			w.nodes[i].pauses++
			if w.chance(0.5) {
				resumes = append(resumes, n.pause())
			}
			w.count("nodes that outlast their cluster")
		default:
			n.stop()
		}
	}
	for i, n := range old.nodes {
		if !n.ID.Role().KeepsData() {
			w.nodes[i].inherit(n)
		}
	}
	w.runBeside(old)
	return func() {
		for i, n := range w.nodes {
			if old.nodes[i].up {
				n.up, n.pauses, n.backlog = false, 0, nil
			}
		}
		w.twin, old.twin = old, w
		callAll(resumes)
	}
}

// runBeside lets another world's time pass with this one's.
func (w *world) runBeside(other *world) {
	w.repeat(2*time.Millisecond, func() bool {
		other.runFor(time.Millisecond)
		return true
	})
}

func (w *world) shuffledKeepers() []*node {
	keepers := w.nodesWhere(func(n *node) bool { return n.ID.Role().KeepsData() })
	w.rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	return keepers
}

// inherit makes a gateway or a router one that has run on from the old cluster, with all its routes.
func (n *node) inherit(old *node) {
	n.start()
	n.folder = old.folder
	routes := new(msg.Routes)
	for _, h := range old.w.histories {
		routes.Routes = append(routes.Routes, h.latest.Route())
	}
	n.take(event{from: msg.To(cell.Member(n.Site)), m: routes})
	old.stop()
}

// putBackOldFolders starts any members and stores but one on their old folders. However many they are, they must come to nothing.
func (w *world) putBackOldFolders() {
	keepers := w.shuffledKeepers()
	victims := keepers[:pick(w, 1, 1, 1+w.rand.IntN(len(keepers)-1), len(keepers)-1)]
	w.logf("FAULT old folders: %s", names(victims))
	w.count("fault: old folders")
	for _, n := range victims {
		n.stop()
		w.twin.nodes[n.index].start()
	}
	if len(victims) == 1 {
		w.reopen(w.gateways)
	}
	w.runFor(w.upTo(8 * time.Second))
	if w.twin.allServing() {
		w.fail("revived", "the old cluster serves again on %s", names(victims))
	}
}

func (w *world) putBackNewFolders() {
	for i, n := range w.twin.nodes {
		n.stop()
		w.nodes[i].start()
	}
	w.reopen(w.gateways)
	w.await("a complete pair for every cell", w.allServing)
	w.runFor(time.Second) // A node that was empty gets its stamp.
}
