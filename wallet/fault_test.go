package wallet

import (
	"maps"
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestAFailedPaymentNamesEveryLegAtFault(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, cy := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0)
		c.do(setStatus(cy, "freeze", StatusFrozen), OK)
		a.do(payOut(ann, "k", ModeAll, leg(bob, 1), leg(b.name(9), 1), leg(cy, 1), leg(b.name(8), 1)), OK)
		if a != b {
			a.deliver(b)
			a.failOver()
		}
		balanced(a, b, c)
		drain(a, b, c)
		equal(t, a.endings(ann, "k")[1:], []string{"failed", "failed account_not_found", "failed account_frozen", "failed account_not_found"})
		equal(t, []int64{a.balance(ann), a.account(ann).Held}, []int64{100, 0})
		b.do(setStatus(bob, "close", StatusClosed), OK)
	})
}

// refusedByOne has a payment that one payee has refused, while the other is silent.
func refusedByOne(t *testing.T, v cellgate.Version) (a *home, ann string) {
	a, b, c, ann, _, cy := threeCells(t)
	a.at.Version = v
	a.do(payOut(ann, "k", ModeAll, leg(b.name(9), 1), leg(cy, 1)), OK)
	a.deliver(b)
	balanced(a, b, c)
	return a, ann
}

func TestARefusedPaymentWaitsNoLongerThanAnyOther(t *testing.T) {
	for _, forced := range []bool{false, true} {
		a, ann := refusedByOne(t, cellgate.V3)
		if forced {
			a.force(*a)
		}
		a.wait(pollTime)
		equal(t, a.endings(ann, "k"), []string{"failed account_not_found", "failed account_not_found", "failed not_agreed"})
		equal(t, a.audit().Problems, nil)
	}
}

// An earlier home would take a poll that all have answered for one to which all have agreed.
func TestNoRefusalIsKeptBeforeV3(t *testing.T) {
	a, ann := refusedByOne(t, cellgate.V2)
	equal(t, a.endings(ann, "k"), []string{"failed account_not_found", "failed account_not_found", "failed"})
	for key := range a.born {
		equal(t, key[0] == tableFault, false)
	}
}

func TestTheAuditMissesAFault(t *testing.T) {
	a, ann := refusedByOne(t, cellgate.V3)
	state := maps.Clone(a.applied)
	state.Delete(numberedKey(nil, tableFault, ann, "k", 1))
	totals, err := Audit(a.id, state)
	must(t, err)
	equal(t, len(totals.Problems), 1)
}

func TestAPollCannotTakeHeldPastTheLimit(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, MaxBalance), b.fund(0, 0)
	a.do(Command{Op: OpSetPolicy, Account: ann, Key: "credit", Policy: PolicyChange{Policy: Policy{CreditLimit: MaxAmount}, SetsCredit: true}}, OK)
	for left := int64(MaxBalance - 5); left > 0; left -= MaxAmount {
		a.do(hold(ann, strconv.FormatInt(left, 10), min(left, MaxAmount), 99), OK)
	}
	a.do(payOut(ann, "over", ModeAll, leg(bob, 6)), BalanceLimit)
	a.do(payOut(ann, "fits", ModeAll, leg(bob, 5)), OK)
	a.do(payOut(ann, "holds nothing", ModeEach, leg(bob, 6)), OK)
	equal(t, a.account(ann).Held, MaxBalance)
}
