package consensus

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Following. A member that was away from a founding still runs in the history before it. The boot rule would
// have it wait for three answers, to cover what it may have promised. But it knows that it has promised nothing.
//
//  1. A member that hears a status from an ancestor of its own history answers with its extent.
//  2. A member leaves a history once such an extent shows that a descendant has committed an entry.
//  3. It remembers which one it left, in memory only. Until it runs again, it joins such a descendant on one answer.
//
// Three took the descendant's offer, so since then nobody has been able to enter the ancestor. A member that
// was running there has therefore never been in the descendant. spec/founding checks this.

// succeeds reports whether the sender runs in a history that descends from another, and has committed an entry.
func (a *answer) succeeds(history uint64) bool {
	return a.running && a.lineage.descendsFrom(history) && a.commit.index > a.lineage.latest().seed
}

func (l lineage) descendsFrom(history uint64) bool {
	return history != l.history() && slices.ContainsFunc(l, func(f founding) bool { return f.history == history })
}

// hearOtherHistory is steps 1 and 2.
func (n *Node) hearOtherHistory(now time.Duration, from cell.NodeID, p *packet) {
	n.peers[from].outsideUntil = now + silence
	switch {
	case p.kind == kindStatus && n.log.lineage.descendsFrom(p.history):
		n.sendAnswer(from, 0, true)
	case p.kind == kindExtent && p.answer.succeeds(n.log.lineage.history()):
		n.failed = ErrStranded
	}
}

// Reboot returns the Node that takes the place of one that has failed with ErrStranded. The Machine must be empty again.
func (n *Node) Reboot() (*Node, error) {
	next, err := New(n.cfg)
	if err == nil {
		next.left = n.log.lineage.history()
	}
	return next, err
}
