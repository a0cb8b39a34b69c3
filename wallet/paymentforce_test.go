package wallet

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// lose forces the cell back to an earlier copy. It returns what `cell lost` then shows: the kinds of its rows, and whether it owns up to more.
func (h *home) lose(earlier home) (kinds []string, short bool) {
	activity := Tables[0]
	for key, value := range h.applied {
		if bytes.Equal(value, earlier.applied[key]) {
			continue
		}
		row, err := activity.Row([]byte(key), value)
		must(h, err)
		if row != nil {
			kinds = append(kinds, row[slices.Index(activity.Columns, "kind")].(string))
		}
		short = short || activity.Omits([]byte(key), value)
	}
	slices.Sort(kinds)
	h.force(earlier)
	h.fund(8, 1) // The new epoch begins with an entry.
	return kinds, short
}

// expectProblem checks that `verify` says some words of the homes.
func expectProblem(t *testing.T, words string, homes ...*home) {
	t.Helper()
	var all []Totals
	for _, h := range homes {
		totals := h.audit()
		totals.Later = new(h.audit()) // It reads a cell again that seems to be behind.
		all = append(all, totals)
	}
	if found := strings.Join(Reconcile(all).Problems, "\n"); !strings.Contains(found, words) {
		t.Errorf("verify finds %q, want %q", found, words)
	}
}

func TestTheOperatorIsToldOfAPaymentThatAForceTookFromItsPayer(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	earlier := *a
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	a.deliver(b)
	a.deliver(c)
	kinds, _ := a.lose(earlier)
	equal(t, kinds, []string{"payment_pending", "transfer_out", "transfer_out"})
	b.wait(promiseTime)
	drain(a, b, c)
	equal(t, []int64{a.balance(ann), b.balance(bob), c.balance(cy)}, []int64{100, 0, 20})
	expectProblem(t, "but cell 3 credited", a, b, c)
}

func TestTheOperatorIsToldOfALegThatAForceTookFromItsPayee(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	earlier := *b
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	drain(a, b, c)
	kinds, _ := b.lose(earlier)
	equal(t, kinds, []string{"transfer_in"})
	equal(t, []int64{a.balance(ann), b.balance(bob), c.balance(cy)}, []int64{70, 0, 20})
	expectProblem(t, "cell 2 has lost transfers that cell 1 has settled", a, b, c)
}

func TestTheOperatorIsToldOfAPromiseThatAForceTook(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	earlier := *b
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	a.do(transfer(ann, "beside", b.name(0), 1), OK)
	a.deliver(b)
	_, short := b.lose(earlier)
	equal(t, short, true)
	b.do(setStatus(bob, "close", StatusClosed), OK)
	drain(a, b, c)
	equal(t, a.endings(ann, "k"), []string{"completed", "returned account_closed", "completed"})
	expectProblem(t, `payment "k" of account "`+ann+`" is half made: leg 1 came back`, a, b, c)
}

func TestAFailureThatAForceTookIsListedAndMayBePaidWhole(t *testing.T) {
	a, b, c, ann, bob, cy := threeCells(t)
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	earlier := *a
	a.wait(pollTime)
	drain(a, b, c)
	kinds, _ := a.lose(earlier)
	equal(t, kinds, []string{"payment_failed"})
	drain(a, b, c)
	status, got := a.endings(ann, "k")[0], []int64{a.balance(ann), b.balance(bob), c.balance(cy)}
	equal(t, []any{status, got}, []any{"completed", []int64{70, 10, 20}})
	balanced(a, b, c)
}

func TestNoForceHalvesPaymentsThatShareAHold(t *testing.T) {
	paidWithoutHold := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b, c, ann, bob, cy := threeCells(t)
		homes, local := []*home{a, b, c}, a.fund(1, 0)
		from := func(c Command) Command { return with(c, Terms{Hold: "h", Partial: random.IntN(2) == 0}) }
		a.do(hold(ann, "h", 60, 5), OK)
		a.do(from(payOut(ann, "1", ModeAll, leg(bob, 1), leg(cy, 2), leg(local, 4))), OK)
		a.do(from(payOut(ann, "2", ModeAll, leg(bob, 8), leg(cy, 16))), OK)
		steps := func() {
			for range random.IntN(8) {
				key, amount, to := strconv.Itoa(random.Int()), 1+random.Int64N(60), homes[1+random.IntN(2)]
				others := []Command{release(ann, "h"), from(withdraw(ann, key, amount)), adjust(ann, key, "h", amount, 0), withdraw(ann, key, max(a.balance(ann)-a.account(ann).Held, 1))}
				switch n := random.IntN(10); {
				case n < len(others):
					a.start(others[n])
				case n == len(others):
					a.wait(3 * time.Second)
				default:
					a.deliver(to)
				}
				a.commit()
				equal(t, a.audit().Problems, nil)
				row, err := versions{}.Recount(a.applied, accountKey(nil, ann))
				must(t, err)
				equal(t, row, a.applied[string(accountKey(nil, ann))])
			}
		}
		steps()
		earlier := *a
		steps()
		a.force(earlier)
		steps()
		a.do(release(ann, "h"), OK)
		a.start(withdraw(ann, "last", max(a.balance(ann)-a.account(ann).Held, 1)))
		a.commit()
		undecided := a.account(ann).Held != 0
		drain(homes...)
		var want [4]int64
		for key, legs := range map[string][3]int64{"1": {1, 2, 4}, "2": {8, 16, 0}} {
			if a.endings(ann, key)[0] == "completed" {
				want = [4]int64{want[0] + legs[0], want[1] + legs[1], want[2] + legs[2]}
			}
		}
		if got := [4]int64{b.balance(bob), c.balance(cy), a.balance(local), a.account(ann).Held}; got != want || a.balance(ann) < 0 {
			t.Fatalf("seed %d: the payees and the hold have %v, want %v, and the payer has %d", seed, got, want, a.balance(ann))
		}
		if undecided && want != [4]int64{} {
			paidWithoutHold++
		}
		balanced(homes...)
	}
	equal(t, paidWithoutHold > 50, true)
}
