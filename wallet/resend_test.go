package wallet

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// expectAsBefore checks that a resending leaves each account of a restored market as the trade left it.
func (tr *trade) expectAsBefore(t *testing.T, restored market, used map[string]int) {
	t.Helper()
	tr.end()
	follow(t, restored, tr.sales, used)
	for _, id := range tr.ids {
		got, want := restored.account(id), tr.account(id)
		got.Version = want.Version
		equal(t, got, want)
	}
	balanced(restored.homes...)
}

func TestATransferThatHadCompletedIsPaidAfterARestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 100), tr.ids[1]
	tr.request(transfer(ann, "pay", bob, 100))
	restored := tr.restored()
	tr.request(Command{Op: OpOpen, Account: bob})
	tr.settle()
	equal(t, tr.request(withdraw(bob, "cash", 60)).answer.Code, OK)
	tr.expectAsBefore(t, restored, map[string]int{})
}

func TestTheHoldOfAReturnedCaptureIsReleasedAfterARestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann, nobody := tr.homes[0].fund(0, 100), tr.ids[1]
	tr.request(hold(ann, "auth", 100, 3600))
	restored := tr.restored()
	tr.request(with(transfer(ann, "capture", nobody, 100), Terms{Hold: "auth"}))
	tr.settle()
	equal(t, tr.request(withdraw(ann, "cash", 100)).answer.Code, OK)
	tr.expectAsBefore(t, restored, map[string]int{})
}

// inRandomTrades runs a test on many, each with a restore of a random moment. It must come to need the remedies.
func inRandomTrades(t *testing.T, test func(*testing.T, *trade, market, map[string]int), remedies ...string) {
	t.Parallel()
	const steps = 150
	used := map[string]int{}
	for seed := range long.Pick[uint64](60, 300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrade(t, seed)
			tr.tenants = seed%2 == 1
			var restored market
			for i, cut := 0, tr.IntN(steps); i < steps; i++ {
				if i == cut {
					restored = tr.restored()
				}
				tr.step()
			}
			test(t, tr, restored, used)
			equal(t, used["answered payment declined"], 0) // A new key would hide that from the balances.
		})
	}
	t.Log(used)
	for _, remedy := range remedies {
		if used[remedy] == 0 {
			t.Errorf("no trade needed the remedy for %q", remedy)
		}
	}
}

func TestTheStepsAfterARestoreBringEveryAccountBack(t *testing.T) {
	inRandomTrades(t, func(t *testing.T, tr *trade, restored market, used map[string]int) {
		tr.expectAsBefore(t, restored, used)
		equal(t, used["advance"]+used["transfer now returned"], 0)
	}, "returned capture", "transfer in doubt", "transfer now paid", "fee now returned", "fee now paid", "interruption")
}

func TestStepsThatComeADayAfterARestoreBringEveryBalanceBack(t *testing.T) {
	inRandomTrades(t, func(t *testing.T, tr *trade, restored market, used map[string]int) {
		restored.settle()
		restored.wait(doubtTime)
		tr.wait(doubtTime)
		tr.expectAsBefore(t, restored, used)
		equal(t, used["advance"], 0)
	}, "transfer now returned")
}

func TestAfterARestoreBalancesDifferOnlyByWhatCallersDoNotKnow(t *testing.T) {
	inRandomTrades(t, func(t *testing.T, tr *trade, restored market, used map[string]int) {
		tr.end()
		var doubtful []*sale
		for _, s := range tr.sales {
			if n := tr.IntN(12); n < 3 && s.isPayment() {
				s.unanswered, s.unsettled, s.unrecorded = n == 0, n == 1, n == 2
				doubtful = append(doubtful, s)
			}
		}
		differences := follow(t, restored, tr.sales, used)
		for _, s := range doubtful {
			now := restored.endingOf(s.Command)
			if s.unsettled {
				equal(t, now.applied, s.ended.applied)
			}
			now.addEffect(differences, s.Command, 1)
			s.ended.addEffect(differences, s.Command, -1)
		}
		for _, id := range tr.ids {
			equal(t, restored.account(id).Balance-tr.account(id).Balance, differences[id])
		}
		balanced(restored.homes...)
	}, "advance")
}

// No restored cluster can know these endings: see journal/bugs/paid-transfer-now-returned.md.
func TestEachEndingThatARestoreHasChangedIsListedReportedAndCorrected(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob, platform := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.ids[2]
	tr.request(transfer(ann, "returned", bob, 10))
	tr.request(with(transfer(ann, "with-fee", tr.homes[1].fund(1, 0), 10), Terms{Fee: Fee{platform, 1}}))
	restored := tr.restored()
	equal(t, len(restored.inFlight()), 2)
	tr.request(setStatus(bob, "freeze", StatusFrozen))
	tr.request(Command{Op: OpOpen, Account: platform})
	used := map[string]int{}
	tr.expectAsBefore(t, restored, used)
	equal(t, [...]int{used["transfer now paid"], used["fee now returned"]}, [...]int{1, 1})
}

func TestARequestThatIsFoundLaterPaysOffItsAdvance(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 0), tr.homes[1].fund(0, 0)
	restored := tr.restored()
	lost := []*sale{tr.request(deposit(ann, "in", 70)), tr.request(deposit(bob, "in", 5))}
	tr.request(withdraw(bob, "out", 5))
	tr.request(withdraw(ann, "out", 60))
	tr.request(setStatus(bob, "close", StatusClosed))
	tr.end()
	for _, s := range lost {
		s.unrecorded = true
	}
	equal(t, follow(t, restored, tr.sales, map[string]int{})[ann], 60)
	for _, s := range lost {
		s.unrecorded = false
	}
	equal(t, restored.account(bob).Status, StatusOpen)
	used := map[string]int{}
	equal(t, [...]int64{follow(t, restored, tr.sales, used)[ann], restored.account(ann).Balance, int64(used["lost"])}, [...]int64{0, 10, 0})
	equal(t, restored.account(bob).Status, StatusClosed)
	balanced(restored.homes...)
}

// resend runs once, after the restore with this name, on a market whose messages land at once.
func (m market) resend(restore string, sales ...*sale) ([]Finding, error) {
	var lines []string
	for _, s := range sales {
		lines = append(lines, s.line())
	}
	findings, _, err := Resend(restore, strings.Join(lines, "\n"), func(c Command) *Result {
		m.settle()
		return new(m.call(c))
	})
	return findings, err
}

func TestALineThatTheLedgerContradictsIsNotPaidAgain(t *testing.T) {
	for want, mistake := range map[string]func(*sale){
		"already made another payment, a deposit of 500": func(s *sale) { s.Amount = 5000 },
		"in tenant shop, but token \"wallet\"":           func(s *sale) { s.Tenant = "" },
	} {
		tr := newTrade(t, 0)
		ann := tr.homes[0].fund(0, 0)
		early := tr.request(by("shop", deposit(ann, "early", 500)))
		restored := tr.restored()
		tr.request(deposit(ann, "late", 1))
		before := restored.accounts()
		mistake(early)
		if _, err := restored.resend("1", tr.sales...); err == nil || !strings.Contains(err.Error(), want) || !maps.Equal(restored.accounts(), before) {
			t.Errorf("the balance is %d, and the run ends with %v; want 500, and %q", restored.account(ann).Balance, err, want)
		}
	}
}

func TestEqualPaymentsOfTwoTenantsAreBothMadeThoughTheirVersionsShift(t *testing.T) {
	tr := newTrade(t, 0)
	ann := tr.homes[0].fund(0, 0)
	restored := tr.restored()
	tr.request(by("shop", deposit(ann, "1001", 500)))
	second := tr.request(deposit(ann, "1001", 500))
	for _, lines := range [][]*sale{{second}, tr.sales} {
		_, err := restored.resend("1", lines...)
		must(t, err)
	}
	equal(t, restored.account(ann).Balance, 1000)
}

func TestAnAdvanceIsReportedAfterASecondRestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann := tr.homes[0].fund(0, 0)
	first := tr.restored()
	tr.request(deposit(ann, "in", 70))
	_, err := first.resend("1", tr.request(withdraw(ann, "out", 60)))
	must(t, err)
	second := first.restored()
	findings, err := second.resend("2", tr.sales...)
	must(t, err)
	equal(t, second.account(ann).Balance-tr.account(ann).Balance, 60)
	if len(findings) != 1 || findings[0].Kind != "advanced" || findings[0].Amount != 60 {
		t.Errorf("the findings are %+v, and the account has 60 too much", findings)
	}
}

func TestAnAccountThatARunHadReopenedIsFrozenAgainAfterASecondRestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann := tr.homes[0].fund(0, 0)
	tr.request(setStatus(ann, "freeze", StatusFrozen))
	first := tr.restored()
	tr.mustCall(setStatus(ann, "unlogged", StatusOpen))
	in := tr.request(deposit(ann, "in", 70))
	var second market
	_, _, err := Resend("1", in.line(), func(c Command) *Result {
		if c.Op == OpDeposit {
			second = first.restored()
		}
		return new(first.call(c))
	})
	must(t, err)
	equal(t, second.account(ann).Status, StatusOpen)
	_, err = second.resend("2", in)
	must(t, err)
	equal(t, second.account(ann).Status, StatusFrozen)
	equal(t, second.account(ann).Balance, 70)
}

func TestARunMakesEveryPaymentThoughAnotherTakesTheKeyOfItsAdvance(t *testing.T) {
	tr := newTrade(t, 0)
	ann := tr.homes[0].fund(0, 0)
	restored := tr.restored()
	tr.mustCall(deposit(ann, "unlogged", 100))
	file := tr.request(withdraw(ann, "first", 10)).line() + tr.request(withdraw(ann, "second", 20)).line()
	// The other run makes an advance just after this one has found its key free.
	findings, _, err := Resend("1", file, func(c Command) *Result {
		r := restored.call(c)
		if c.Key == "resend-advance-1" && r.Code == KeyUnused {
			restored.mustCall(with(deposit(ann, c.Key, 10), Terms{Reference: "advance after restore 1"}))
		}
		return &r
	})
	must(t, err)
	if len(findings) != 1 || findings[0].Amount != 30 {
		t.Errorf("the findings are %+v, and should be an advance of 30", findings)
	}
}
