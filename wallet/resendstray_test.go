package wallet

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// resendTwice returns the findings, which a second run must repeat without a change to any account.
func (m market) resendTwice(t *testing.T, ends map[cellgate.Cell]time.Time, lines ...string) []Finding {
	t.Helper()
	file := strings.Join(append(m.inFlight(), lines...), "\n")
	run := func() []Finding {
		found, _, err := ResendAfter("1", file, func(c Command) *Result {
			m.settle()
			m.settle() // The legs of a poll take two rounds.
			return new(m.call(c))
		}, ends)
		must(t, err)
		return found
	}
	found := run()
	before := m.accounts()
	if again := run(); !slices.Equal(again, found) || !maps.Equal(m.accounts(), before) {
		t.Errorf("a second run has changed an account, or found %+v after %+v", again, found)
	}
	return found
}

func endedEarly(cells ...cellgate.Cell) map[cellgate.Cell]time.Time {
	ends := map[cellgate.Cell]time.Time{}
	for _, id := range cells {
		ends[id] = endedEarlyAt
	}
	return ends
}

func (m market) balancesOf(ids ...string) (all []int64) {
	for _, id := range ids {
		all = append(all, m.account(id).Balance)
	}
	return all
}

func (m market) setClocks(to time.Duration) {
	for _, h := range m.homes {
		h.at.UnixMicro = to.Microseconds()
	}
}

func hasFinding(found []Finding, kind, account, words string) bool {
	return slices.ContainsFunc(found, func(f Finding) bool {
		return f.Kind == kind && f.Account == account && strings.Contains(f.Detail, words)
	})
}

// withoutFeeEnding is a line as most callers have it, since no answer tells how a fee ended.
func withoutFeeEnding(line string) string {
	return strings.NewReplacer(`"fee_ended":"completed",`, "", `"fee_ended":"returned",`, "").Replace(line)
}

// A transfer's three accounts change their status around it, its caller learns more or less, and any of their cells end early.
// Each balance must come back, unless the run says that it cannot tell, and it may say that only where the ledgers do not.
func TestATornTransferEndsAsItsSurvivingLedgersSay(t *testing.T) {
	t.Parallel()
	used := map[string]int{}
	for seed := range long.Pick[uint64](320, 2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrade(t, seed)
			ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].name(0)
			tr.mustCall(Command{Op: OpOpen, Account: cat, Currency: []string{"", "", "", "USD"}[tr.IntN(4)]})
			before := tr.restored()
			c := transfer(ann, "pay", bob, 60)
			if tr.IntN(3) > 0 {
				c.Fee = Fee{cat, 5}
			}
			frozen := tr.IntN(4) == 0
			if frozen {
				tr.request(setStatus(cat, "freeze", StatusFrozen))
			}
			paid := tr.request(c)
			tr.settle()
			if frozen {
				tr.request(setStatus(cat, "thaw", StatusOpen))
			}
			for _, id := range []string{bob, cat} {
				status := []AccountStatus{StatusOpen, StatusFrozen, StatusClosed}[tr.IntN(3)]
				if all := tr.account(id).Balance; status == StatusClosed && all > 0 {
					tr.request(withdraw(id, "all", all))
				}
				tr.request(setStatus(id, "last", status))
			}
			tr.end()
			lost := [][]cellgate.Cell{{0}, {0}, {1}, {0, 2}, {1, 2}}[tr.IntN(5)]
			knows := tr.IntN(3)
			paid.unsettled = knows == 0
			lines := func(feeEnding bool) (all []string) {
				for _, s := range tr.sales {
					all = append(all, map[bool]string{true: s.line(), false: withoutFeeEnding(s.line())}[feeEnding])
				}
				return all
			}
			restored := tr.restoredWithout(before, lost...)
			found := restored.resendTwice(t, endedEarly(lost...), lines(knows == 2)...)
			for _, words := range []string{"payee has closed", "account has closed", "add fee_ended", "lacks its fee"} {
				used[words] += strings.Count(fmt.Sprint(found), words)
			}
			switch {
			case hasFinding(found, "lost", cat, "lacks its fee"):
				equal(t, paid.ended.feePaid && slices.Contains(lost, 2) && tr.account(bob).Status == StatusClosed, true)
				equal(t, restored.balancesOf(ann, bob, cat), append(tr.balancesOf(ann, bob), 0))
				return
			case hasFinding(found, "lost", cat, "add fee_ended"):
				if knows == 2 || !slices.Contains(lost, 1) || paid.ended.feePaid && !slices.Contains(lost, 2) {
					t.Fatalf("it asks for an ending that it could know: %+v", found)
				}
				paid.unsettled = false
				found = restored.resendTwice(t, endedEarly(lost...), lines(true)...)
			}
			equal(t, restored.balancesOf(ann, bob, cat), tr.balancesOf(ann, bob, cat))
			if slices.ContainsFunc(found, func(f Finding) bool { return f.Kind == "lost" || f.Kind == "advanced" }) {
				t.Errorf("with %v lost, it leaves work: %+v", lost, found)
			}
		})
	}
	for words, n := range used {
		if n == 0 {
			t.Errorf("no trade has a finding with %q", words)
		}
	}
}

func TestTheLegOfAClosedPayeeStandsAfterAPartialRestore(t *testing.T) {
	for _, mode := range []Mode{ModeEach, ModeAll} {
		for _, known := range []bool{true, false} {
			tr := newTrade(t, 0)
			ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
			before, c := tr.restored(), payOut(ann, "pay", mode, leg(bob, 10), leg(cat, 20))
			answer := tr.mustCall(c).Payment
			drain(tr.homes...)
			if known {
				answer = tr.call(Command{Op: OpPaymentStatus, Account: ann, Key: c.Key}).Payment
			}
			tr.mustCall(withdraw(bob, "all", 10))
			tr.mustCall(setStatus(bob, "close", StatusClosed))
			tr.mustCall(setStatus(cat, "freeze", StatusFrozen))
			restored := tr.restoredWithout(before, 0)
			found := restored.resendTwice(t, endedEarly(0), paymentLine(c, answer))
			equal(t, restored.balancesOf(ann, bob, cat), []int64{70, 0, 20})
			equal(t, strings.Contains(fmt.Sprint(found), "{lost"), false)
		}
	}
}

// Customers pay a shop with a fee, each under the same key, and the files have only some of them. The shop's cell is then given up.
func TestNoFeeIsWithdrawnForAnotherPayersRequest(t *testing.T) {
	t.Parallel()
	listed := 0
	for seed := range long.Pick[uint64](60, 600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr, random := newTrade(t, seed), rand.New(rand.NewPCG(seed, 1))
			shop, platform := tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
			ends, earlier, recent := map[cellgate.Cell]time.Time{1: givenUpAt}, random.IntN(4), 1+random.IntN(3)
			for i := range earlier + recent {
				tr.homes[0].fund(i, 100)
			}
			before, age := tr.restored(), []time.Duration{0, time.Minute, 2 * time.Hour}[random.IntN(3)]
			tr.setClocks(time.Minute)
			var restored market
			var lines []string
			cut := earlier + random.IntN(recent+1)
			for i := 0; i <= earlier+recent; i++ {
				if i == earlier {
					tr.setClocks(time.Minute + age)
				}
				if i == cut {
					restored = tr.restoredWithout(before, 1)
				}
				if i < earlier+recent {
					tr.request(with(transfer(tr.homes[0].name(i), "order-1", shop, 60), Terms{Fee: Fee{platform, 5}}))
					tr.end()
				}
			}
			for _, s := range tr.sales[earlier:] {
				lines = append(lines, s.line())
			}
			if age == 0 && earlier > 0 && cut <= recent {
				return // The manual asks for every request of the last minute, and these cannot be told from those that it has.
			}
			restored.setClocks(age + time.Hour)
			had := restored.account(platform).Balance
			found := restored.resendTwice(t, ends, lines...)
			if now := restored.account(platform).Balance; now < had || now != tr.account(platform).Balance && !hasFinding(found, "lost", platform, "other payers'") {
				t.Errorf("the platform had %d, was restored with %d, and has %d: %+v", tr.account(platform).Balance, had, now, found)
			} else if hasFinding(found, "lost", platform, "") {
				listed++
				equal(t, earlier > 0 && age < time.Hour || recent > 1, true)
			}
		})
	}
	equal(t, listed > 0, true)
}

// Nothing dates a request whose payer's cell was given up too.
func TestAnOldFeeIsNotTakenForThatOfAnUnansweredRequest(t *testing.T) {
	tr := newTrade(t, 0)
	ann, old, shop, platform := tr.homes[0].fund(0, 0), tr.homes[2].fund(1, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
	before, terms := tr.restored(), Terms{Fee: Fee{platform, 5}}
	tr.mustCall(with(transfer(old, "order-1", shop, 60), terms))
	tr.settle()
	restored, unanswered := tr.restoredWithout(before, 0, 1), sale{Command: with(transfer(ann, "order-1", shop, 60), terms), unanswered: true}
	found := restored.resendTwice(t, map[cellgate.Cell]time.Time{0: givenUpAt, 1: givenUpAt}, unanswered.line())
	equal(t, restored.account(platform).Balance, 5)
	equal(t, hasFinding(found, "lost", platform, "other payers'"), true)
}

// strayAtAShop resends a payment of 60, which only the shop's cell has. That may spend 50 a day.
func strayAtAShop(t *testing.T) (restored market, ann, shop string, found []Finding) {
	tr := newTrade(t, 0)
	ann, shop = tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 100)
	tr.mustCall(Command{Op: OpSetPolicy, Account: shop, Key: "limit", Policy: PolicyChange{Policy{0, 50, true}, true, true}})
	before := tr.restored()
	paid := tr.request(transfer(ann, "pay", shop, 60))
	tr.end()
	restored = tr.restoredWithout(before, 0)
	return restored, ann, shop, restored.resendTwice(t, endedEarly(0), paid.line())
}

func TestWhatAStraysWithdrawalLeavesBehindIsListed(t *testing.T) {
	_, _, shop, found := strayAtAShop(t)
	if !strings.Contains(fmt.Sprint(found), "is void but can still be refunded") || !hasFinding(found, "altered", shop, "60 counts towards its daily limit") {
		t.Errorf("the findings are %+v", found)
	}
}

func TestAStraysWithdrawalLeavesTheDailyLimitAlone(t *testing.T) {
	if knownbug.Shows(t, "gave limit_exceeded") {
		return
	}
	restored, _, shop, _ := strayAtAShop(t)
	restored.mustCall(withdraw(shop, "coffee", 1))
}

func TestATornPaymentCanBeRefundedOnlyOnce(t *testing.T) {
	if knownbug.Shows(t, "got 120, want 60") {
		return
	}
	restored, ann, shop, _ := strayAtAShop(t)
	var refunded int64
	for _, e := range restored.ledger(shop) {
		if e.Kind == KindTransferIn && restored.call(with(transfer(shop, fmt.Sprint(e.Version), ann, 60), Terms{RefundOf: e.Version, Force: true})).Code == OK {
			refunded += 60
		}
	}
	equal(t, refunded, 60)
}

// The first run comes before the fee's account, whose cell was given up, has been opened again.
func TestAFeeIsPaidOnceThoughItsAccountIsOpenedAfterTheFirstRun(t *testing.T) {
	for _, lost := range [][]cellgate.Cell{{1}, {1, 2}} {
		tr := newTrade(t, 0)
		ann, bob := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0)
		before := tr.restored()
		opening := tr.request(Command{Op: OpOpen, Account: tr.homes[2].name(0)})
		cat := opening.Account
		paid := tr.request(with(transfer(ann, "pay", bob, 60), Terms{Fee: Fee{cat, 5}}))
		tr.end()
		restored := tr.restoredWithout(before, 1, 2)
		found := restored.resendTwice(t, endedEarly(lost...), withoutFeeEnding(paid.line()))
		equal(t, hasFinding(found, "lost", cat, "add fee_ended"), len(lost) == 2)
		restored.resendTwice(t, endedEarly(lost...), opening.line(), paid.line())
		equal(t, restored.balancesOf(ann, bob, cat), []int64{40, 55, 5})
	}
}

func TestAnAccountIsClosedOnlyOnceResendHasItsAdvanceBack(t *testing.T) {
	tr := newTrade(t, 0)
	ann, shop := tr.homes[0].fund(0, 1000), tr.homes[1].fund(0, 0)
	restored := tr.restored()
	order := tr.request(transfer(ann, "order", shop, 100))
	tr.settle()
	payout, closing := tr.request(withdraw(shop, "payout", 100)), tr.request(setStatus(shop, "close", StatusClosed))
	tr.end()
	equal(t, hasFinding(restored.resendTwice(t, nil, payout.line(), closing.line()), "lost", shop, "not closed again"), true)
	equal(t, len(restored.resendTwice(t, nil, payout.line(), closing.line(), order.line())), 0)
	equal(t, restored.balancesOf(ann, shop), []int64{900, 0})
	equal(t, restored.account(shop).Status, StatusClosed)
}

// A caller retries too soon and is declined, so the transfer is made under a key of the run's own.
func TestTheFeeOfAResentSubstituteIsNotListedAsLost(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob, cat := tr.homes[0].fund(0, 0), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
	before := tr.restored()
	funding, paid := tr.request(deposit(ann, "fund", 100)), tr.request(with(transfer(ann, "pay", bob, 60), Terms{Fee: Fee{cat, 5}}))
	tr.end()
	restored := before.restored()
	equal(t, restored.call(paid.Command).Code, InsufficientFunds)
	for range 2 { // A second restore takes the substitute's credit, and leaves its fee.
		if found := restored.resendTwice(t, endedEarly(0, 1, 2), funding.line(), paid.line()); strings.Contains(fmt.Sprint(found), "{lost") {
			t.Errorf("the findings are %+v", found)
		}
		equal(t, restored.balancesOf(ann, bob, cat), []int64{40, 55, 5})
		restored = restored.restoredWithout(before.restored(), 1)
	}
}

// The first restore leaves a stray, and the second takes its repeat's credit. The repeat's fee stays in an account that has closed.
func TestAResentFeeThatAClosedAccountKeepsIsNotListedAsLost(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
	before := tr.restored()
	paid := tr.request(with(transfer(ann, "pay", bob, 60), Terms{Fee: Fee{cat, 5}}))
	tr.settle()
	payout, closing := tr.request(withdraw(cat, "payout", 5)), tr.request(setStatus(cat, "close", StatusClosed))
	tr.end()
	lines := []string{paid.line(), payout.line(), closing.line()}
	first := tr.restoredWithout(before, 0, 2)
	before = first.restored()
	first.resendTwice(t, endedEarly(0, 2), lines...)
	second := first.restoredWithout(before, 1)
	if found := second.resendTwice(t, endedEarly(0, 1, 2), lines...); strings.Contains(fmt.Sprint(found), "{lost") {
		t.Errorf("the findings are %+v", found)
	}
	equal(t, second.balancesOf(ann, bob, cat), []int64{40, 55, 0})
}
