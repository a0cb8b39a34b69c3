package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// On a small machine, packets take the core before the store does. A host that is full of requests
// then shows little CPU time in its store, as one does whose processor has been taken away.
func TestAHostThatFillsWithRequestsKeepsItsCells(t *testing.T) {
	if knownbug.Shows(t, `isolated \(store_slow\)`) {
		return
	}
	s := &script{t: t}
	run := func(lines ...string) string {
		s.out.Reset()
		for _, line := range lines {
			s.do(strings.Fields(line))
		}
		return s.out.String()
	}
	run("new stores=2", "watch", "machine 90 a1 a2 b1 b2 c1 c2 d1 d2 e1 e2", "run 6s")
	if got := run("machine 100 a1", "load a1 late=600ms work=700 cpu=60ms shedding", "run 10s"); strings.Contains(got, "isolated") {
		t.Errorf("overload alone moved cells:\n%s", got)
	}
}
