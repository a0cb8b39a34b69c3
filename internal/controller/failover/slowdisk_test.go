package failover_test

import (
	"strings"
	"testing"
	"time"
)

// syncSlowly runs while each sync of some stores takes a time. A record waits for the sync under way, and then for its own.
func (s *script) syncSlowly(each, length time.Duration, stores ...*puppet) (got string) {
	const step = 50 * time.Millisecond
	for passed := time.Duration(0); passed < length; passed += step {
		for _, store := range stores {
			store.syncing = min(passed, each+passed%each)
		}
		got += s.lines("run " + step.String())
	}
	for _, store := range stores {
		store.syncing = 0
	}
	return got
}

func calmSites(t *testing.T) *script {
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s")
	return s
}

func TestAStoreWhoseSyncsTakeASecondIsLeftWithinOne(t *testing.T) {
	t.Parallel()
	s := calmSites(t)
	c := s.named("c1")
	if got := s.syncSlowly(900*time.Millisecond, 1100*time.Millisecond, c); s.pairsOf(c) > 0 || !strings.Contains(got, "store_stalled") {
		t.Fatalf("it is in %d pairs:\n%s", s.pairsOf(c), got)
	}
	if got := s.syncSlowly(400*time.Millisecond, 6*time.Second, c); s.pairsOf(c) > 0 {
		t.Fatalf("it got cells back between its syncs:\n%s", got)
	}
	if got := s.lines("run 5s"); s.pairsOf(c) == 0 {
		t.Errorf("each sync has lengthened its probation:\n%s", got)
	}
}

func TestOnlyOneDisksOwnSlownessMovesCellsSoSoon(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*script) string{
		"every disk":  func(s *script) string { return s.syncSlowly(900*time.Millisecond, 4*time.Second, s.stores...) },
		"three disks": func(s *script) string { return s.syncSlowly(900*time.Millisecond, 2*time.Second, s.stores[:3]...) },
		"a worker":    func(s *script) string { return s.lines("stall c1", "run 1900ms", "unstall c1") },
		"one beat, as after a pause": func(s *script) string {
			s.named("c1").syncing = 1500 * time.Millisecond
			defer func() { s.named("c1").syncing = 0 }()
			return s.lines("run " + tick.String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := calmSites(t)
			if got := spoil(s) + s.lines("run 1s"); strings.Contains(got, "isolated") {
				t.Error(got)
			}
		})
	}
}
