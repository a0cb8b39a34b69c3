package wallet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

// These count what the wallet's heaviest calls read and change, at the largest sizes that its limits allow.

func longName(stem any) string {
	s := fmt.Sprint(stem, "-")
	return s + strings.Repeat("x", MaxNameBytes-len(s))
}

// withAllPockets opens an account with a long id, and calls fill for each of its ledgers, to run commands in that.
func (h *home) withAllPockets(fill func(run func(Command))) (id string) {
	for i := 0; id == "" || cellgate.CellOf(id) != h.id; i++ {
		id = longName(i)
	}
	for i := range MaxPockets + 1 {
		pocket := longName(i)[:min(i, 1)*MaxNameBytes]
		run := func(c Command) {
			c.Account, c.Pocket = id, pocket
			if c.Op != OpOpen {
				c.Tenant, c.Caller, c.Key = longName("t"), longName("c"), longName(h.at.Mark.Position)
			}
			equal(h, h.result(h.Execute(h.end, h.stamp(), c.Encode(nil))).Code, OK)
		}
		run(Command{Op: OpOpen})
		fill(run)
	}
	h.commit()
	return id
}

// repeated sends a write until it is not refused. Each try must fit an entry.
func (h *home) repeated(c Command) (code Code, tries int) {
	for code = Overloaded; code == Overloaded && tries < 10; tries++ {
		h.sized(0, func(tx kv.Tx) { code = h.result(h.Execute(tx, h.stamp(), c.Encode(nil))).Code })
	}
	return code, tries
}

func TestAChangeOfStatusFitsAnEntryThoughEveryHoldHasExpired(t *testing.T) {
	t.Parallel()
	a := newHome(t, 1)
	id := a.withAllPockets(func(run func(Command)) {
		run(Command{Op: OpSetPolicy, Policy: PolicyChange{Policy: Policy{CreditLimit: MaxHolds}, SetsCredit: true}})
		for range MaxHolds {
			run(with(hold("", "", 1, 1), Terms{Reference: longName("r")}))
		}
	})
	a.at.Age += time.Second
	must(t, timer.Advance(a.end, a.at.Age, 0))
	_, err := a.QueryAt(a.end, a.at.Age, (&Command{Op: OpPockets, Account: id}).Encode(nil))
	timers, _ := errors.AsType[cellgate.Unfired](err)
	equal(t, len(timers), MaxPockets+1) // A read has one fired for each ledger.
	code, tries := a.repeated(setStatus(id, "freeze", StatusFrozen))
	equal(t, []any{code, tries}, []any{OK, 1})
	code, _ = a.repeated(setStatus(id, "close", StatusClosed))
	equal(t, code, OK)
	balanced(a)
}

func TestACloseReadsFewEntriesHoweverManyPocketsAreSettling(t *testing.T) {
	t.Parallel()
	a, b := newHome(t, 1), newHome(t, 2)
	id := a.withAllPockets(func(run func(Command)) {
		run(deposit("", "", closeSearch+1))
		run(waiting(transfer("", "", b.name(0), 1)))
		for range closeSearch {
			run(withdraw("", "", 1))
		}
	})
	c := setStatus(id, "close", StatusClosed)
	tx := &sizedTx{Memory: a.end, seen: map[string]bool{}}
	equal(t, a.result(a.Execute(tx, a.stamp(), c.Encode(nil))).Code, Settling)
	if len(tx.seen) > closeSearch+3*MaxPockets {
		t.Errorf("it has read %d rows", len(tx.seen))
	}
	if fetches := a.coldFetches(func(state *coldRows) { a.Preload(state, a.stamp(), c.Encode(nil)) }); fetches > 2 {
		t.Errorf("it waits for %d fetches", fetches)
	}
}

// doubtAll has every leg of a payment rejected after a restore.
func doubtAll(a, b *home, c Command) {
	funds := deposit(c.Account, "d", MaxAmount)
	funds.Pocket = c.Pocket
	a.do(funds, OK)
	a.do(c, OK)
	a.at.Restored = a.committed
	drain(a, b)
}

func TestTheDoubtsOfTheLargestPaymentEndInEntriesThatFit(t *testing.T) {
	t.Parallel()
	a, b := newHome(t, 1), newHome(t, 2)
	c := largestPayment(a, newHome(t, 2), MaxLegs, "")
	c.Hold, c.Payment.Mode = "", ModeEach
	doubtAll(a, b, c)
	a.strand(c.Account)
	a.at.UnixMicro += 5e6
	code, _ := a.repeated(c)
	equal(t, []any{code, a.outbox.Len(b.id)}, []any{OK, MaxLegs})
}

func TestTheColdDebitsOfLegsInDoubtAreFetchedTogether(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	c := payroll(a.fund(0, 0), "k", ModeEach, 200, b.name(0))
	doubtAll(a, b, c)
	fetches := a.coldFetches(func(state *coldRows) { a.Preload(state, a.stamp(), c.Encode(nil)) })
	equal(t, fetches, 3) // The outcome, then the order and the decision, and then the debits.
}

func TestAWaitForAPaymentWatchesFewRows(t *testing.T) {
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann := a.fund(0, MaxAmount)
	a.do(payOut(ann, "k", ModeEach, append(slices.Repeat([]Leg{leg(b.fund(0, 0), 1)}, MaxLegs-1), leg(stuck.name(0), 1))...), OK)
	a.deliver(b)
	wait, state := waiting(Command{Op: OpPaymentStatus, Account: ann, Key: "k"}), &counted{Memory: a.applied}
	result, err := a.Query(state, wait.Encode(nil))
	must(t, err)
	equal(t, []int{len(result), state.reads}, []int{0, 4})

	a.settle(stuck, stuck.receive(a, a.batch(stuck))) // Memory is now ahead of the applied state.
	result, err = a.Query(state, wait.Encode(nil))
	must(t, err)
	equal(t, len(result), 0)
}

func TestAPaymentsStatusIsChargedAsAFullPage(t *testing.T) {
	status, page := Command{Op: OpPaymentStatus}, Command{Op: OpEntries, Limit: MaxLegs}
	equal(t, []any{status.Cost(), status.Items()}, []any{page.Cost(), page.Items()})
}

func TestALookupIsChargedForThePaymentThatItFinds(t *testing.T) {
	if knownbug.Shows(t, `answers with 1000 legs at a cost of 1\b`) {
		return
	}
	a := newHome(t, 1)
	ann := a.fund(0, MaxAmount)
	a.do(payroll(ann, "k", ModeEach, MaxLegs, newHome(t, 2).name(0)), OK)
	for _, c := range []Command{{Op: OpKeyStatus, Account: ann, Key: "k"}, {Op: OpCancel, Account: ann, Key: "k"}} {
		if p := a.start(c).Payment; p != nil && len(p.Legs) > entriesPerRead*int(c.Cost()) {
			t.Errorf("it answers with %d legs at a cost of %d", len(p.Legs), c.Cost())
		}
	}
}
