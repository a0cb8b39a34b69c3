package wallet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func credit(id, key string, limit int64) Command {
	return Command{Op: OpSetPolicy, Account: id, Key: key, Policy: PolicyChange{Policy: Policy{CreditLimit: limit}, SetsCredit: true}}
}

// daily removes the limit if that is negative.
func daily(id, key string, limit int64) Command {
	return Command{Op: OpSetPolicy, Account: id, Key: key, Policy: PolicyChange{Policy: Policy{DailyLimit: max(limit, 0), Limited: limit >= 0}, SetsDaily: true}}
}

func forced(c Command) Command { return with(c, Terms{Force: true}) }

func (h *home) pass(d time.Duration) {
	h.at.UnixMicro, h.at.Age = h.at.UnixMicro+d.Microseconds(), h.at.Age+d
	h.fire()
	h.commit()
}

func (h *home) rowsOf(t table) (n int) {
	for key := range h.end {
		if key[0] == t {
			n++
		}
	}
	return n
}

func TestCreditIsSpentAndRepaid(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		ann, bob := a.fund(0, 10), b.fund(1, 100)
		first := a.do(credit(ann, "c", 50), OK)
		equal(t, [2]int64{first.Available(), first.Spendable()}, [2]int64{10, 60})
		a.do(hold(ann, "h", 20, 99), OK)
		a.do(transfer(ann, "over", bob, 41), InsufficientFunds)
		equal(t, a.do(transfer(ann, "t", bob, 40), OK).Entry.Balance, -30)
		equal(t, a.do(daily(ann, "d", 1000), OK).Policy, Policy{50, 1000, true})
		a.do(credit(ann, "none", 0), OK)
		a.do(with(withdraw(ann, "capture", 20), Terms{Hold: "h"}), OK)
		a.do(deposit(ann, "part", 5), OK)
		b.do(transfer(bob, "rest", ann, 46), OK)
		drain(a, b)
		a.do(withdraw(ann, "two", 2), InsufficientFunds)
		a.do(withdraw(ann, "one", 1), OK)

		equal(t, a.do(credit(ann, "c", 50), OK).Ledger, first.Ledger)
		equal(t, a.do(lookUp(ann, "c"), OK).Ledger, first.Ledger)
		a.do(credit(ann, "c", 51), KeyReused)
		equal(t, a.account(ann).Policy.CreditLimit, 0)
	})
}

func TestAnAccountThatOwesOrHoldsCreditCannotClose(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 0)
	a.do(credit(ann, "c", 5), OK)
	a.do(hold(ann, "h", 5, 9), OK)
	a.do(setStatus(ann, "1", StatusClosed), AccountNotEmpty)
	a.do(with(withdraw(ann, "w", 5), Terms{Hold: "h"}), OK)
	a.do(setStatus(ann, "2", StatusClosed), AccountNotEmpty)
	a.do(deposit(ann, "d", 5), OK)
	a.do(setStatus(ann, "3", StatusClosed), OK)
	a.do(credit(ann, "late", 9), AccountClosed)
	balanced(a)
}

func TestAForcedDebitIsMadeWhateverIsAvailable(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		shop, ann := a.fund(0, 10), b.fund(1, 0)
		a.do(hold(shop, "h", 10, 99), OK)
		a.do(daily(shop, "d", 0), OK)
		equal(t, a.do(forced(transfer(shop, "back", ann, 40)), OK).Entry.Balance, -30)
		a.do(transfer(shop, "back", ann, 40), KeyReused)
		a.do(with(withdraw(shop, "capture", 10), Terms{Hold: "h"}), OK)
		drain(a, b)
		equal(t, [2]int64{a.balance(shop), b.balance(ann)}, [2]int64{-40, 40})
		for i := range MaxBalance / MaxAmount {
			a.do(forced(withdraw(shop, fmt.Sprint(i), MaxAmount)), OK)
		}
		a.do(forced(withdraw(shop, "floor", MaxAmount)), BalanceLimit)
		a.do(setStatus(shop, "s", StatusFrozen), OK)
		a.do(forced(withdraw(shop, "frozen", 1)), AccountFrozen)
	})
}

// The model adds up the whole ledger for each request.
func TestTheDailyLimitIsExact(t *testing.T) {
	for seed := range uint64(8) {
		random, a := rand.New(rand.NewPCG(seed, 0)), newHome(t, 1)
		ann, limit, declined := a.fund(0, 1<<40), int64(-1), 0
		var debits []Entry
		for i := range 300 {
			key, amount := fmt.Sprint(i), 1+random.Int64N(100)
			if n := len(debits); n > 0 && random.IntN(8) == 0 { // To the microsecond in which a debit drops out, or the one before.
				edge := debits[max(0, n-1-random.IntN(9))].UnixMicro + dayMicros - 1 - random.Int64N(2)
				a.at.UnixMicro = max(a.at.UnixMicro, edge)
			} else {
				a.pass(time.Duration(random.Int64N(int64(3 * time.Hour))))
			}
			room := limit - a.account(ann).Held
			for _, e := range debits {
				if e.UnixMicro > a.at.UnixMicro+1-dayMicros {
					room += e.Amount
				}
			}
			if random.IntN(2) == 0 {
				amount = max(1, room+random.Int64N(2))
			}
			want := OK
			if limit >= 0 && amount > room {
				want, declined = LimitExceeded, declined+1
			}
			switch random.IntN(10) {
			case 0:
				limit = []int64{-1, 0, 300, 900}[random.IntN(4)]
				a.do(daily(ann, key, limit), OK)
			case 1:
				a.do(hold(ann, key, amount, 3600), want)
			case 2:
				debits = append(debits, a.do(forced(withdraw(ann, key, 9)), OK).Entry)
			default:
				debits = append(debits, a.do(withdraw(ann, key, amount), want).Entry)
			}
			if i%50 == 0 {
				a.failOver()
				balanced(a)
			}
		}
		balanced(a)
		equal(t, declined > 0, true)
		for range 3 {
			a.pass(26 * time.Hour)
		}
		equal(t, a.rowsOf(tableDay), 0)
	}
}

func TestDebitsThatWereDatedAheadCountForADayAfterTheTimeFalls(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 100)
	a.do(daily(ann, "d", 10), OK)
	right := a.at.UnixMicro
	a.at.UnixMicro += 365 * dayMicros
	a.do(withdraw(ann, "ahead", 9), OK)
	a.at.UnixMicro, a.at.TimeSettled = right, true
	a.do(withdraw(ann, "two", 2), LimitExceeded)
	a.do(withdraw(ann, "one", 1), OK)
	a.pass(24 * time.Hour)
	a.do(withdraw(ann, "all", 10), OK)
	balanced(a)
}

func TestALimitThatMisdatedDebitsHaveUsedUpIsFreeADayLater(t *testing.T) {
	for _, asks := range []bool{true, false} {
		a := newHome(t, 1)
		ann := a.fund(0, 100)
		a.do(daily(ann, "d", 10), OK)
		right := a.at.UnixMicro
		a.at.UnixMicro += 365 * dayMicros
		a.do(withdraw(ann, "ahead", 10), OK)
		a.at.UnixMicro, a.at.TimeSettled = right, true
		if asks {
			a.do(withdraw(ann, "at once", 1), LimitExceeded)
		} else {
			a.pass(25 * time.Hour)
		}
		a.pass(23 * time.Hour)
		a.do(withdraw(ann, "early", 1), LimitExceeded)
		a.pass(time.Hour)
		a.at.TimeSettled = false // It would be dated as the first was.
		a.do(withdraw(ann, "in doubt", 1), LimitExceeded)
		a.at.TimeSettled = true
		a.do(withdraw(ann, "all", 10), OK)
		a.do(withdraw(ann, "more", 1), LimitExceeded)
		balanced(a)
	}
}

type countingTx struct {
	kv.Memory
	calls *int
}

func (c countingTx) Get(key []byte) ([]byte, error) { *c.calls++; return c.Memory.Get(key) }
func (c countingTx) Put(key, value []byte)          { *c.calls++; c.Memory.Put(key, value) }

func TestALimitedDebitCostsTheSameHoweverManyTheDayHas(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 1<<40)
	rows := func(c Command, want Code) (calls int) {
		equal(t, a.result(a.Execute(countingTx{a.end, &calls}, a.stamp(), c.Encode(nil))).Code, want)
		return calls
	}
	for i := range MaxEarlierEntries {
		rows(withdraw(ann, fmt.Sprint("early", i), 1), OK)
	}
	rows(daily(ann, "busy", 1<<30), TooManyEntries)
	a.at.UnixMicro += dayMicros - MaxEarlierEntries + 1
	rows(daily(ann, "d", 1<<30), OK)
	a.at.UnixMicro += dayMicros
	rows(withdraw(ann, "first", 1), OK)
	second := rows(withdraw(ann, "second", 1), OK)
	for i := range 3000 {
		equal(t, rows(withdraw(ann, fmt.Sprint(i), 1), OK), second)
	}
	for range 60 {
		a.pass(2 * time.Hour)
	}
	equal(t, a.rowsOf(tableDay), 0)
	balanced(a)
}

func TestTheAuditFindsBrokenPoliciesAndPockets(t *testing.T) {
	// unjudged makes a withdrawal, as a machine would that had lost its checks.
	unjudged := func(a *home, id string, amount int64) {
		acct, _ := a.tables.account(id)
		l := line{Entry: Entry{Kind: KindWithdrawal, Amount: -amount, Key: "x"}}
		a.tables.post(id, &acct, &l, a.stamp())
		a.tables.putOutcome(&Command{Account: id, Key: "x"}, &outcome{version: l.Version})
	}
	edit := func(a *home, id string, change func(*account)) {
		acct, _ := a.tables.account(id)
		change(&acct)
		a.tables.putAccount(id, &acct)
	}
	for problem, damage := range map[string]func(a *home, ann string){
		"neither covered nor forced": func(a *home, ann string) { unjudged(a, ann, 121) },
		"passes its daily limit":     func(a *home, ann string) { unjudged(a, ann, 21) },
		"lead to its policy":         func(a *home, ann string) { edit(a, ann, func(x *account) { x.policy.CreditLimit++ }) },
		"lost some of the debits":    func(a *home, ann string) { a.tables.Delete(dayKey(nil, ann, 2)) },
		"not counted toward":         func(a *home, ann string) { a.tables.Put(dayKey(nil, ann, 2), (&spend{3, 1 << 50, MoneyOf(1)}).code) },
		"another status":             func(a *home, ann string) { edit(a, LedgerName(ann, "p"), func(x *account) { x.status = StatusFrozen }) },
		"lists of pockets":           func(a *home, ann string) { a.tables.Delete(nameKey(nil, tablePockets, ann)) },
		"two sides of moves": func(a *home, ann string) {
			pocket, _ := a.tables.account(LedgerName(ann, "p"))
			a.tables.post(LedgerName(ann, "p"), &pocket, &line{Entry: Entry{Kind: KindMoveIn, Amount: 5, Key: "m", Counterparty: ann}}, a.stamp())
		},
	} {
		a := newHome(t, 1)
		ann := a.fund(0, 100)
		for _, c := range []Command{credit(ann, "c", 50), daily(ann, "d", 50), openPocket(ann, "p", ""), withdraw(ann, "w", 20), move(ann, "m", "", "p", 10)} {
			a.do(c, OK)
		}
		balanced(a)
		damage(a, ann)
		totals, err := Audit(a.id, a.end)
		must(t, err)
		if found := strings.Join(totals.Problems, "; "); !strings.Contains(found, problem) {
			t.Errorf("the audit found %q, want %q", found, problem)
		}
	}
}

func TestAHomeThatHasNotHeardOfTheNextVersionWritesNothingNew(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 100)
	a.at.Version = cellgate.V1
	before := len(a.end)
	for _, c := range []Command{credit(ann, "k", 1), forced(withdraw(ann, "k", 1)), openPocket(ann, "p", ""), move(ann, "k", "", "p", 1),
		adjust(ann, "k", "h", 1, 0), with(withdraw(ann, "k", 1), Terms{Hold: "h", Partial: true}), toPocket(transfer(ann, "k", "bob", 1), "p")} {
		a.do(c, Overloaded)
	}
	equal(t, len(a.end), before)
}
