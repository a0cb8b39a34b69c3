package wallet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// restoredWithout returns the cluster that a partial cut of the present moment would make, with some cells as they were earlier.
func (m market) restoredWithout(earlier market, lost ...cellgate.Cell) market {
	r := m.restored()
	for _, id := range lost {
		h := earlier.homes[id]
		h.at.Mark.Epoch += 1 << 20
		h.at.RewoundIn = h.at.Mark.Epoch
		h.failOver()
		h.Forced()
		r.homes[id] = h
	}
	return r
}

func TestNoPayeeIsPaidTwiceAfterAPartialRestore(t *testing.T) {
	for _, answered := range []bool{true, false} {
		tr := newTrade(t, 0)
		ann, bob := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0)
		earlier := tr.restored()
		tr.request(transfer(ann, "pay", bob, 60)).unanswered = !answered
		tr.end()
		restored := tr.restoredWithout(earlier, 0)
		follow(t, restored, tr.sales, map[string]int{}, 0)
		equal(t, [...]int64{restored.account(ann).Balance, restored.account(bob).Balance}, [...]int64{40, 60})
	}
}

func TestEveryBalanceComesBackAfterAPartialRestore(t *testing.T) {
	t.Parallel()
	const steps = 150
	used := map[string]int{}
	for seed := range long.Pick[uint64](30, 120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrade(t, seed)
			tr.tenants = seed%2 == 1
			lost := [][]cellgate.Cell{{0}, {1}, {2}, {0, 1}, {1, 2}}[seed%5]
			var earlier, restored market
			end := tr.IntN(steps - 1)
			for i, cut := 0, end+1+tr.IntN(steps-1-end); i < steps; i++ {
				switch i {
				case end:
					earlier = tr.restored()
				case cut:
					restored = tr.restoredWithout(earlier, lost...)
				}
				tr.step()
			}
			tr.end()
			differences := follow(t, restored, tr.sales, used, lost...)
			for _, id := range tr.ids {
				equal(t, restored.account(id).Balance-tr.account(id).Balance, differences[id])
				equal(t, differences[id] > 0, false)
			}
		})
	}
	t.Log(used)
	for _, remedy := range []string{"lost credit", "stray credit", "stray fee"} {
		if used[remedy] == 0 {
			t.Errorf("no trade needed the remedy for %q", remedy)
		}
	}
}

func TestTheLegsOfAPaymentAreMendedAfterAPartialRestore(t *testing.T) {
	for _, mode := range []Mode{ModeEach, ModeAll} {
		for _, lost := range []cellgate.Cell{2, 1} {
			tr := newTrade(t, 0)
			ann, bob, cat := tr.homes[2].fund(0, 100), tr.homes[1].fund(0, 0), tr.homes[0].fund(0, 0)
			earlier, c := tr.restored(), payOut(ann, "pay", mode, leg(bob, 10), leg(cat, 20), leg(bob, 10))
			tr.mustCall(c)
			drain(tr.homes...)
			line := paymentLine(c, tr.call(Command{Op: OpPaymentStatus, Account: ann, Key: c.Key}).Payment)
			restored := tr.restoredWithout(earlier, lost)
			var findings []Finding
			for range 2 {
				var err error
				findings, _, err = Resend("1", line, func(c Command) *Result {
					drain(restored.homes...)
					return new(restored.call(c))
				}, lost)
				must(t, err)
			}
			want := [...]int64{60, 20, 20}
			if mode == ModeAll && lost == 1 {
				want[1] = 0
				equal(t, strings.Count(fmt.Sprint(findings), "{lost"), 1)
			}
			equal(t, [...]int64{restored.account(ann).Balance, restored.account(bob).Balance, restored.account(cat).Balance}, want)
		}
	}
}
