package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// In these tests the members go back to a backup, and leap while one site is missing. That site alone knows of a later plan,
// which needs no controller to serve jointly. See journal/bugs/leap-beside-a-joint-plan.md.

// awaitHalts returns as soon as the leader has heard that some stores have halted a cell for its next leap.
func (w *world) awaitHalts(h *history, stores ...*node) {
	unhalted := func(n *node) bool {
		m := w.leader()
		return m == nil || !slices.ContainsFunc(m.cellStatus(h.id).Copies, func(c failover.CopyStatus) bool {
			return c.Store == n.ID && c.Report.HaltedUntil > h.latest.Epoch
		})
	}
	for limit := w.now + reopenLimit; slices.ContainsFunc(stores, unhalted); w.runFor(time.Millisecond) {
		if w.now > limit {
			w.fail("stuck", "%s did not halt:%s", names(stores), w.describeCells())
		}
	}
}

// A lostPlan is known to one store, and needs some others to serve.
type lostPlan struct {
	knownTo *node
	needs   []*node
	// backup is from before it, and heal ends the faults that have kept it from the other stores.
	backup backup
	heal   []func()
}

// leapBeside restores the members while a lost plan's site is missing. Once they have heard from the plan's other stores,
// or have halted them too, those are left alone with that site, whose gateway sends a write. In the end the network heals.
func leapBeside(t *testing.T, cells int, lose func(*world, *history) lostPlan) {
	for _, halted := range []bool{false, true} {
		result := run(1, Trace{}, func(w *world) {
			h := w.settleCalm(cells)
			w.mode = modeRestore
			w.beginMove(h, failover.Request{Home: w.name(h.latest.Home.Store), Standby: w.name(h.latest.Spare)}, time.Second)
			plan := lose(w, h)
			gateway := w.gateways[slices.IndexFunc(w.gateways, func(g *gatewayHost) bool { return g.Site == plan.knownTo.Site })]
			missing := []*node{plan.knownTo, gateway.node}
			healMissing := w.cut(missing, except(w.nodes, missing...), bothWays)
			w.restartMembersOn(plan.backup)
			callAll(plan.heal)
			w.runFor(2500 * time.Millisecond)
			if halted {
				w.awaitHalts(h, plan.needs...)
			}

			apart, before := slices.Concat(missing, plan.needs), h.latest.Epoch
			heal := w.cut(apart, except(w.nodes, apart...), bothWays)
			healMissing()
			o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[h.id][0], Amount: 5})
			w.insist(o, gateway)
			w.runFor(20 * time.Second)
			if reopened := h.latest.Epoch > before && h.latest.State.Active(); reopened != halted || o.acked == halted {
				w.fail("stuck", "the cell has reopened: %t, and the lost plan has taken the write: %t:%s", reopened, o.acked, w.describeCells())
			}
			heal()
			w.runFor(10 * time.Second)
			w.repeat(time.Second, func() bool {
				w.ask(func(*failover.State) failover.Request {
					return failover.Request{Op: failover.OpRecover, AcceptLoss: true}
				})
				return !w.allServing()
			})
			w.await("the write and a complete pair", func() bool { return o.acked && w.allServing() })
			w.closeBooks()
		})
		if result.Violation != nil {
			t.Errorf("halted first: %t: %v", halted, result.Violation)
		}
	}
}

func TestALeapFromAnUncommittedPromotionStopsTheOldPair(t *testing.T) {
	long.Test(t)
	leapBeside(t, 1, func(w *world, h *history) lostPlan {
		home, standby, spare := w.node(h.latest.Home.Store), w.node(h.latest.Standby.Store), w.node(h.latest.Spare)
		members, leader := w.inRole(cell.RoleController), w.leader().node

		// The leader proposes a promotion, which only its own disk and a backup ever have.
		plan := h.latest.Epoch
		healLeader := w.cut([]*node{leader, spare}, except(members, leader), bothWays)
		w.runFor(300 * time.Millisecond)
		images := w.backUpMembers()
		leader.stop()

		// The next leader goes back to the old pair instead, and only the home hears of that.
		healOthers := w.cut(except(w.inRole(cell.RoleStore), home), append(slices.Clone(members), home), inward)
		resume := spare.pause()
		w.await("another plan", func() bool { return w.store(home.ID).copies[h.id].Record.Epoch > plan })
		return lostPlan{home, []*node{standby}, images, []func(){healLeader, healOthers, resume}}
	})
}

func TestALeapThatWasLostEndsNoHalt(t *testing.T) {
	long.Test(t)
	const cells = 5 // A store asks only those of its routes for a record.
	leapBeside(t, cells, func(w *world, h *history) lostPlan {
		home, standby, spare := w.node(h.latest.Home.Store), w.node(h.latest.Standby.Store), w.node(h.latest.Spare)
		members, stores := w.inRole(cell.RoleController), w.inRole(cell.RoleStore)
		other := except(stores, home, standby, spare)[0]

		// After the backup a plan is promoted, and no store hears of that.
		images := w.backUpMembers()
		w.runFor(20 * time.Millisecond)
		heal := w.cut(members, stores, outward)
		w.await("the promotion", func() bool { return h.latest.State == cell.Open })

		// The members restart, halt the plan's pair, and leap. Only a store with no copy hears of that.
		w.restartMembersOn(w.backUpMembers())
		heal()
		w.awaitHalts(h, home, spare)
		heal = w.cut(except(stores, other), append(slices.Clone(members), other), inward)
		w.await("a plan after the leap", func() bool {
			r := w.store(other.ID).copies[h.id].Record
			return r.Epoch > msg.LeapSpan && r.State == cell.CatchingUp
		})
		return lostPlan{other, []*node{home, spare}, images, []func(){heal}}
	})
}
