package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAFailoverOutlastsAnOldDiskBesideAMissingStoreAndTwoEmptiedMembers(t *testing.T) {
	t.Run("one founding", func(t *testing.T) { hideFailover(t, false) })
	t.Run("another, in which four members have logs", func(t *testing.T) { hideFailover(t, true) })
}

func TestTwoEmptiedMembersWaitForNoMissingStoreBesideStoresThatHaveRunOn(t *testing.T) {
	playOnOneCell(t, 3, func(w *world, h *history, home, _, spare *storeHost) {
		w.cut(w.atSite(spare.Site), w.awayFrom(spare.Site), bothWays)
		for _, id := range w.topology.MembersAt(home.Site) {
			m := w.members[id-1]
			m.stop()
			m.disk = nil
			m.start()
		}
		w.await("a leap", func() bool { return h.latest.Epoch >= msg.LeapSpan && h.latest.State == cell.Serving })
	})
}

// hideFailover leaves nothing in reach that knows of a cell's failover, for a while.
func hideFailover(t *testing.T, foundsAgain bool) {
	playOnOneCell(t, 3, func(w *world, h *history, home, standby, spare *storeHost) {
		old := home.disk.Image()
		heal := w.cut(w.atSite(standby.Site), w.awayFrom(standby.Site), bothWays)
		w.await("a new pair", func() bool { return h.latest.Standby.Store == spare.ID && h.latest.State == cell.Serving })
		healSpare := w.cut(w.atSite(spare.Site), w.awayFrom(spare.Site), bothWays)
		_, restart := w.stopAll(w.atSite(home.Site))
		home.disk = old
		for _, id := range w.topology.MembersAt(home.Site) {
			w.members[id-1].disk = nil
		}
		w.runFor(time.Second)
		restart()
		heal()
		w.runFor(20 * time.Second)
		if foundsAgain {
			_, restart = w.stopAll(w.inRole(cell.RoleController))
			restart()
			w.runFor(20 * time.Second)
		}
		healSpare()
		w.repeat(time.Second, func() bool {
			// Until the spare is heard, a recovery would be the operator's word that no folder is old, which is false.
			if w.leader() != nil && !w.statusSays(asksForWord) {
				w.ask(recovery)
			}
			return true
		})
		w.reopen(w.gateways)
	})
}
