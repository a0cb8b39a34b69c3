package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/wallet"
)

// Runaways begins the seeds in which one call hangs whichever store runs it. The proof of that is taken as
// given, and comes after a random time: package watchdog has its own tests.
const Runaways = 47 * LargeSites

// runaways is the bug of a run.
type runaways struct {
	// bodies has the requests that go to stores as they are, without a tag, since a call is known by its body.
	bodies map[string]bool
	// untagged has their attempts, whose replies only clients check.
	untagged map[attemptName]bool
	// bug is the call that hangs, until it is mended.
	bug  *quarantine.Identity
	hits int
	// onHit is told of each store that hangs.
	onHit func()
	// staysDown says that a store which is hit does not start again by itself.
	staysDown bool
}

// containment is a store's part.
type containment struct {
	warden *replica.Warden
	note   quarantine.Note
	// hung has the call that has stopped its loops since hungAt, if any. inherited outlasts a restart that follows a verdict.
	hung      []quarantine.Identity
	hungAt    time.Duration
	inherited []quarantine.Verdict
}

func (s *storeHost) startContainment() {
	inherited := s.inherited
	s.containment = containment{warden: &replica.Warden{Self: s.ID, Route: s.Route, Version: s.ClusterVersion, Send: s.send}}
	s.warden.Step(s.clock(), s.ID, &msg.Runaways{Verdicts: inherited})
	s.note.Body = make([]byte, 1<<10)
	s.group.ScreenWith(&replica.Screen{Note: &s.note, Bars: s.warden.Bars, App: cellgate.App{Inquiry: wallet.Inquiry, Final: wallet.Lasting}})
}

// passesUntagged reports whether a request is one of the bodies.
func (r *runaways) passesUntagged(from cell.NodeID, m *msg.Request) bool {
	if !r.bodies[string(m.Body)] {
		return false
	}
	r.untagged[attemptName{from, m.ID}] = true
	return true
}

// isUntagged reports whether a machine has been given one of the bodies, or its inquiry.
func (r *runaways) isUntagged(body []byte) bool {
	return r.bodies[string(body)] || r.bodies[string(bytes.TrimPrefix(body, wallet.Inquiry(nil)))]
}

// hangs reports whether the call in the store's note has the bug. Its loops then stop, and what they were doing is lost.
func (s *storeHost) hangs() bool {
	w, n := s.w, &s.note
	call := quarantine.Identify(n.Cell, n.Kind, n.Tag, n.Body[:n.Length])
	if w.runaways.bug == nil || call != *w.runaways.bug || !n.InCall() {
		return false
	} else if s.hung != nil {
		return true
	}
	w.logf("FAULT a call hangs %s", s.Name)
	w.runaways.hits++
	s.hung, s.hungAt, s.asleep = []quarantine.Identity{call}, w.now, true
	s.later(pick(w, 200*time.Millisecond, time.Second, 6*time.Second), func() { // The last is a starved store's, which is failed over first.
		s.warden.Convict(s.clock(), quarantine.Verdict{Nonce: w.rand.Uint64(), Call: quarantine.Call{Identity: call}, Store: s.ID})
		w.after(0, s.restartAfterVerdict)
	})
	w.after(0, w.runaways.onHit)
	return true
}

func (s *storeHost) restartAfterVerdict() {
	if s.hung == nil {
		return // A fault has been quicker.
	}
	unlisted := s.warden.Unlisted()
	s.stop()
	if !s.w.runaways.staysDown {
		s.inherited = unlisted
		s.w.after(s.w.upTo(time.Second), s.start)
	}
}

// endHang follows the end of the process.
func (s *storeHost) endHang() {
	s.asleep = s.asleep && s.hung == nil
	s.hung, s.hungAt = nil, 0
}

func (w *world) playRunaways(seed uint64) {
	w.scenario = w.drawScenario(seed)
	w.mode, w.firstFault, w.lateStores = modeSafe, faultKind{}, 0
	w.logf("seed %d: %v", seed, &w.scenario)
	w.runaways = runaways{bodies: map[string]bool{}, untagged: map[attemptName]bool{}, onHit: func() {}}
	w.build()
	w.startClients()
	w.await("the first boot", w.allServing)
	w.runFor(w.faultTime) // Every account is open by then.
	w.reopen(w.gateways)

	w.loseStoreWithASuspect()
	o := w.containRunaway()

	w.runaways.onHit, w.runaways.staysDown = func() {}, false
	w.repeat(300*time.Millisecond, func() bool { w.submit(o, pick(w, w.gateways...)); return w.faults.on })
	w.startFaults()
	w.runFor(w.faultTime)
	w.stopFaults()
	w.reopen(w.gateways)

	if o.quarantined && o.line != nil {
		w.fail("quarantine", "%v was refused, but has been applied", o)
	}
	w.runaways.bug = nil
	w.await("the end of the quarantine", func() bool {
		w.ask(func(s *failover.State) failover.Request {
			r := failover.Request{Op: failover.OpRetry}
			for _, e := range s.Quarantine().In(quarantine.Barred) {
				r.Calls = append(r.Calls, e.ID)
			}
			return r
		})
		return !slices.ContainsFunc(w.stores, func(s *storeHost) bool { return !s.up || s.hung != nil || s.warden.Bars() != nil })
	})
	o.served = false
	w.awaitResult("the request that was refused", o)
	w.clients.stopped = true
	w.await("the settling of transfers", w.settled)
	w.closeBooks()
}

// maybeTry sends an order, unless it is under way.
func (w *world) maybeTry(o *order) {
	if o.waiting == 0 {
		w.submit(o, pick(w, w.gateways...))
	}
}

// awaitResult tries an order until it has any, since another client may cancel it.
func (w *world) awaitResult(what string, o *order) {
	w.await(what, func() bool {
		if !o.served {
			w.maybeTry(o)
		}
		return o.served
	})
}

func (w *world) newUntaggedDeposit() *order {
	o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[w.rand.IntN(w.cells)][0], Amount: 1000})
	w.runaways.bodies[string(o.Encode(nil))] = true
	return o
}

// loseStoreWithASuspect has a home die while it suspects a sound write, which may only be late.
func (w *world) loseStoreWithASuspect() {
	o := w.newUntaggedDeposit()
	id := o.CellIn(w.regions)
	home := w.store(w.histories[id].latest.Home.Store)
	home.warden.Tick(home.clock(), []quarantine.Identity{quarantine.Identify(id, quarantine.Write, 0, o.Encode(nil))})
	home.stop()
	w.awaitResult("a write that was a suspect", o)
	if o.quarantined {
		w.fail("quarantine", "%v is sound, and was quarantined", o)
	}
	home.start()
	w.await("a complete pair for every cell", w.allServing)
	w.runFor(5 * time.Second)
}

// containRunaway plants the bug, checks that it hits one store, and returns the order that meets it.
func (w *world) containRunaway() *order {
	o, r := w.newUntaggedDeposit(), &w.runaways
	id := o.CellIn(w.regions)
	bug := quarantine.Identify(id, quarantine.Write, 0, o.Encode(nil))
	switch what := pick(w, "write", "write", "repeat", "read", "message"); {
	case what == "repeat": // Its key has a result, which a new home does not remember.
		w.awaitResult("the first attempt", o)
		home := w.store(w.histories[id].latest.Home.Store)
		home.stop()
		w.runFor(time.Second)
		home.start()
		w.await("a complete pair for every cell", w.allServing)
		o.served = false
	case what == "read" && w.geography == "1x": // Elsewhere a gateway may be far nearer to the home than the standby is.
		o = w.newOrder(wallet.Command{Op: wallet.OpAccount, Account: o.Account})
		o.Wait = true // No other client's read has this body.
		r.bodies[string(o.Encode(nil))] = true
		bug = quarantine.Identify(id, quarantine.Read, 0, o.Encode(nil))
	case what == "message":
		w.awaitResult("the payer's money", o)
		to := (int(id) + 1) % w.cells
		o = w.newOrder(wallet.Command{Op: wallet.OpTransfer, Account: o.Account, To: w.accountNames[to][0], Amount: 1})
		bug = quarantine.Identify(cell.ID(to), quarantine.Receive, uint64(id), nil)
	}
	w.count("runaway: " + bug.Kind.String())
	r.bug, r.staysDown = &bug, w.chance(0.5)
	if w.chance(0.5) {
		r.onHit = w.loseControllerForAWhile
	}
	w.await("the verdict in the controller's list", func() bool {
		w.maybeTry(o)
		leader := w.leader()
		return r.hits > 1 || (o.quarantined || o.served) && leader != nil && len(leader.core.State().Quarantine().In(quarantine.Barred)) == 1
	})
	// Each store forgets what it has been told, and the call goes to another home.
	for _, s := range w.stores {
		s.start()
	}
	for range 2 {
		w.await("a complete pair for every cell", w.allServing)
		record := w.histories[bug.Cell].latest
		for _, s := range []*storeHost{w.store(cmp.Or(record.Second.Store, record.Spare)), w.store(record.Home.Store)} {
			s.stop()
			s.start()
			w.runFor(2 * time.Second)
			w.maybeTry(o)
		}
	}
	if r.hits != 1 || o.quarantined && o.line != nil {
		w.fail("quarantine", "%d stores were hit by %v, which was refused: %v, and applied: %v", r.hits, o, o.quarantined, o.line != nil)
	}
	return o
}

// loseControllerForAWhile pauses the leader, or a quorum, for longer than a suspect is put off.
func (w *world) loseControllerForAWhile() {
	members := []*memberHost{w.leader()}
	if members[0] == nil || w.chance(0.5) {
		members = w.members[:cell.Quorum]
	}
	for _, m := range members {
		w.after(w.upTo(10*time.Second), m.pause())
	}
}
