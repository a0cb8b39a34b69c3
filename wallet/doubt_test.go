package wallet

import (
	"maps"
	"testing"
	"time"
)

// inDoubt returns a restored market, and a capture of all of its payer's 100 whose payee was not open at the cut.
func inDoubt(t *testing.T) (market, Command) {
	m := newMarket(t)
	ann := m.homes[0].fund(0, 100)
	pay := with(transfer(ann, "pay", m.homes[1].name(0), 100), Terms{Hold: "auth"})
	m.mustCall(hold(ann, "auth", 100, 3600))
	m.mustCall(pay)
	m = m.restored()
	m.settle()
	m.expect(pay, Pending, 0, 100)
	return m, pay
}

func (m market) expect(pay Command, status Status, payersBalance, inDoubt int64) {
	h := m.homes[0]
	h.Helper()
	equal(h, h.status(pay.Account, pay.Key), status)
	equal(h, m.available(pay.Account), payersBalance)
	equal(h, m.account(pay.Account).Held, 0)
	equal(h, balanced(m.homes...).InDoubt, MoneyOf(inDoubt))
}

func cancelOf(c Command) Command { return Command{Op: OpCancel, Account: c.Account, Key: c.Key} }

func TestARestoreDoesNotReturnATransferThatMayHaveCompleted(t *testing.T) {
	m, pay := inDoubt(t)
	m.mustCall(Command{Op: OpOpen, Account: pay.To})
	equal(t, m.call(transfer(pay.Account, pay.Key, pay.To, 99)).Code, KeyReused)
	m.expect(pay, Pending, 0, 100)
	for _, c := range []Command{pay, pay, cancelOf(pay)} {
		m.mustCall(c)
		m.homes[0].failOver()
		m.expect(pay, Pending, 0, 0)
	}
	for _, c := range []Command{pay, cancelOf(pay), pay} {
		m.mustCall(c)
		m.settle()
		m.wait(doubtTime)
		m.expect(pay, Completed, 0, 0)
		equal(t, m.available(pay.To), 100)
	}
}

func TestRepeatsMustRunOnlyWhenATransferFallsIntoDoubt(t *testing.T) {
	m, pay := inDoubt(t)
	equal(t, m.homes[0].RepeatsMustRun(), true)
	m.mustCall(pay)
	m.settle()
	m.expect(pay, Returned, 100, 0)
	equal(t, m.homes[0].RepeatsMustRun(), false)
}

func TestATransferInDoubtIsReturnedOnce(t *testing.T) {
	firsts := maps.Clone(doubtEnds)
	firsts["timer"] = func(m market, _ Command) { m.wait(time.Second) } // That is the rest of the day.
	for name, first := range firsts {
		t.Run(name, func(t *testing.T) {
			m, pay := inDoubt(t)
			m.wait(doubtTime - time.Second)
			m.expect(pay, Pending, 0, 100)
			first(m, pay)
			m.expect(pay, Pending, 0, 0)
			m.settle()
			m.expect(pay, Returned, 100, 0)
			m.mustCall(Command{Op: OpOpen, Account: pay.To})
			for _, later := range doubtEnds {
				later(m, pay)
				m.settle()
			}
			m.expect(pay, Returned, 100, 0)
			equal(t, m.homes[0].reason(pay.Account, pay.Key), AccountNotFound)
		})
	}
}

func TestADoubtOutlastsFurtherRestores(t *testing.T) {
	m, pay := inDoubt(t)
	for range 2 {
		m = m.restored()
		m.mustCall(pay)
		m.expect(pay, Pending, 0, 0)
		m = m.restored()
		m.settle()
		m.expect(pay, Pending, 0, 100)
	}
	m.mustCall(Command{Op: OpOpen, Account: pay.To})
	m.mustCall(pay)
	m.settle()
	m.expect(pay, Completed, 0, 0)
}

func TestARecallOutlastsAFurtherRestore(t *testing.T) {
	m, pay := inDoubt(t)
	m.mustCall(Command{Op: OpOpen, Account: pay.To})
	m.mustCall(cancelOf(pay))
	m = m.restored()
	m.mustCall(pay)
	m.settle()
	m.expectEnded(pay, false)
}

// doubtEnds has each way to speak for a transfer in doubt.
var doubtEnds = map[string]func(market, Command){
	"repeat": func(m market, pay Command) { m.mustCall(pay) },
	"cancel": func(m market, pay Command) { m.mustCall(cancelOf(pay)) },
	"timer":  func(m market, _ Command) { m.wait(doubtTime) },
}

func forEachTwoEnds(t *testing.T, test func(t *testing.T, first, second string)) {
	for first := range doubtEnds {
		for second := range doubtEnds {
			t.Run(first+" then "+second, func(t *testing.T) { test(t, first, second) })
		}
	}
}

// spare returns a function that forces the cell onto a copy of its present state.
func (h *home) spare() (force func()) {
	state, position, at := h.applied, h.committed, h.appliedAt
	return func() {
		h.applied, h.committed, h.appliedAt, h.at.Rewound = state, position, at, true
		h.failOver()
	}
}

func (m market) expectEnded(pay Command, paid bool) {
	m.homes[0].Helper()
	if paid {
		m.expect(pay, Completed, 0, 0)
	} else {
		m.expect(pay, Returned, pay.Amount, 0)
	}
	equal(m.homes[0], m.available(pay.Account)+m.available(pay.To), pay.Amount)
}

func TestAForceThatLosesTheEndOfADoubtDoesNotChangeIt(t *testing.T) {
	forEachTwoEnds(t, func(t *testing.T, first, second string) {
		for _, opened := range []bool{true, false} {
			m, pay := inDoubt(t)
			if opened {
				m.mustCall(Command{Op: OpOpen, Account: pay.To})
			}
			force := m.homes[0].spare()
			doubtEnds[first](m, pay)
			m.settle()
			force()
			m.mustCall(Command{Op: OpOpen, Account: pay.To})
			doubtEnds[second](m, pay)
			m.settle()
			m.expectEnded(pay, opened && first == "repeat")
		}
	})
}

func TestASecondForceThatBringsAnUnsentEndBackMakesNoMoney(t *testing.T) {
	forEachTwoEnds(t, func(t *testing.T, first, second string) {
		m, pay := inDoubt(t)
		m.mustCall(Command{Op: OpOpen, Account: pay.To})
		force := m.homes[0].spare()
		doubtEnds[first](m, pay)
		forceBack := m.homes[0].spare()
		force()
		doubtEnds[second](m, pay)
		m.settle()
		forceBack()
		m.settle()
		m.expectEnded(pay, second == "repeat")
	})
}

// Keys never expire, so only a force that loses the debit can free one.
func TestAKeyThatIsUsedAgainIsNotTakenForPaid(t *testing.T) {
	m := newMarket(t)
	ann := m.homes[0].fund(0, 100)
	unspent, position := m.homes[0].applied, m.homes[0].committed
	for i := range 2 {
		pay := transfer(ann, "pay", m.homes[1].name(i), 100)
		m.mustCall(pay)
		m = m.restored()
		m.settle()
		m.mustCall(Command{Op: OpOpen, Account: pay.To})
		m.mustCall(pay)
		m.settle()
		equal(t, m.available(pay.To), 100)
		m.homes[0].applied, m.homes[0].committed = unspent, position
		m.homes[0].failOver()
	}
}

// If a force loses it, it must be repeated, so `cell lost` has to list it.
func TestAResendingShowsAsActivity(t *testing.T) {
	m, pay := inDoubt(t)
	before := m.homes[0].applied
	m.mustCall(pay)
	var rows [][]any
	for key, value := range m.homes[0].applied {
		row, err := Tables[0].Row([]byte(key), value)
		must(t, err)
		if row != nil && before[key] == nil {
			equal(t, len(row), len(Tables[0].Columns))
			rows = append(rows, row[:7])
		}
	}
	equal(t, rows, [][]any{{pay.Account, int64(0), "transfer_resent", int64(0), int64(0), pay.Key, pay.To}})
}

func TestAnAccountKeepsRoomForItsTransfersInDoubt(t *testing.T) {
	m, pay := inDoubt(t)
	equal(t, m.call(setStatus(pay.Account, "close", StatusClosed)).Code, AccountNotEmpty)
	for room := int64(MaxBalance - 100); room > 0; room -= MaxAmount {
		m.mustCall(deposit(pay.Account, MoneyOf(room).String(), min(room, MaxAmount)))
	}
	equal(t, m.call(deposit(pay.Account, "more", 1)).Code, BalanceLimit)
	m.mustCall(cancelOf(pay))
	equal(t, m.call(deposit(pay.Account, "still more", 1)).Code, BalanceLimit)
	m.settle()
	m.expect(pay, Returned, MaxBalance, 0)
}

func TestACaptureThatIsSentAgainAfterARestoreIsReturnedAtOnceAndLeavesNoHold(t *testing.T) {
	m := newMarket(t)
	ann := m.homes[0].fund(0, 100)
	m.mustCall(hold(ann, "auth", 100, 3600))
	m = m.restored()
	pay := with(transfer(ann, "pay", m.homes[1].name(0), 100), Terms{Hold: "auth"})
	m.mustCall(pay)
	m.settle()
	m.expect(pay, Returned, 100, 0)
}
