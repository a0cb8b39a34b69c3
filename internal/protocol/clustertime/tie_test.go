package clustertime

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// At a cold start one site's two members and its store are a month fast, and a member elsewhere stays down.
func TestAStoresWrongClockBreaksNoTieBetweenMembers(t *testing.T) {
	if knownbug.Shows(t, `the store is off by 720h`) {
		return
	}
	w := newWorld(t)
	w.nodes[5].away = true
	w.set(30*24*time.Hour, 1, 2, store)
	w.run(25 * time.Second)
	s := w.nodes[store]
	_, truth := w.clocks(new(testNode))
	if off := s.estimate.Time(w.clocks(s)).Sub(truth); off.Abs() > Tolerance {
		t.Errorf("the store is off by %v", off.Round(time.Second))
	}
}
