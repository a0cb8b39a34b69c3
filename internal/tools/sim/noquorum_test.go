package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// loseMembers stops every member for good, once a planned move has sealed the pair if there is one.
func loseMembers(t *testing.T, inMove bool) {
	result := run(1, Trace{}, func(w *world) {
		w.startCalm(1, 1, 1)
		w.reopen(w.gateways)
		w.awaitSettled()
		h := w.histories[0]
		if inMove {
			move := failover.Request{Op: failover.OpMove, Cell: &h.id, Home: w.name(h.latest.Standby.Store)}
			w.ask(func(*failover.State) failover.Request { return move })
			for limit := w.now + time.Second; h.latest.State == cell.Serving && w.now < limit; {
				w.runFor(time.Millisecond)
			}
		}
		w.stopAll(w.inRole(cell.RoleController))
		w.runFor(time.Second)
		o := w.deposit()
		w.runFor(30 * time.Second)
		if !o.acked {
			w.fail("stuck", "no write in 30 s, with the cell %s", h.latest.State)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestAServingCellOutlastsTheQuorum(t *testing.T) { loseMembers(t, false) }

func TestACellInAPlannedMoveOutlastsTheQuorum(t *testing.T) {
	if knownbug.Shows(t, `no write in 30 s, with the cell catching_up`) {
		return
	}
	loseMembers(t, true)
}

// loseHomeAfterTrim has the pair trim their logs past the spare's, and then loses the home.
// If the members were away meanwhile, the last base that they know of has been trimmed too.
// The standby may be cut off for a time as they return.
func loseHomeAfterTrim(t *testing.T, membersAway bool, standbyAway time.Duration) {
	result := run(1, Trace{}, func(w *world) {
		w.startCalm(1, 1, 1)
		w.reopen(w.gateways)
		w.awaitSettled()
		h := w.histories[0]
		was := h.latest
		w.copyTime = time.Hour
		away := []*node{w.node(was.Spare)}
		if membersAway {
			away = slices.Concat(away, w.inRole(cell.RoleController))
		}
		heal := w.cut(away, w.nodes, bothWays)
		standby := w.store(was.Standby.Store)
		log := &standby.disk.Copy(h.id).Span
		for known, limit := log.Last(), w.now+10*time.Minute; log.Contains(known); {
			if w.now > limit {
				t.Fatal("the log was never trimmed")
			}
			w.deposit()
			w.runFor(time.Second)
		}
		w.store(was.Home.Store).stop()
		healStandby := w.cut([]*node{standby.node}, w.nodes, bothWays)
		heal()
		w.runFor(standbyAway)
		healStandby()
		o := w.deposit()
		w.runFor(30 * time.Second)
		if !o.acked {
			w.fail("stuck", "no write in 30 s:%s", w.describeCells())
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestAFailoverAfterATrimAwaitsNoSnapshot(t *testing.T) { loseHomeAfterTrim(t, false, 0) }

func TestAFailoverAfterMinutesWithNoControllerAwaitsNoSnapshot(t *testing.T) {
	loseHomeAfterTrim(t, true, 0)
}

// Neither of the pair has been heard when the cell is isolated.
func TestACellIsolatedUnheardAfterMinutesAwaitsNoSnapshot(t *testing.T) {
	loseHomeAfterTrim(t, true, 10*time.Second)
}
