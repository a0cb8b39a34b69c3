package load

import (
	"math"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

func TestMixes(t *testing.T) {
	const draws, users = 200_000, 1_000_000
	for workload, want := range map[Workload]struct {
		ops [history.Notice]float64
		// top is the share of the first 1,000 users, from the integral of rank^-skew.
		top float64
	}{
		Reference: {[...]float64{0.70, 0.10, 0.03, 0.03, 0.14}, 0.02 + 0.98*0.060},
		Peers:     {[...]float64{0.70, 0, 0.30, 0, 0}, 0.483},
	} {
		g := newGenerator(&Options{Workload: workload, Users: users, Seed: 1})
		var ops [history.Notice]float64
		var top float64
		for range draws {
			j := g.next(0)
			ops[j.Op] += 1.0 / draws
			if j.Account < history.Users.Account(1000) {
				top += 1.0 / draws
			}
			if j.Account >= history.Users.Account(users) || j.Account == j.Other {
				t.Fatalf("drew %+v", j)
			}
		}
		for op := range ops {
			if math.Abs(ops[op]-want.ops[op]) > 0.005 || math.Abs(top-want.top) > 0.005 {
				t.Fatalf("%s: shares are %.3f and %.3f, want %v", workload, ops, top, want)
			}
		}
	}
}

func TestOneAccountIsSingledOutBesideItsCellMates(t *testing.T) {
	for _, workload := range []Workload{Payee, Payer} {
		opts := &Options{Workload: workload, Users: leastUsersBesideHot, Seed: 1}
		g, hot, mates := newGenerator(opts), 0, 0
		for range 100_000 {
			switch j := g.next(0); {
			case j.Account == j.Other:
				t.Fatalf("drew %+v", j)
			case workload == Payee && j.Other == history.Hot, workload == Payer && j.Account == history.Hot && j.Op.Writes():
				hot++
			case j.Account != history.Hot && (opts.inHotCell(j.Account) || j.Other != 0 && opts.inHotCell(j.Other)):
				mates++
			}
		}
		if math.Abs(float64(hot-97_000)) > 300 || math.Abs(float64(mates-1800)) > 200 {
			t.Errorf("%s: %d transfers are the hot account's, and %d requests its cell-mates'", workload, hot, mates)
		}
	}
}

func TestAHotPayerNeverRunsOutOfMoney(t *testing.T) {
	g, gained := newGenerator(&Options{Workload: Payer, Users: leastUsersBesideHot, Seed: 1}), int64(0)
	for range 100_000 {
		if j := g.next(0); j.Account == history.Hot && j.Op == history.Deposit {
			gained += j.Amount
		} else if j.Account == history.Hot {
			gained -= j.Amount
		}
	}
	if gained < 0 {
		t.Errorf("its balance falls by %d", -gained)
	}
}

func TestTheMerchantIsPaidItsShare(t *testing.T) {
	g, paid := newGenerator(&Options{Workload: Reference, Users: 1_000_000, Merchant: 0.1, Seed: 1}), 0
	for range 100_000 {
		if j := g.next(0); j.Op == history.Transfer && j.Other == history.Hot && j.Account != history.Hot && j.Key != 0 {
			paid++
		}
	}
	if paid < 9600 || paid > 10_400 {
		t.Errorf("%d of 100,000 requests paid the merchant", paid)
	}
}
