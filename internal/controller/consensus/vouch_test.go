package consensus

import (
	"testing"
	"time"
)

// A member that boots on a peer's word has yet to apply what made that peer's log safe.
func TestAVouchCoversTheMachineOnlyOnceItsLogIsApplied(t *testing.T) {
	g := newGroup(t, 1)
	g.settle(a)
	g.members[a].node.Vouch()
	g.manual = false
	g.run(time.Second)
	g.members[a].propose()
	m := g.members[c]
	m.start()
	if !g.until(time.Second, func() bool { return m.node.Status().Vouched }) {
		t.Fatal("it was never vouched for")
	}
	if m.node.applied == m.node.log.last() || m.node.AppliedVouched() {
		t.Fatalf("it has applied %v of %v, and that counts as vouched for: %t", m.node.applied, m.node.log.last(), m.node.AppliedVouched())
	}
	if !g.until(2*time.Second, m.node.AppliedVouched) {
		t.Error("the vouch never covered the Machine")
	}
}
