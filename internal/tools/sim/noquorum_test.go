package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// settleCalm starts a calm cluster of some cells, and returns the first once all have settled.
func (w *world) settleCalm(cells int) *history {
	w.startCalm(cells, 1, 1)
	w.reopen(w.gateways)
	w.awaitSettled()
	return w.histories[0]
}

// beginMove asks for a planned move, and returns as soon as it has sealed the pair, or after a time.
func (w *world) beginMove(h *history, move failover.Request, within time.Duration) {
	move.Op, move.Cell = failover.OpMove, &h.id
	w.ask(func(*failover.State) failover.Request { return move })
	for limit := w.now + within; h.latest.State == cell.Serving && w.now < limit; {
		w.runFor(time.Millisecond)
	}
}

// loseMembers stops every member for good, once a planned move has sealed the pair if there is one.
func loseMembers(t *testing.T, inMove bool) {
	result := run(1, Trace{}, func(w *world) {
		h := w.settleCalm(1)
		if inMove {
			w.beginMove(h, failover.Request{Home: w.name(h.latest.Standby.Store)}, time.Second)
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
	loseMembers(t, true)
}

// Each of the five other pairs of a cell's stores is tried, with reads, writes and transfers both ways.
func TestAPlannedMoveWithoutAQuorumServesEverything(t *testing.T) {
	for _, to := range [][2]int{{1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1}} {
		t.Run(fmt.Sprint(to), func(t *testing.T) {
			result := run(1, Trace{}, func(w *world) {
				h := w.settleCalm(2)
				stores := [...]cell.NodeID{h.latest.Home.Store, h.latest.Standby.Store, h.latest.Spare}
				w.beginMove(h, failover.Request{Home: w.name(stores[to[0]]), Standby: w.name(stores[to[1]])}, 5*time.Second)
				_, restart := w.stopAll(w.inRole(cell.RoleController))

				own, other := w.accountNames[0][0], w.accountNames[1][0]
				for _, c := range []wallet.Command{
					{Op: wallet.OpDeposit, Account: own, Amount: 5},
					{Op: wallet.OpTransfer, Account: own, To: other, Amount: 3},
					{Op: wallet.OpAccount, Account: own},
					{Op: wallet.OpDeposit, Account: other, Amount: 5},
					{Op: wallet.OpTransfer, Account: other, To: own, Amount: 2},
				} {
					o := w.newOrder(c)
					w.insist(o, w.gateways[0])
					w.await(fmt.Sprint(o), func() bool { return o.acked })
				}
				w.await("the settling of transfers", w.settled)
				if h.latest.State != cell.CatchingUp {
					t.Errorf("the cell is %v", h.latest.State)
				}
				restart()
				w.await("the end of the move", w.allServing)
				w.closeBooks()
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

// loseHomeAfterTrim has the pair trim their logs past the spare's, and then loses the home.
// If the members were away meanwhile, the last base that they know of has been trimmed too.
// The standby may be cut off for a time as they return.
func loseHomeAfterTrim(t *testing.T, membersAway bool, standbyAway time.Duration) {
	result := run(1, Trace{}, func(w *world) {
		h := w.settleCalm(1)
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

// loseMembersUnheard has the members' last word of a move reach the gateways, and no store but those that hear picks.
// So the pair goes on serving in the epoch before. A move to a fourth site begins with a change of spare.
func loseMembersUnheard(t *testing.T, cells, storesPerSite int, hears func(*world, cell.Record, *node) bool) {
	for _, toFourthSite := range []bool{false, true} {
		result := run(1, Trace{}, func(w *world) {
			w.startCalm(cells, storesPerSite, 1)
			w.reopen(w.gateways)
			w.awaitSettled()
			h, members := w.histories[0], w.inRole(cell.RoleController)
			was, to := h.latest, w.node(h.latest.Standby.Store)
			if toFourthSite {
				to = w.nodesWhere(func(n *node) bool { return n.ID.Role() == cell.RoleStore && !w.namesSite(was, n.Site) })[0]
			}
			w.cut(members, slices.DeleteFunc(w.inRole(cell.RoleStore), func(n *node) bool { return hears(w, was, n) }), outward)
			w.ask(func(*failover.State) failover.Request {
				return failover.Request{Op: failover.OpMove, Cell: &h.id, Home: to.Name}
			})
			w.await("the move", func() bool { return h.latest != was })
			w.runFor(300 * time.Millisecond)
			w.stopAll(members)
			w.reopen(w.gateways)
		})
		if result.Violation != nil {
			t.Errorf("to a fourth site: %t: %v", toFourthSite, result.Violation)
		}
	}
}

func (w *world) namesSite(r cell.Record, site cell.Site) bool {
	return slices.ContainsFunc(w.atSite(site), func(n *node) bool { return r.Names(n.ID) })
}

func TestACellOutlastsTheQuorumThoughOnlyGatewaysHeardOfItsMove(t *testing.T) {
	loseMembersUnheard(t, 1, 1, func(*world, cell.Record, *node) bool { return false })
}

// In a large site the gateways take their routes from any store.
func TestACellOutlastsTheQuorumThoughOnlyOtherCellsStoresHeardOfItsMove(t *testing.T) {
	loseMembersUnheard(t, 10, largeSite, func(w *world, r cell.Record, n *node) bool { return !w.namesSite(r, n.Site) })
}
