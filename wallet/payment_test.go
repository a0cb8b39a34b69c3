package wallet

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

func payOut(id, key string, mode Mode, legs ...Leg) Command {
	p := &Payment{Mode: mode, Legs: legs}
	return Command{Op: OpPayment, Account: id, Key: key, Payment: p, Amount: p.Total()}
}

func leg(to string, amount int64) Leg { return Leg{To: to, Amount: amount} }

// endings gives a payment's status, and then each leg's, with any reasons.
func (h *home) endings(id, key string) (all []string) {
	h.Helper()
	p := h.do(Command{Op: OpPaymentStatus, Account: id, Key: key}, OK).Payment
	for _, l := range append([]Leg{{Status: p.Status, Reason: p.Reason}}, p.Legs...) {
		if l.Reason == OK {
			all = append(all, l.Status.String())
		} else {
			all = append(all, l.Status.String()+" "+l.Reason.String())
		}
	}
	return all
}

func (h *home) wait(d time.Duration) {
	h.at.Age += d
	h.fire()
	h.commit()
}

// force takes the cell back to an earlier copy of it.
func (h *home) force(earlier home) {
	h.applied, h.committed, h.appliedAt = earlier.applied, earlier.committed, earlier.appliedAt
	h.failOver()
	h.at.Rewound, h.at.RewoundIn = true, h.at.Mark.Epoch
}

func TestEachLegIsCreditedOrReturned(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, cy := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0)
		c.do(setStatus(cy, "freeze", StatusFrozen), OK)
		a.do(payOut(ann, "much", ModeEach, leg(bob, 60), leg(cy, 41)), InsufficientFunds)
		wages := with(payOut(ann, "k", ModeEach, leg(cy, 5), Leg{To: bob, Amount: 10, Reference: "own"}, leg(bob, 20), leg(c.name(9), 1)), Terms{Reference: "all"})
		first := a.do(wages, OK)
		balanced(a, b, c)
		drain(a, b, c)
		equal(t, a.endings(ann, "k"), []string{"completed", "returned account_frozen", "completed", "completed", "returned account_not_found"})
		equal(t, []int64{a.balance(ann), b.balance(bob), c.balance(cy)}, []int64{70, 30, 0})
		credits := b.do(Command{Op: OpEntries, Account: bob, Limit: 9}, OK).Entries
		key, number := SplitLeg(credits[0].Key)
		equal(t, []any{key, number, credits[0].Reference, credits[1].Reference}, []any{"k", 3, "all", "own"})

		first.Replayed = true
		equal(t, a.do(wages, OK), first)
		equal(t, a.do(Command{Op: OpCancel, Account: ann, Key: "k"}, OK).Payment, first.Payment)
		a.do(Command{Op: OpTransferStatus, Account: ann, Key: "k"}, TransferNotFound)
		a.do(Command{Op: OpPaymentStatus, Account: ann, Key: "much"}, PaymentNotFound)
		a.do(payOut(ann, "much", ModeEach, leg(bob, 41), leg(cy, 60)), KeyReused)
		wages.Payment.Mode = ModeAll
		a.do(wages, KeyReused)
	})
}

func TestAllLegsAreCreditedOrNone(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, cy := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0)
		a.do(payOut(ann, "no", ModeAll, leg(bob, 10), leg(c.name(9), 1)), OK)
		balanced(a, b, c)
		drain(a, b, c)
		equal(t, a.endings(ann, "no"), []string{"failed account_not_found", "failed", "failed account_not_found"})
		equal(t, []any{a.account(ann).Held, a.account(ann).Version, b.account(bob).Version}, []any{int64(0), uint64(1), uint64(0)})

		a.do(payOut(ann, "yes", ModeAll, leg(bob, 10), leg(cy, 20), leg(bob, 10)), OK)
		drain(a, b, c)
		equal(t, a.endings(ann, "yes"), []string{"completed", "completed", "completed", "completed"})
		equal(t, []int64{a.balance(ann), a.account(ann).Held, b.balance(bob), c.balance(cy)}, []int64{60, 0, 20, 20})
	})
}

func threeCells(t *testing.T) (a, b, c *home, ann, bob, cy string) {
	a, b, c = newHome(t, 1), newHome(t, 2), newHome(t, 3)
	return a, b, c, a.fund(0, 100), b.fund(0, 0), c.fund(0, 0)
}

func TestAPromiseBindsItsPayee(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	a.deliver(b)
	equal(t, []int64{a.account(ann).Held, b.balance(bob)}, []int64{30, 0})
	a.do(withdraw(ann, "w", 71), InsufficientFunds)
	b.do(setStatus(bob, "close", StatusClosed), AccountNotEmpty)
	for i := range MaxBalance / MaxAmount {
		b.do(deposit(bob, strconv.Itoa(i), MaxAmount), OK)
	}
	b.do(deposit(bob, "over", MaxBalance%MaxAmount-9), BalanceLimit)
	b.do(deposit(bob, "full", MaxBalance%MaxAmount-10), OK)
	b.do(setStatus(bob, "freeze", StatusFrozen), OK)
	a.do(setStatus(ann, "freeze", StatusFrozen), OK)
	balanced(a, b, c)
	a.deliver(c)
	equal(t, a.endings(ann, "k"), []string{"pending", "pending", "completed"})
	a.deliver(b)
	equal(t, b.balance(bob), MaxBalance)
	balanced(a, b, c)
}

func TestASilentPayeeHoldsNobodysMoney(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	a.deliver(b)
	a.wait(pollTime - 1)
	equal(t, a.endings(ann, "k")[0], "pending")
	a.wait(1)
	equal(t, a.endings(ann, "k"), []string{"failed not_agreed", "failed", "failed not_agreed"})
	a.do(withdraw(ann, "w", 100), OK)
	a.do(setStatus(ann, "close", StatusClosed), OK)
	balanced(a, b, c)
	drain(a, b, c)
	b.do(setStatus(bob, "close", StatusClosed), OK)
	c.do(setStatus(cy, "close", StatusClosed), OK)
	balanced(a, b, c)
}

func TestAPaymentCapturesItsHoldOnlyAsItPays(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	from := func(hold string, c Command) Command { return with(c, Terms{Hold: hold}) }
	a.do(hold(ann, "h1", 50, 99), OK)
	a.do(hold(ann, "h2", 50, 99), OK)
	a.do(from("h1", payOut(ann, "over", ModeAll, leg(bob, 30), leg(cy, 21))), OverCapture)
	a.do(from("h1", payOut(ann, "no", ModeAll, leg(bob, 10), leg(c.name(9), 20))), OK)
	drain(a, b, c)
	a.do(from("h1", payOut(ann, "yes", ModeAll, leg(bob, 10), leg(cy, 20))), OK)
	a.do(from("h1", payOut(ann, "late", ModeAll, leg(bob, 1), leg(cy, 2))), OK)
	a.do(from("h2", payOut(ann, "each", ModeEach, leg(bob, 3), leg(cy, 4))), OK)
	drain(a, b, c)
	equal(t, []string{a.endings(ann, "yes")[0], a.endings(ann, "late")[0]}, []string{"completed", "failed hold_not_open"})
	equal(t, a.do(Command{Op: OpHoldStatus, Account: ann, Key: "h1"}, OK).Hold.Captured, 30)
	equal(t, []int64{a.balance(ann), a.account(ann).Held}, []int64{63, 0})
	balanced(a, b, c)
}

func TestWhatAPaymentClaimsOfAHoldStaysHeldUntilItsDecision(t *testing.T) {
	for name, end := range map[string]func(a *home, ann string){
		"released": func(a *home, ann string) { a.do(release(ann, "h"), OK) },
		"expired":  func(a *home, _ string) { a.wait(5 * time.Second) },
		"captured": func(a *home, ann string) { a.do(with(withdraw(ann, "rest", 20), Terms{Hold: "h"}), OK) },
	} {
		for _, forced := range []bool{false, true} {
			t.Run(name+" "+strconv.FormatBool(forced), func(t *testing.T) {
				a, b, c, ann, bob, cy := threeCells(t)
				a.do(hold(ann, "h", 50, 5), OK)
				a.do(with(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), Terms{Hold: "h"}), OK)
				status, want := "failed hold_not_open", []int64{30, 0, 0, 0}
				if earlier := *a; forced {
					a.deliver(b)
					a.deliver(c) // That pays cy.
					a.force(earlier)
					status, want = "completed", []int64{0, 0, 10, 20}
				} else {
					balanced(a, b, c)
				}
				a.do(with(withdraw(ann, "over", 21), Terms{Hold: "h"}), OverCapture)
				a.do(with(payOut(ann, "second", ModeAll, leg(bob, 21)), Terms{Hold: "h"}), OverCapture)
				a.do(adjust(ann, "less", "h", 29, 0), OverCapture)
				end(a, ann)
				a.do(withdraw(ann, "all", a.balance(ann)-30), OK)
				a.do(withdraw(ann, "more", 1), InsufficientFunds)
				equal(t, a.audit().Problems, nil)
				drain(a, b, c)
				equal(t, a.endings(ann, "k")[0], status)
				equal(t, []int64{a.balance(ann), a.account(ann).Held, b.balance(bob), c.balance(cy)}, want)
				balanced(a, b, c)
			})
		}
	}
}

func TestBadPaymentsChangeNothing(t *testing.T) {
	a, _, _, ann, bob, _ := threeCells(t)
	before := maps.Clone(a.applied)
	for detail, c := range map[string]Command{
		"legs must list 1 to 1000 payees":                      payOut(ann, "k", ModeAll),
		"legs must add up to at most 10^15":                    payOut(ann, "k", ModeAll, leg(bob, MaxAmount), leg(bob, 1)),
		"legs/1/to must not be the sending account":            payOut(ann, "k", ModeAll, leg(bob, 1), leg(ann, 1)),
		"legs/0/amount must be an integer from 1 to 10^15":     payOut(ann, "k", ModeEach, leg(bob, -1), leg(bob, 2)),
		`mode must be "all" or "each"`:                         payOut(ann, "k", 2, leg(bob, 1)),
		"Idempotency-Key must not contain control characters":  payOut(ann, legKey("k", ModeAll, 0), ModeAll, leg(bob, 1)),
		"legs/0/reference must not contain control characters": payOut(ann, "k", ModeAll, Leg{To: bob, Amount: 1, Reference: "\x00"}),
	} {
		equal(t, a.do(c, Invalid).Detail, detail)
	}
	a.at.Version = cellgate.V1
	a.do(payOut(ann, "k", ModeEach, leg(bob, 1)), Overloaded)
	equal(t, a.applied, before)
}

func TestALegInFlightAtARestoreIsInDoubt(t *testing.T) {
	for _, again := range []bool{true, false} {
		a, b, c, ann, bob, _ := threeCells(t)
		wages := payOut(ann, "k", ModeEach, leg(bob, 10), leg(c.name(9), 20))
		a.do(wages, OK)
		a.at.Restored = a.committed
		drain(a, b, c)
		equal(t, a.endings(ann, "k"), []string{"pending", "completed", "pending"})
		balanced(a, b, c)
		c.fund(9, 0)
		want := "completed"
		if !again {
			wages, want = Command{Op: OpCancel, Account: ann, Key: "k"}, "returned account_not_found"
		}
		a.do(wages, OK)
		drain(a, b, c)
		equal(t, a.endings(ann, "k"), []string{"completed", "completed", want})
		balanced(a, b, c)
	}
}

// This follows spec/payment, on the real machine.
func TestNoForceLeavesAPaymentHalfMade(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b, c, ann, bob, cy := threeCells(t)
		homes, ids := []*home{a, b, c}, []string{ann, bob, cy}
		a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
		forced := homes[random.IntN(2)]
		if forced == b {
			b.receive(a, a.batch(b))
		}
		steps := func() {
			for range random.IntN(10) {
				i := 1 + random.IntN(2)
				from, to := a, homes[i]
				switch random.IntN(12) {
				case 0:
					homes[random.IntN(3)].wait(promiseTime)
					continue
				case 1:
					to.start(setStatus(ids[i], strconv.Itoa(random.Int()), AccountStatus(random.IntN(3))))
					to.commit()
					continue
				case 2, 3:
					from, to = to, from
				}
				if batch := from.batch(to); batch != nil {
					if ack := to.receive(from, batch); random.IntN(4) > 0 {
						from.settle(to, ack)
						from.commit()
					}
				}
			}
		}
		steps()
		earlier := *forced
		steps()
		forced.force(earlier)
		steps()
		for range 3 {
			drain(homes...)
			b.wait(promiseTime)
			c.wait(promiseTime)
		}
		status, got := a.endings(ann, "k")[0], []int64{a.balance(ann), a.account(ann).Held, b.balance(bob), c.balance(cy)}
		want := []int64{100, 0, 0, 0}
		if seen[status]++; status == "completed" {
			want = []int64{70, 0, 10, 20}
		}
		for i, h := range homes {
			totals, err := Audit(h.id, h.applied)
			must(t, err)
			h.tables.Reading(h.applied)
			acct, _ := h.tables.account(ids[i])
			if got[0] != want[0] || got[1] != 0 || got[2] != want[2] || got[3] != want[3] || acct.promised != 0 || len(totals.Problems) > 0 {
				t.Fatalf("seed %d: the payment is %s, and leaves %v, a promise of %d and %q", seed, status, got, acct.promised, totals.Problems)
			}
		}
	}
	if seen["completed"] < 100 || len(seen) != 4 {
		t.Errorf("the payments have ended as %v", seen)
	}
}

func TestAPaymentThatAForceTookLeavesNoPromise(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	earlier, cart := *a, payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20))
	a.do(cart, OK)
	a.deliver(b)
	a.deliver(c) // That pays cy.
	a.force(earlier)
	b.wait(promiseTime)
	drain(a, b, c)
	equal(t, b.do(setStatus(bob, "freeze", StatusFrozen), OK).Balance, 0)
	b.tables.Reading(b.applied)
	acct, _ := b.tables.account(bob)
	equal(t, acct.promised, 0)

	// Sent again, it pays only those who lack their legs.
	b.do(setStatus(bob, "thaw", StatusOpen), OK)
	a.do(cart, OK)
	drain(a, b, c)
	equal(t, []int64{a.balance(ann), b.balance(bob), c.balance(cy)}, []int64{70, 10, 20})
	balanced(a, b, c)
}

func TestTheAuditMissesNoRowOfAPayment(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	a.do(payOut(ann, "paid", ModeAll, leg(bob, 1), leg(cy, 2)), OK)
	a.do(payOut(ann, "failed", ModeAll, leg(bob, 1), leg(c.name(9), 2)), OK)
	a.do(payOut(ann, "each", ModeEach, leg(bob, 1), leg(cy, 2)), OK)
	drain(a, b, c)
	a.do(payOut(ann, "pending", ModeAll, leg(bob, 1), leg(cy, 2)), OK)
	a.deliver(b)
	tried := map[table]bool{}
	for _, h := range []*home{a, b} {
		for key := range h.applied {
			switch key[0] {
			case tableOrder, tableDecision, tablePaid, tablePoll, tablePromise:
				state := maps.Clone(h.applied)
				delete(state, key)
				if totals, err := Audit(h.id, state); err == nil && len(totals.Problems) == 0 {
					t.Errorf("the audit does not miss %q", key)
				}
				tried[key[0]] = true
			}
		}
	}
	equal(t, len(tried), 5)
}
