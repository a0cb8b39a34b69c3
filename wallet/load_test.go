package wallet

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

func payroll(id, key string, mode Mode, legs int, to ...string) Command {
	all := make([]Leg, legs)
	for i := range all {
		all[i] = leg(to[i%len(to)], 1)
	}
	return payOut(id, key, mode, all...)
}

// fill sends the largest payments until one is refused, and counts the others.
func (h *home) fill(id string, mode Mode, to ...string) (accepted int) {
	h.Helper()
	for ; accepted < 100; accepted++ {
		key := strconv.Itoa(int(h.at.Mark.Position))
		if code := h.start(payroll(id, key, mode, MaxLegs, to...)).Code; code != OK {
			equal(h, code, Overloaded)
			break
		}
	}
	h.commit()
	return accepted
}

func TestAPayerWithManyLegsUnderWayIsRefusedAlone(t *testing.T) {
	t.Parallel()
	for _, mode := range []Mode{ModeAll, ModeEach} {
		a, b := newHome(t, 1), newHome(t, 2)
		firm, mate, bob := a.fund(0, MaxAmount), a.fund(1, MaxAmount), b.fund(0, 0)
		a.do(openPocket(firm, "wages", ""), OK)
		funds, more := deposit(firm, "d", 9), payroll(firm, "more", mode, 1, bob)
		funds.Pocket, more.Pocket = "wages", "wages"
		a.do(funds, OK)
		equal(t, a.fill(firm, mode, bob), MaxPayerLegs/MaxLegs)
		a.do(more, Overloaded)
		a.do(transfer(firm, "plain", bob, 1), OK)
		a.do(payroll(mate, "k", ModeAll, MaxLegs, bob), OK)
		drain(a, b)
		equal(t, []int{a.outbox.Load(firm), a.outbox.Load(mate)}, []int{0, 0})
		a.do(more, OK)
		balanced(a, b)
	}
}

func TestAPollCountsInFullUntilItsLastCreditOrReleaseIsSettled(t *testing.T) {
	for _, end := range []func(a, c *home){
		func(a, c *home) { a.deliver(c) },
		func(a, _ *home) { a.wait(pollTime) },
	} {
		a, b, c, ann, bob, cy := threeCells(t)
		a.do(payOut(ann, "k", ModeAll, leg(bob, 1), leg(bob, 1), leg(cy, 1)), OK)
		a.deliver(b)
		equal(t, a.outbox.Load(ann), 3)
		end(a, c)
		a.deliver(c)
		equal(t, a.outbox.Load(ann), 2)
		a.failOver()
		equal(t, a.outbox.Load(ann), 2)
		a.deliver(b)
		equal(t, a.outbox.Load(ann), 0)
	}
}

func TestLegsForAStuckCellDoNotKeepAPayerFromTheOthers(t *testing.T) {
	t.Parallel()
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	firm, bob := a.fund(0, MaxAmount), b.fund(0, 0)
	a.fill(firm, ModeEach, stuck.name(0))
	a.at.UnixMicro += (5 * time.Second).Microseconds()
	equal(t, a.fill(firm, ModeAll, bob) >= 3, true)
	balanced(a, b, stuck)
}

// Failed payments used to leave a queue in which the next could not be answered in time, and all of it for Open to read.
func TestFailedPaymentsLeaveABoundedQueue(t *testing.T) {
	t.Parallel()
	a, stuck := newHome(t, 1), newHome(t, 3)
	firm, bob := a.fund(0, MaxAmount), stuck.fund(0, 0)
	for i := 0; i < 20 && a.fill(firm, ModeAll, bob) > 0; i++ {
		a.at.UnixMicro += pollTime.Microseconds()
		a.wait(pollTime)
		a.at.UnixMicro += pollTime.Microseconds()
	}
	if most := maxAheadOfPoll + 2*MaxPayerLegs; a.Pending() > most {
		t.Errorf("%d messages are pending, want at most %d", a.Pending(), most)
	}
	a.do(transfer(firm, "plain", bob, 1), OK)
	for a.start(payroll(firm, "next", ModeAll, MaxLegs, bob)).Code != OK {
		a.commit()
		a.settle(stuck, stuck.receive(a, a.batch(stuck)))
	}
	if most := maxAheadOfPoll + MaxLegs + 100; a.Pending() > most { // A few are in lane 0.
		t.Errorf("a poll is accepted behind %d messages", a.Pending())
	}
	drain(a, stuck)
	equal(t, a.endings(firm, "next")[0], "completed")
}

// cost is what a write reads and changes, in bytes.
func (h *home) cost(write func(tx *sizedTx)) int {
	tx := &sizedTx{Memory: h.end, seen: map[string]bool{}}
	write(tx)
	h.commit()
	return tx.bytes + tx.reread
}

// oneLeg returns the cost at the payer of one step, about a payment's first leg. That alone goes to the cell b.
func oneLeg(t *testing.T, legs int, mode Mode, step func(a, b *home) int) int {
	a, b, c := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann, cy := a.fund(0, MaxAmount), c.fund(0, 0)
	if mode == ModeAll {
		b.fund(0, 0)
	}
	a.do(payOut(ann, "k", mode, append([]Leg{leg(b.name(0), 1)}, slices.Repeat([]Leg{leg(cy, 1)}, legs-1)...)...), OK)
	return step(a, b)
}

func TestAStepAboutOneLegCostsOneLeg(t *testing.T) {
	answer := func(a, b *home) int {
		ack := b.receive(a, a.batch(b))
		return a.cost(func(tx *sizedTx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
	}
	for name, c := range map[string]struct {
		mode Mode
		step func(a, b *home) int
	}{
		"a return":     {ModeEach, answer},
		"an agreement": {ModeAll, answer},
		"an inquiry": {ModeAll, func(a, b *home) int {
			a.deliver(b)
			b.wait(promiseTime)
			return a.cost(func(tx *sizedTx) {
				_, err := a.Receive(tx, a.stamp(), b.id, b.batch(a))
				must(t, err)
			})
		}},
	} {
		if few, many := oneLeg(t, 10, c.mode, c.step), oneLeg(t, MaxLegs, c.mode, c.step); many > few+20 { // Some numbers are longer.
			t.Errorf("%s takes %d bytes with 10 legs, and %d with 1,000", name, few, many)
		}
	}
}

func TestAPaymentsWorkGrowsInLineWithItsLegs(t *testing.T) {
	t.Parallel()
	perLeg := func(legs int, mode Mode, exists bool) int {
		a, b := newHome(t, 1), newHome(t, 2)
		ann, bob := a.fund(0, MaxAmount), b.name(0)
		if exists {
			b.fund(0, 0)
		}
		c := payroll(ann, "k", mode, legs, bob)
		bytes := a.cost(func(tx *sizedTx) { equal(t, a.result(a.Execute(tx, a.stamp(), c.Encode(nil))).Code, OK) })
		for a.Pending() > 0 {
			ack := b.receive(a, a.batch(b))
			bytes += a.cost(func(tx *sizedTx) { must(t, a.Settle(tx, a.stamp(), b.id, ack)) })
		}
		return bytes / legs
	}
	for _, mode := range []Mode{ModeAll, ModeEach} {
		for _, exists := range []bool{true, false} {
			if few, many := perLeg(10, mode, exists), perLeg(MaxLegs, mode, exists); many > few*5/4 {
				t.Errorf("%v, with a payee (%v): a leg takes %d bytes among 10, and %d among 1,000", mode, exists, few, many)
			}
		}
	}
}

func TestALegThatWasSentBeforeV3ComesBack(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	a.at.Version = cellgate.V2
	a.do(payOut(ann, "k", ModeEach, leg(bob, 1), leg(a.name(9), 2), leg(b.name(9), 4), leg(bob, 8)), OK)
	for key, value := range a.applied {
		var msg message
		if key[0] == tableOutbox && a.tables.Parse(outbox.Payload(value), msg.code) {
			equal(t, msg.debit, 0)
		}
	}
	a.at.Version = cellgate.V3
	drain(a, b)
	equal(t, a.endings(ann, "k"), []string{"completed", "completed", "returned account_not_found", "returned account_not_found", "completed"})
	equal(t, a.balance(ann), 91)
	balanced(a, b)
}
