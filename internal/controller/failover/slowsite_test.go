package failover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// slowly has the ways in which a store may answer every probe, and yet be worse than none.
var slowly = map[string]func(*puppet){
	"long round trips": func(s *puppet) { s.trip = 500 * time.Millisecond },
	"slow syncs":       func(s *puppet) { s.syncing = 300 * time.Millisecond },
}

func TestASlowSiteStaysOutOfPairsUntilItIsMended(t *testing.T) {
	long.Test(t)
	for name, spoil := range slowly {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &script{t: t}
			s.lines("new stores=1", "watch", "run 3s")
			c := s.named("c1")
			spoil(c)
			if got := s.lines("run 7s"); s.pairsOf(c) > 0 {
				t.Fatalf("it is still in %d pairs:\n%s", s.pairsOf(c), got)
			}
			if got := s.lines("run 60s"); strings.Contains(got, "failback") || s.pairsOf(c) > 0 {
				t.Fatalf("it got cells back:\n%s", got)
			}
			c.trip, c.syncing = 0, 0
			if got := s.lines("run 65s"); !strings.Contains(got, "256 settled") {
				t.Errorf("once it was mended:\n%s", got)
			}
		})
	}
}

func TestSlownessThatAllShareOrThatAQueueExplainsMovesNothing(t *testing.T) {
	long.Test(t)
	for name, spoil := range slowly {
		for _, all := range []bool{true, false} {
			s := &script{t: t}
			s.lines("new stores=1", "watch", "run 3s")
			for _, store := range s.stores {
				if all || store.Name == "c1" {
					spoil(store)
				}
			}
			if !all {
				s.lines("load c1 logwait=50ms")
			}
			if got := s.lines("run 12s"); strings.Contains(got, "isolated") {
				t.Errorf("%s, where all is %v:\n%s", name, all, got)
			}
		}
	}
}
