package wallet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// mishap is a restored market, with the lines of the callers' files and every cell that a restore has cut short.
type mishap struct {
	market
	lines []string
	lost  []cellgate.Cell
	story string
}

// resend runs to its end, and returns every state that the market has had. short is what it has listed as lost.
func (m mishap) resend(t *testing.T) (states []market, short map[string]int64) {
	t.Helper()
	lines := slices.Concat(m.inFlight(), m.lines)
	var last string
	keep := func() {
		var now string
		for _, h := range m.homes {
			now += fmt.Sprint(h.committed, " ")
		}
		if now != last {
			states, last = append(states, m.restored()), now
		}
	}
	settle := func() {
		for _, from := range slices.Repeat(m.homes, 2) {
			for _, to := range m.homes {
				from.deliver(to)
				keep()
			}
		}
	}
	keep()
	settle()
	findings, _, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
		defer settle()
		return new(m.call(c))
	}, m.lost...)
	if err != nil {
		t.Fatal(m.story, err)
	}
	short = map[string]int64{}
	for _, f := range findings {
		if f.Kind == "lost" {
			short[f.Account] += f.Amount
		}
	}
	return states, short
}

// again restores a partial cut of one state, which has a cell as it was in another.
func (m mishap) again(now, earlier market, lost cellgate.Cell, story string) mishap {
	return mishap{now.restoredWithout(earlier.restored(), lost), m.lines, append(slices.Clip(m.lost), lost), m.story + story}
}

// check has resend finish, and then tries every partial cut of its work, so many restores deep.
func (m mishap) check(t *testing.T, want map[string]int64, restores int) (runs int) {
	states, short := m.resend(t)
	for id, balance := range want {
		if got := m.account(id).Balance; got+short[id] != balance {
			t.Fatalf("%s: %s has %d, and is said to lack %d, of %d: %+v", m.story, id, got, short[id], balance, m.ledger(id))
		}
	}
	for j := 1; j < len(states) && restores > 0; j++ {
		for i := range j {
			for id, h := range states[i].homes {
				if h.committed != states[i+1].homes[id].committed {
					runs += m.again(states[j], states[i], h.id, fmt.Sprintf("; at step %d, cell %d goes back to step %d", j, id, i)).check(t, want, restores-1)
				}
			}
		}
	}
	return runs + 1
}

func TestATransferIsMadeOnceThoughRestoresInterruptResend(t *testing.T) {
	t.Parallel()
	restores := long.Pick(1, 2)
	for name, tc := range map[string]struct {
		fee      int64
		returned bool
	}{
		"plain":     {},
		"fee":       {fee: 5},
		"corrected": {returned: true},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTrade(t, 0)
			ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
			c, before := transfer(ann, "pay", bob, 60), tr.restored()
			if tc.fee > 0 {
				c.Fee = Fee{To: cat, Amount: tc.fee}
			}
			sale := tr.request(c)
			inFlight := tr.restored()
			if tc.returned {
				tr.mustCall(setStatus(bob, "close", StatusClosed))
			}
			tr.end()
			want := map[string]int64{}
			for _, id := range []string{ann, bob, cat} {
				want[id] = tr.account(id).Balance
			}
			m := mishap{market: inFlight, lines: []string{sale.line()}}
			runs := m.check(t, want, restores)
			for id := cellgate.Cell(0); id < 3 && !tc.returned; id++ {
				runs += m.again(tr.market, before, id, fmt.Sprint("cell ", id, " lacks it")).check(t, want, restores)
			}
			t.Log(runs, "runs")
		})
	}
}

// The stray credit then stands for the lost one, though it is far older than the debit.
func TestAStrayCreditIsFoundLongAfterItsRestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0)
	before := tr.restored()
	sale := tr.request(transfer(ann, "pay", bob, 60))
	tr.end()
	m := mishap{lines: []string{sale.line()}}.again(tr.market, before, 0, "")
	for i := range MaxPage {
		m.mustCall(deposit(bob, fmt.Sprint(i), 1))
	}
	for _, h := range m.homes {
		h.at.UnixMicro += (2 * time.Hour).Microseconds()
	}
	before = m.restored()
	m.resend(t)
	m.again(m.market, before, 1, "").check(t, map[string]int64{ann: 40, bob: 60 + MaxPage}, 0)
}

// The first run has nothing to pay it with, and so takes the stray credit back. A second makes the transfer.
func TestAWithdrawnCreditDoesNotStandForALostOne(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 0), tr.homes[1].fund(0, 0)
	before := tr.restored()
	funding, sale := tr.request(deposit(ann, "fund", 100)), tr.request(transfer(ann, "pay", bob, 60))
	sale.unanswered = true
	tr.end()
	m := mishap{lines: []string{sale.line()}}.again(tr.market, before, 0, "")
	before = m.restored()
	m.check(t, map[string]int64{ann: 0, bob: 0}, 0)

	m.lines = append(m.lines, funding.line())
	m, want := m.again(m.market, before, 0, ""), map[string]int64{ann: 40, bob: 60}
	before = m.restored()
	m.check(t, want, 0)
	m.again(m.market, before, 1, "").check(t, want, 0)
}

// givenUp restores a state without a cell, whose accounts are then imported again as they were before the trade.
func (m mishap) givenUp(now, before market, lost cellgate.Cell) mishap {
	m = m.again(now, before, lost, fmt.Sprint("; cell ", lost, " is given up"))
	h := m.homes[lost]
	h.at.Mark.Epoch += cellgate.Epoch(len(m.lost)) << 24
	h.at.RewoundIn = h.at.Mark.Epoch
	h.failOver()
	return m
}

// The first run deposits a lost credit. The payer's key is then lost too, and so the request is made again.
func TestADepositedCreditIsNotPaidAgainByAPayerThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"plain", "fee", "legs"} {
		t.Run(kind, func(t *testing.T) {
			tr := newTrade(t, 0)
			ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
			c, before := transfer(ann, "pay", bob, 60), tr.restored()
			var line string
			if kind == "fee" {
				c.Fee = Fee{To: cat, Amount: 5}
			}
			if kind == "legs" {
				c = payOut(ann, "pay", ModeEach, leg(bob, 10), leg(cat, 20))
				tr.mustCall(c)
				drain(tr.homes...)
				line = paymentLine(c, tr.call(Command{Op: OpPaymentStatus, Account: ann, Key: c.Key}).Payment)
			} else {
				sale := tr.request(c)
				tr.end()
				line = sale.line()
			}
			want := map[string]int64{}
			for _, id := range []string{ann, bob, cat} {
				want[id] = tr.account(id).Balance
			}
			m := mishap{lines: []string{line}}.again(tr.market, before, 1, "")
			states, _ := m.resend(t)
			for _, state := range states {
				m.givenUp(state, before, 0).check(t, want, long.Pick(0, 1))
			}
		})
	}
}

// Without its funding the transfer is not made again. A last run has that line too.
func TestADepositedCreditIsTakenBackIfItsPayerNoLongerPays(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 0), tr.homes[1].fund(0, 0)
	empty := tr.restored()
	funding, sale := tr.request(deposit(ann, "fund", 100)), tr.request(transfer(ann, "pay", bob, 60))
	sale.unanswered = true
	tr.end()
	paid := map[string]int64{ann: 40, bob: 60}
	m := mishap{lines: []string{sale.line()}}.again(tr.market, empty.restored(), 1, "")
	m.check(t, paid, 0)
	m = m.givenUp(m.market, empty, 0)
	m.check(t, map[string]int64{ann: 0, bob: 0}, 0)

	m.lines = append(m.lines, funding.line())
	m.givenUp(m.market, empty, 0).check(t, paid, 1)
}

// The first run withdraws the fee with its stray credit. That credit is then lost, so that its fee is a stray of its own.
func TestAStrayFeeIsWithdrawnOnceThoughItsSenderIsGivenUp(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob, cat := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[2].fund(0, 0)
	before := tr.restored()
	sale := tr.request(with(transfer(ann, "pay", bob, 60), Terms{Fee: Fee{cat, 5}}))
	tr.end()
	m := mishap{lines: []string{sale.line()}}.again(tr.market, before, 0, "")
	m.resend(t)
	m.givenUp(m.market, before, 1).check(t, map[string]int64{ann: 40, bob: 55, cat: 5}, 0)
}

// A caller retries too soon, and is declined, so the first run pays under a key of its own. The payer then loses both keys.
func TestACorrectionThatIsNoLongerNeededDoesNotPayTwice(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 0), tr.homes[1].fund(0, 0)
	before := tr.restored()
	funding, sale := tr.request(deposit(ann, "fund", 100)), tr.request(transfer(ann, "pay", bob, 60))
	tr.end()
	m, want := mishap{market: before.restored(), lines: []string{funding.line(), sale.line()}}, map[string]int64{ann: 40, bob: 60}
	equal(t, m.call(sale.Command).Code, InsufficientFunds)
	m.check(t, want, 0)
	m.again(m.market, before, 0, "").check(t, want, 1)
}
