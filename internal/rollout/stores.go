package rollout

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file judges stores that are up and fail no request, and yet are of no use.

// caughtUp is how far a copy has got once it is current.
const caughtUp = math.MaxUint64

// notRestarted names a store on which the command has had no effect. No cell keeps its epoch through a restart of its home.
func (t *trial) notRestarted(s *admin.Status) string {
	for id, was := range t.before.Cells {
		if t.restarting.has(was.HomeStore) && s.Cells[id].Epoch == was.Epoch {
			return "not restarted: " + was.HomeStore
		}
	}
	return ""
}

// catchUp fails once some of the wave's copies have been behind for the Timeout, in which none has got any further.
func (t *trial) catchUp(s *admin.Status, passed time.Duration) error {
	behind := 0
	for _, c := range s.Cells {
		if c.Wait == failover.WaitHeld || !slices.ContainsFunc([]string{c.Wanted.Home, c.Wanted.Standby, c.Wanted.Spare}, t.wave.has) {
			continue
		}
		reach := t.wave.reach(c)
		if reach != caughtUp {
			behind++
		}
		if reach > t.reached[c.Cell] {
			t.reached[c.Cell], t.stuck = reach, 0
		}
	}
	if behind == 0 {
		t.reached, t.stuck = [cell.Count]uint64{}, 0
	} else if strained(s, t.wave) == "" {
		t.stuck += passed
	}
	if t.stuck >= t.Timeout {
		return &failure{fmt.Sprintf("after %v, %d copies on %s have not caught up, and get no further", t.Timeout, behind, t.wave), t.wave}
	}
	return nil
}

// reach is a figure that rises while the wave's copy of a cell catches up.
func (w wave) reach(c admin.Cell) uint64 {
	if c.State == cell.Serving && (slices.ContainsFunc(c.MemberStores(), w.has) || c.Protected && w.has(c.SpareStore)) {
		return caughtUp
	}
	for _, held := range c.Copies {
		if w.has(held.Store) {
			return uint64(held.Last.Position) + held.Fetched + uint64(held.Indexed)
		}
	}
	return 0
}

// keepUp fails once the wave has ailed for the Timeout longer than it has been well. Strain elsewhere excuses it.
func (t *trial) keepUp(s *admin.Status, passed time.Duration) error {
	ailment := t.ailment(s)
	if ailment == "" || strained(s, t.wave) != "" {
		t.ailed = max(t.ailed-passed, 0)
		return nil
	}
	t.ailed += passed
	if t.ailed >= t.Timeout {
		return &failure{fmt.Sprintf("for %v, %s", t.Timeout, ailment), t.wave}
	}
	return nil
}

// ailment says how the wave fails to keep up. More is asked of the canary while it bakes, as it has so few cells.
func (t *trial) ailment(s *admin.Status) string {
	for _, store := range s.Stores {
		if t.wave.has(store.Name) && (store.Slow || t.baking && isBehind(store) && strained(t.before, nil) == "") {
			return store.Name + " has been too slow for its work"
		}
	}
	for _, id := range t.Trial.Cells {
		if t.baking && !t.wave.has(s.Cells[id].HomeStore) {
			return fmt.Sprintf("%s has been unable to keep cell %d: %s", t.wave, id, s.Cells[id].Reason)
		}
	}
	return ""
}
