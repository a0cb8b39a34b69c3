// Package judge holds a market's record against the wallet's rules.
//
// Versions order an account's entries. Holds, changes of status and declines make no entry, so
// each is known only to lie within a span of time. A rule counts as broken only if it is broken
// wherever in their spans they lie.
package judge

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// Rule names something that the API promises.
type Rule string

// The rules.
const (
	// CurrencyConserved: the balances in each currency are its deposits less its withdrawals, and an account keeps its currency.
	CurrencyConserved Rule = "currency_conserved"
	// HeldAddsUp: held is the sum of the open holds, and at most the balance, and the holds are within their limit.
	HeldAddsUp Rule = "held_adds_up"
	// HoldEndsOnce: a hold leaves open once, and is captured or released only as a client asked.
	HoldEndsOnce Rule = "hold_ends_once"
	// HoldOnTime: a hold expires, and never early.
	HoldOnTime Rule = "hold_on_time"
	// FeeWithCredit: a fee is the entry after its credit, and exists exactly when that does.
	FeeWithCredit Rule = "fee_with_credit"
	// RefundsWithinCredit: refunds go to the payer, and those that were not returned never pass the credit.
	RefundsWithinCredit Rule = "refunds_within_credit"
	// StatusObeyed: a frozen account gets only returns and overrides, and a closed one nothing. Only an empty one closes.
	StatusObeyed Rule = "status_obeyed"
	// CompletedSeen: a transfer's status is true, and a request after completed sees the credit.
	CompletedSeen Rule = "completed_seen"
	// StatementsJoin: a statement's ends are where the ledger's dates put them, so periods neither overlap nor leave a gap.
	StatementsJoin Rule = "statements_join"
	// ArrivesOnce: a transfer or a fee is credited once, or returned once for a true reason.
	ArrivesOnce Rule = "arrives_once"
	// AllOrNone: a payment's legs are debited together. In the mode all, each is credited, or it fails for a true reason and makes no entry.
	AllOrNone Rule = "all_or_none"
	// OneResult: a key has one result, the ledger agrees with it, and another request under it is refused.
	OneResult Rule = "one_result"
	// TrueRefusal: a refusal's cause held at some moment of the request, and no cause that comes before it did throughout.
	TrueRefusal Rule = "true_refusal"
	// TrueLedger: a ledger adds up, has only what clients asked for, and matches every read in the order of time.
	TrueLedger Rule = "true_ledger"
	// OneOrder: in a card market, some order of an account's requests, each within its own time, gives all their answers.
	OneOrder Rule = "one_order"
	// WellFormed: an answer is one that the API gives to a valid request.
	WellFormed Rule = "well_formed"
)

// RestTime is how long a market may take to come to rest once every cell serves. A move may delay an expiry by a minute.
const RestTime = time.Minute + commerce.ShortHold*time.Second + calmLateness

// Violation is one breach of a rule.
type Violation struct {
	Rule   Rule
	Detail string
}

// Options is what cannot be learnt from a record.
type Options struct {
	// Drift is the share by which a store's clock may run faster or slower than the client's.
	Drift float64
	// CalmFrom, if not zero, is when the last fault ended. A later hold must expire within 2 s, unless its cell moves.
	CalmFrom time.Duration
}

// Verdict is the judgement on a market.
type Verdict struct {
	Violations []Violation
	// Counts says how often each outcome occurred, which shows what the run has tried.
	Counts map[string]int
	// Entries counts those of all ledgers. Transfers includes fees.
	Entries, Transfers int
}

// market is the work on one record. Nothing here ranges over a map, so that a verdict repeats.
type market struct {
	Options
	Verdict
	accounts []*account
	byID     map[string]*account
	// byKey has the keyed writes. A market uses each key once.
	byKey map[string]*write
}

// account is what the record shows of one account.
type account struct {
	*market
	id    string
	calls []*commerce.Call
	// ledger is by version. Its first line stands for the account's opening, and is missing if there was none.
	ledger   []*line
	currency string
	writes   []*write
	views    []view
	holds    []*hold
	statuses []statusChange
	// sent has the transfers and fees that it was debited for.
	sent []*leg
	// promises has the times for which it may have agreed to take a leg.
	promises []span
}

// Market judges a record, given an inspection after its last call.
func Market(record *commerce.Record, final *commerce.Inspection, options Options) Verdict {
	m := &market{Options: options, Verdict: Verdict{Counts: map[string]int{}}, byID: map[string]*account{}, byKey: map[string]*write{}}
	for _, id := range record.Accounts {
		m.byID[id] = &account{market: m, id: id}
		m.accounts = append(m.accounts, m.byID[id])
	}
	calls := slices.Concat(record.Calls, final.Calls)
	for i := range calls {
		m.take(&calls[i])
	}
	if record.Cards {
		m.judgeCards()
		return m.Verdict
	}
	// Each step may rest on what the earlier ones found in any account.
	for _, step := range []func(*account){
		(*account).readLedger, (*account).readResults, (*account).readViews, (*account).matchEntries,
		(*account).dateEntries, (*account).dateSettlements, (*account).datePayments, (*account).dateStatuses, (*account).dateHolds, (*account).datePolls,
		(*account).checkStatus, (*account).checkHeld, (*account).checkRefunds, (*account).checkArrivals,
		(*account).checkPayments, (*account).checkSearches, (*account).checkStatements, (*account).checkRefusals,
	} {
		for _, a := range m.accounts {
			step(a)
		}
	}
	m.checkCurrencies()
	return m.Verdict
}

func (m *market) take(c *commerce.Call) {
	a := m.byID[c.Account]
	if !c.Answer.OK() && !c.Answer.Failed() && !mayRefuse(c) {
		m.violate(WellFormed, "%s", describe(c))
		c.Answer = commerce.Answer{} // It may have done anything.
	}
	a.calls = append(a.calls, c)
	if c.Op.Keyed() && !c.Edited && m.byKey[c.Key] == nil {
		w := &write{Request: c.Request, at: between(never, never)}
		if w.Op == commerce.Transfer || w.Op == commerce.Pay {
			m.addLegs(w)
		}
		m.byKey[c.Key], a.writes = w, append(a.writes, w)
	}
}

func (m *market) violate(rule Rule, format string, args ...any) {
	m.Violations = append(m.Violations, Violation{rule, fmt.Sprintf(format, args...)})
}

// answered calls f with each successful answer to these kinds of request.
func answered[T any](a *account, f func(*commerce.Call, T), ops ...commerce.Op) {
	for _, c := range a.calls {
		var answer T
		if c.Answer.OK() && slices.Contains(ops, c.Op) && a.decode(c, &answer) {
			f(c, answer)
		}
	}
}

func (m *market) decode(c *commerce.Call, into any) bool {
	err := json.Unmarshal([]byte(c.Answer.Text), into)
	if err != nil {
		m.violate(WellFormed, "%s: %v", describe(c), err)
	}
	return err == nil
}

func describe(c *commerce.Call) string {
	return fmt.Sprintf("[%s, %s, answered %d %s%.400s %s]", &c.Request, during(c), c.Answer.Status, c.Answer.Code, c.Answer.Text, c.Answer.Transfer)
}

func (m *market) checkCurrencies() {
	surplus := map[string]int64{}
	for _, a := range m.accounts {
		surplus[a.currency] += a.balance(a.newest())
		for _, l := range a.ledger {
			if l.Kind == client.KindDeposit || l.Kind == client.KindWithdrawal {
				surplus[a.currency] -= l.Amount
			}
		}
	}
	for _, a := range m.accounts {
		if n := surplus[a.currency]; n != 0 {
			m.violate(CurrencyConserved, "in the market of %s, the balances in %q are %+d from the deposits less the withdrawals", a.id, a.currency, n)
			delete(surplus, a.currency)
		}
	}
}
