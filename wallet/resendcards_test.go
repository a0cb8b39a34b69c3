package wallet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// cardLine is a request with its result, as its caller has recorded it.
func cardLine(c Command, r Result, ended string) string {
	path, body := "/v1/accounts/"+c.Account, present(object{"amount": c.Amount, "to": c.To, "seconds": c.Seconds, "force": c.Force, "currency": c.Currency})
	if c.Pocket != "" && c.Op != OpMove {
		path += "/pockets/" + c.Pocket
	}
	path += map[Op]string{OpDeposit: "/deposits", OpWithdraw: "/withdrawals", OpTransfer: "/transfers", OpHold: "/holds", OpSetStatus: "/status",
		OpMove: "/moves", OpSetPolicy: "/policy", OpAdjust: "/holds/" + c.Hold + "/adjust"}[c.Op]
	line := object{"token": "wallet", "method": "POST", "path": path, "key": c.Key, "body": body, "status": 200, "ended": ended, "answer": object{"version": max(r.Entry.Version, r.Version)}}
	switch c.Op {
	case OpOpen:
		line["method"] = "PUT"
	case OpSetStatus:
		body["status"] = c.Status.String()
	case OpSetPolicy:
		body["credit_limit"], body["daily_limit"] = c.Policy.CreditLimit, c.Policy.DailyLimit
	case OpMove:
		body["from"], body["to"] = c.Pocket, c.ToPocket
	case OpTransfer:
		body["pocket"] = c.ToPocket
	}
	if c.Hold != "" && c.Op != OpAdjust {
		body["hold"], body["final"] = c.Hold, !c.Partial
	}
	if r.Code != OK {
		line["status"], line["answer"] = 422, object{"code": r.Code.String()}
	}
	return jsonLine(line)
}

func drawCardWrite(random *rand.Rand, ids []string, key string, holds []Command) Command {
	pockets, amount := []string{"", "p"}, 1+random.Int64N(80)
	n, p := random.IntN(len(ids)), random.IntN(2)
	id := ids[n]
	switch kind := random.IntN(12); {
	case kind < 3:
		return inPocket(deposit(id, key, amount), pockets[p])
	case kind == 3:
		return Command{Op: OpSetPolicy, Account: id, Pocket: pockets[p], Key: key, Policy: PolicyChange{Policy{random.Int64N(2) * amount, random.Int64N(900), true}, true, true}}
	case kind == 4:
		return move(id, key, pockets[p], pockets[1-p], amount)
	case kind == 5:
		return inPocket(forced(withdraw(id, key, amount)), pockets[p])
	case kind < 8:
		return toPocket(inPocket(transfer(id, key, ids[(n+1)%len(ids)], amount), pockets[p]), pockets[random.IntN(2)])
	case kind == 8 && p == 0:
		return inPocket(setStatus(id, key, AccountStatus(random.IntN(3)/2)), pockets[random.IntN(2)])
	case kind == 8 || len(holds) == 0:
		return inPocket(hold(id, key, amount, 3600), pockets[p])
	}
	h := holds[len(holds)-1]
	if p == 0 {
		return inPocket(adjust(h.Account, key, h.Key, amount, 0), h.Pocket)
	}
	return inPocket(with(withdraw(h.Account, key, 1+amount/4), Terms{Hold: h.Key, Partial: amount%4 != 0}), h.Pocket)
}

func TestPocketsPoliciesAndAdjustedHoldsComeBackAfterARestore(t *testing.T) {
	t.Parallel()
	seeds, reported := long.Pick[uint64](20, 60), uint64(0)
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr, random := newTrade(t, seed), rand.New(rand.NewPCG(seed, 1))
			ids := []string{tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 100)}
			var restored market
			var lines []string
			var holds []Command
			for i, cut := 0, random.IntN(60); i < 100; i++ {
				if i == cut {
					restored = tr.restored()
				}
				c := openPocket(ids[i%2], "p", "")
				if i >= len(ids) {
					c = drawCardWrite(random, ids, fmt.Sprint("k", i), holds)
				}
				r, ended := tr.call(c), ""
				tr.settle()
				if r.Code == OK && c.Op == OpHold {
					holds = append(holds, c)
				} else if r.Code == OK && c.Op == OpTransfer {
					ended = tr.call(Command{Op: OpTransferStatus, Account: c.Account, Key: c.Key}).Transfer.Status.String()
				}
				lines = append(lines, cardLine(c, r, ended))
			}
			// A hold goes as late as it can, when a forced debit or a lower limit may have left no room. That is reported.
			var findings []Finding
			for run := range 2 {
				found, writes, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
					restored.settle()
					return new(restored.call(c))
				})
				must(t, err)
				equal(t, run*writes, 0)
				findings = found
			}
			for _, id := range ids {
				got, want := restored.call(Command{Op: OpPockets, Account: id}).Pockets, tr.call(Command{Op: OpPockets, Account: id}).Pockets
				for i := range got {
					got[i].Version = want[i].Version
					for _, f := range findings {
						if f.Account == id && f.Pocket == got[i].Pocket {
							got[i].Held, got[i].Balance = want[i].Held, got[i].Balance-f.Amount
						}
					}
				}
				equal(t, got, want)
			}
			if len(findings) > 0 {
				reported++
			}
			balanced(restored.homes...)
		})
	}
	if reported > seeds/5 {
		t.Errorf("%d of %d runs have findings", reported, seeds)
	}
	t.Log(reported)
}
