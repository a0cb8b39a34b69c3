package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAStarvedStoreIsFoundWhileAnotherIsOnProbation(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 6s")
	for _, name := range []string{"c1", "d1"} {
		if got := s.lines("load "+name+" late=600ms cpu=20ms work=100 shedding", "run 8s"); !strings.Contains(got, "isolated (store_slow)") {
			t.Fatalf("%s was starved and kept its cells:\n%s", name, got)
		}
		s.lines("load "+name, "run 6s")
	}
}

// One has a hot cell, and another is slow already.
func TestAStarvedStoreIsFoundWhileOthersAreInTrouble(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=2", "watch", "run 6s", "load a1 wait=60ms shedding work=400 cpu=90ms", "run 4s", "load b1 wait=60ms shedding work=3000 cpu=900ms")
	if got := s.lines("load d1 late=600ms cpu=20ms work=100 shedding", "run 4s"); !strings.Contains(got, "isolated (store_slow)") {
		t.Fatalf("d1 was starved and kept its cells:\n%s", got)
	}
}
