package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
)

// Upgrades begins the seeds in which an earlier release founded both clusters of an Incarnations run, and so stamped no
// folder. The later one is upgraded, with some nodes on the other's folders, some late, and some that crash meanwhile.
const Upgrades = 57 * LargeSites

// recall is what a starting member or store does with its records.
func (n *node) recall(records func() []cell.Record) {
	n.folder.Stamp = n.folder.Recall(func() incarnation.Kinship { return incarnation.KinshipOf(records(), n.file) })
}

func (s *storeHost) savedRecords() (records []cell.Record) {
	for _, c := range s.copies {
		records = append(records, s.disk.Stored(c.history.id).Saved.Record)
	}
	return records
}

func (w *world) playUpgrade(seed uint64) {
	old := w.buildWithTwin(seed)
	old.runAlone()
	old.unstamp()
	w.startClients()
	w.await("the first boot", w.allServing)
	w.reopen(w.gateways)
	w.unstamp()
	w.runBeside(old)
	w.twin, old.twin = old, w

	keepers := w.shuffledKeepers()
	w.meetAtUpgrade(keepers[:pick(w, 0, 1, 1, 1+w.rand.IntN(len(keepers)-1), len(keepers)-1)])
	late := w.finishUpgrade()
	w.reopen(w.gateways)
	if late != nil && w.chance(0.5) {
		w.logf("FAULT an old folder in the place of %s, which is still awaited", late.Name)
		old.nodes[late.index].start()
		w.runFor(w.upTo(3 * time.Second))
	}
	w.putBackNewFolders()
	w.putBackOldFolders()
	w.putBackNewFolders()
	for _, n := range keepers {
		if id := n.folder.ID; id <= incarnation.Unstamped || old.nodes[n.index].folder.ID != incarnation.Unstamped {
			w.fail("upgrade", "%s is of %v, and its old folder of %v", n.Name, id, old.nodes[n.index].folder.ID)
		}
	}
	w.clients.stopped = true
	w.await("the settling of transfers", w.settled)
	w.closeBooks()
}

// unstamp stops every node, and leaves the folders as an earlier release would have. Its members' logs had no
// entry that founds an incarnation, so holds are made until that has gone into a snapshot.
func (w *world) unstamp() {
	const pastFirstSnapshot = 300
	for slices.ContainsFunc(w.members, func(m *memberHost) bool { return m.core.Raft().Applied < pastFirstSnapshot }) {
		for range 8 {
			w.ask(func(*failover.State) failover.Request {
				return failover.Request{Op: failover.OpHold, Reason: "upgrade", For: time.Second}
			})
		}
		w.runFor(100 * time.Millisecond)
	}
	w.await("a complete pair for every cell", w.allServing)
	for _, n := range w.nodes {
		n.stop()
		n.folder = member.MemoryFolder{}
		if n.ID.Role().KeepsData() {
			n.folder.ID = incarnation.Unstamped
		}
	}
	w.runFor(2 * maxStraggle) // What is still on its way names the incarnation.
}

// meetAtUpgrade starts some nodes on their old folders, and the rest on their new. Neither side may go on.
func (w *world) meetAtUpgrade(victims []*node) {
	if len(victims) == 0 {
		return
	}
	w.logf("FAULT old folders at the upgrade: %s", names(victims))
	w.count("fault: old folders at an upgrade")
	running := slices.Clone(w.nodes)
	for _, n := range victims {
		running[n.index] = w.twin.nodes[n.index]
	}
	for _, n := range running {
		n.start()
	}
	w.runFor(3*time.Second + w.upTo(3*time.Second))
	for _, n := range running {
		if n.folder.ID > incarnation.Unstamped {
			w.fail("guessed", "%s has joined %v", n.Name, n.folder.ID)
		}
		n.stop()
	}
}

// finishUpgrade starts the nodes on their new folders, with a power loss at any moment. It returns a member that stays down, or nil.
func (w *world) finishUpgrade() (late *node) {
	// A node that has met a stranger waits to hear from that machine.
	if m := pick(w, w.members...).node; !slices.ContainsFunc(w.nodes, func(n *node) bool { return slices.Contains(n.folder.Strangers, m.ID) }) {
		late = m
	}
	others := w.nodesWhere(func(n *node) bool { return n != late })
	for _, n := range others {
		w.after(w.upTo(time.Second), n.start)
	}
	w.runFor(time.Second + w.upTo(2*time.Second))
	_, start := w.stopAll(pick(w, others, []*node{pick(w, others...)}))
	start()
	return late
}
