package wallet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// paymentLine is a payment with its ending, as a caller who waited has recorded it.
func paymentLine(c Command, p *Payment) string {
	var legs, ends []object
	for i, l := range p.Legs {
		legs, ends = append(legs, present(object{"to": l.To, "amount": l.Amount})), append(ends, object{"status": p.Legs[i].Status.String()})
	}
	return jsonLine(object{"token": "wallet", "method": "POST", "path": "/v1/accounts/" + c.Account + "/payments", "key": c.Key, "status": 200,
		"body": present(object{"legs": legs, "mode": p.Mode.String(), "hold": c.Hold}), "answer": object{"status": p.Status.String(), "version": p.Version, "legs": ends}})
}

// The cut has payments at any step, and the requests after it freeze and reopen their payees, so that some end otherwise.
func TestPaymentsToSeveralComeBackAfterARestore(t *testing.T) {
	t.Parallel()
	corrected := 0
	for seed := range uint64(30) {
		tr := newTrade(t, seed)
		random := rand.New(rand.NewPCG(seed, 1))
		for i := range tr.ids {
			tr.homes[i%3].fund(i/3, 100)
		}
		var restored market
		var sent []Command
		var results []Result
		for i, cut := 0, 5+random.IntN(30); i < 50; i++ {
			if i == cut {
				restored = tr.restored()
			}
			id, key := tr.anyBut(""), fmt.Sprint("k", i)
			c := payOut(id, key, Mode(random.IntN(2)), leg(tr.anyBut(id), 1+random.Int64N(30)), leg(tr.anyBut(id), 1+random.Int64N(30)))
			switch random.IntN(8) {
			case 0, 1:
				c = setStatus(id, key, AccountStatus(random.IntN(5)/3))
			case 2:
				c = hold(id, key, 60, 3600)
			case 3:
				if open := tr.call(Command{Op: OpHolds, Account: id}).Holds; len(open) > 0 {
					c.Hold = open[0].Key
				}
			}
			sent, results = append(sent, c), append(results, tr.call(c))
			if from, to := tr.homes[random.IntN(3)], tr.homes[random.IntN(3)]; from.batch(to) != nil {
				from.settle(to, to.receive(from, from.batch(to)))
				from.commit()
			}
		}
		drain(tr.homes...)
		var lines []string
		for i, c := range sent {
			if c.Op != OpPayment {
				lines = append(lines, cardLine(c, results[i], ""))
			} else if results[i].Code == OK {
				lines = append(lines, paymentLine(c, tr.call(Command{Op: OpPaymentStatus, Account: c.Account, Key: c.Key}).Payment))
			}
		}
		for run := range 2 {
			findings, writes, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
				drain(restored.homes...)
				return new(restored.call(c))
			})
			must(t, err)
			for _, f := range findings {
				if corrected++; f.Kind != "corrected" {
					t.Errorf("seed %d: %+v", seed, f)
				}
			}
			equal(t, run*writes, 0)
		}
		for _, id := range tr.ids {
			if got, want := restored.account(id), tr.account(id); got.Balance != want.Balance || got.Held != want.Held || got.Status != want.Status {
				t.Errorf("seed %d: %s has %+v, and had %+v", seed, id, got.Ledger, want.Ledger)
			}
		}
		balanced(restored.homes...)
	}
	equal(t, corrected > 10, true)
}
