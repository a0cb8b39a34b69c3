package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

// A home that has lost its log has also lost how far it had committed, which may be beyond what it applied.
func TestHomeThatLostItsLogDropsNothingOfTheOneItIsGiven(t *testing.T) {
	b := newBackedUp(t)
	a := b.named("a")
	b.play(t, "stall b\nwrite a x\nrun 50ms\ncut a\nunstall b\nrun 100ms")
	written := b.named("b").disk.Copy(theCell).Span.Last()
	a.group.Discard(b.now, theCell, replica.ErrLogLost)
	b.play(t, "run 100ms\nisolate\ntell a b\nheal a\nrun 100ms")
	a.self.Boot = a.report.Boot
	b.play(t, "plan b b a\ntell a b\nrun 300ms")
	if !a.disk.Copy(theCell).Span.Contains(written) || !a.report.Applied.Less(written) {
		t.Fatalf("the old home should hold %v unapplied, and reports %+v", written, a.report)
	}
	b.play(t, "isolate\nplan a b a\ntell a\nrun 100ms")
	if !a.disk.Copy(theCell).Span.Contains(written) {
		t.Errorf("as log source it has dropped %v", written)
	}
}
