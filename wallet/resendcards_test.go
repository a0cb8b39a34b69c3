package wallet

import (
	"fmt"
	"math"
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
	for seed := range long.Pick[uint64](20, 600) {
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
				if c.Partial && i%4 == 0 {
					end := tr.call(inPocket(release(c.Account, c.Hold), c.Pocket)).Hold.Status
					path := strings.TrimSuffix("/v1/accounts/"+c.Account+"/pockets/"+c.Pocket, "/pockets/") + "/holds/" + c.Hold + "/release"
					lines = append(lines, jsonLine(object{"token": "wallet", "method": "POST", "path": path, "status": 200, "answer": object{"status": end.String()}}))
				}
			}
			send := func(stopAt int) (found []Finding, writes int, err error) {
				return Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
					if c.Op == OpSetPolicy {
						if stopAt--; stopAt < 0 {
							return nil
						}
					}
					restored.settle()
					return new(restored.call(c))
				})
			}
			_, _, _ = send(random.IntN(12)) // It may be cut short, as in a waiver.
			for run := range 2 {
				found, writes, err := send(math.MaxInt)
				must(t, err)
				equal(t, run*writes, 0)
				for _, f := range found {
					equal(t, f.Detail, "it was paid without its hold, which was missing or had run out")
				}
			}
			for _, id := range ids {
				got, want := restored.call(Command{Op: OpPockets, Account: id}).Pockets, tr.call(Command{Op: OpPockets, Account: id}).Pockets
				for i := range got {
					got[i].Version = want[i].Version
				}
				equal(t, got, want)
			}
			balanced(restored.homes...)
		})
	}
}

func TestAPartialCaptureThatWasReturnedStillLowersItsHoldAfterARestore(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0)
	restored := tr.restored()
	var lines []string
	for _, c := range []Command{hold(ann, "h", 100, 3600), setStatus(bob, "freeze", StatusFrozen),
		with(transfer(ann, "back", bob, 40), Terms{Hold: "h", Partial: true}), withdraw(ann, "w", 40)} {
		r := tr.call(c)
		tr.settle()
		equal(t, r.Code, OK)
		lines = append(lines, cardLine(c, r, map[string]string{"back": "returned"}[c.Key]))
	}
	for range 2 {
		_, _, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
			restored.settle()
			return new(restored.call(c))
		})
		must(t, err)
		now := restored.homes[0].account(ann)
		equal(t, [3]int64{now.Balance, now.Held, restored.homes[1].balance(bob)}, [3]int64{60, 60, 0})
	}
	balanced(restored.homes...)
}

func TestARunThatLagsBehindAnotherLeavesTheLastPolicy(t *testing.T) {
	tr := newTrade(t, 0)
	ann := tr.homes[0].fund(0, 100)
	restored := tr.restored()
	var lines []string
	policy := func(key string, limit int64) Command {
		return Command{Op: OpSetPolicy, Account: ann, Key: key, Policy: PolicyChange{Policy{0, limit, true}, true, true}}
	}
	for _, c := range []Command{policy("first", 50), hold(ann, "h", 9, 3600), with(withdraw(ann, "w", 9), Terms{Hold: "h"}), policy("last", 70)} {
		lines = append(lines, cardLine(c, tr.call(c), ""))
	}
	send := func(goesOn func(Command) bool) error {
		_, _, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
			if !goesOn(c) {
				return nil
			}
			return new(restored.call(c))
		})
		return err
	}
	// The other run gets as far as the last policy, and sends that just before this one's second change of policy.
	must(t, send(func(c Command) bool {
		if c.Op == OpSetPolicy {
			err := send(func(other Command) bool { return c.Key != "first" || other.Op != OpSetPolicy || other.Key != "last" })
			equal(t, err != nil, c.Key == "first")
		}
		return true
	}))
	now := restored.homes[0].account(ann)
	equal(t, [2]any{now.Policy, now.Balance}, [2]any{Policy{0, 70, true}, int64(91)})
}

func TestResendNamesAPocket(t *testing.T) {
	tr := newTrade(t, 0)
	ann, bob := tr.homes[0].fund(0, 100), tr.homes[1].fund(0, 0)
	opening, pay := openPocket(bob, "p", ""), toPocket(transfer(ann, "pay", bob, 40), "p")
	withoutPocket := tr.restored()
	opened, paid := tr.call(opening), tr.call(pay)
	tr.settle()
	resend := func(to market, lines ...string) ([]Finding, error) {
		found, _, err := Resend("1", strings.Join(lines, "\n"), func(c Command) *Result {
			to.settle()
			return new(to.call(c))
		})
		return found, err
	}
	name := fmt.Sprintf(`%q (pocket "p")`, bob)

	_, err := resend(withoutPocket, cardLine(pay, paid, "completed"))
	if !strings.Contains(fmt.Sprint(err), "account "+name+" does not exist") {
		t.Errorf("without the pocket: %v", err)
	}
	found, err := resend(tr.restored(), cardLine(opening, opened, ""), cardLine(pay, paid, "returned"))
	must(t, err)
	if len(found) != 1 || !strings.Contains(found[0].Detail, "corrected from "+name+" with") {
		t.Errorf("with a transfer to take back: %+v", found)
	}
}
