package wallet

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// draw makes up a write that may use any feature, for an account of the ith home.
func (w *world) draw(i int) Command {
	anyone := func() string { return w.names[w.IntN(len(w.names))][w.IntN(3)] }
	id, key, holdKey, amount := w.names[i][w.IntN(3)], strconv.Itoa(w.IntN(300)), "h"+strconv.Itoa(w.IntN(8)), 1+w.Int64N(30)
	c := transfer(id, key, anyone(), amount)
	switch n := w.IntN(20); {
	case n < 3:
		return hold(id, holdKey, amount, 1+w.Int64N(5))
	case n < 4:
		return release(id, holdKey)
	case n < 6:
		return setStatus(id, key, []AccountStatus{StatusOpen, StatusOpen, StatusOpen, StatusFrozen, StatusClosed}[w.IntN(5)])
	case n < 7:
		return Command{Op: OpOpen, Account: id, Currency: "KES"}
	case n < 11:
		for _, e := range w.homes[i].start(Command{Op: OpEntries, Account: id, Limit: 5}).Entries {
			if e.Kind == KindTransferIn {
				c.To, c.RefundOf = e.Counterparty, e.Version+uint64(w.IntN(10)/9)
			}
		}
	}
	if w.IntN(4) == 0 {
		c.Hold = holdKey
	}
	if w.IntN(2) == 0 {
		c.Fee, c.Reference = Fee{anyone(), 1 + w.Int64N(amount)}, "order"
	}
	c.Override = w.IntN(4) == 0
	return c
}

func TestEveryRuleHoldsOverALossyNetwork(t *testing.T) {
	seen := map[Code]bool{}
	for seed := range uint64(12) {
		w := newWorld(t, seed)
		for step := range 1200 {
			i := w.IntN(len(w.homes))
			h := w.homes[i]
			if h.at.Age += 50 * time.Millisecond; step%15 == 0 {
				h.fire()
			}
			if w.step(); step%2 == 0 {
				seen[h.start(w.draw(i)).Code] = true
			}
			if step%40 == 0 {
				balanced(w.homes...)
				w.snapshot[i] = h.audit()
				equal(t, Reconcile(w.snapshot).Problems, nil)
			}
		}
		for _, h := range w.homes {
			h.commit()
		}
		drain(w.homes...)
		equal(t, balanced(w.homes...).InFlight, Money{})
	}
	for _, code := range []Code{HoldNotFound, AccountFrozen, AccountClosed, AccountNotEmpty, HoldNotOpen, OverCapture, NotRefundable, OverRefund} {
		if !seen[code] {
			t.Errorf("no write ended with %v", code)
		}
	}
}

// busyShop returns a cell in which ann has paid the shop 50 from a hold, with a fee of 5, and has had 20 back. She has 10 on hold.
func busyShop(t *testing.T) (h *home, ann, shop string) {
	h = newHome(t, 1)
	ann, shop = h.fundIn(0, 100, "KES"), h.fundIn(1, 0, "KES")
	h.do(hold(ann, "card", 60, 9), OK)
	h.do(with(transfer(ann, "pay", shop, 50), Terms{Reference: "order", Hold: "card", Fee: Fee{h.fundIn(2, 0, "KES"), 5}}), OK)
	h.do(refund(shop, "refund", ann, 20, 1), OK)
	h.do(hold(ann, "open", 10, 9), OK)
	h.do(deposit(shop, "float", 100), OK)
	balanced(h)
	return h, ann, shop
}

// edit changes an account's row behind the machine's back.
func (h *home) edit(id string, change func(*account)) {
	h.tables.Writing(h.end)
	a, _ := h.tables.account(id)
	change(&a)
	h.tables.putAccount(id, &a)
}

func TestAuditCatchesEachBrokenRule(t *testing.T) {
	forge := func(h *home, id string, e Entry) {
		h.edit(id, func(a *account) { h.tables.post(id, a, &line{Entry: e}, cellgate.Stamp{}) })
	}
	end := func(status HoldStatus, captured int64) func(*home, string, string) {
		return func(h *home, ann, _ string) {
			holds, _ := h.tables.holdings(ann, h.at)
			holds.open[0].captured, holds.account.held = captured, holds.account.held-captured
			h.tables.endHold(&holds, 0, status, h.at)
			h.tables.saveHolds(&holds)
		}
	}
	for want, plant := range map[string]func(h *home, ann, shop string){
		`in currency "USD"`: func(h *home, ann, _ string) {
			dollars := h.fundIn(3, 0, "USD")
			forge(h, ann, Entry{Kind: KindTransferOut, Amount: -1, Key: "x", Counterparty: dollars})
			h.tables.putOutcome(&Command{Account: ann, Key: "x"}, &outcome{version: 4})
			forge(h, dollars, Entry{Kind: KindTransferIn, Amount: 1, Key: "x", Counterparty: ann})
		},
		"not in the account's currency": func(h *home, ann, _ string) { h.edit(ann, func(a *account) { a.currency = "USD" }) },
		"not the sum of its open holds": func(h *home, ann, _ string) { h.edit(ann, func(a *account) { a.held++ }) },
		"holds more than its balance":   func(h *home, ann, _ string) { forge(h, ann, Entry{Kind: KindWithdrawal, Amount: -70}) },
		"either open or ended once": func(h *home, ann, _ string) {
			h.tables.Put(holdEndKey(nil, ann, "open"), (&holdEnd{openHold: openHold{amount: 10, deadline: 1}, status: HoldReleased}).code)
		},
		"was expired at the age of 0s": end(HoldExpired, 0),
		"captured holds do not match":  end(HoldCaptured, 10),
		"for more than it held":        end(HoldCaptured, 11),
		"timers do not match": func(h *home, ann, _ string) {
			must(h, cellgate.CancelTimer(h.end, h.at, 9*time.Second, timerName(ann, "open")))
		},
		"entry 5 of account \"SHOP\" is not followed by exactly the fee": func(h *home, ann, shop string) {
			forge(h, shop, Entry{Kind: KindTransferIn, Amount: 9, Counterparty: ann, Terms: Terms{Fee: Fee{ann, 1}}})
		},
		"entry 4 of account \"SHOP\" is not followed by exactly the fee": func(h *home, ann, shop string) {
			forge(h, shop, Entry{Kind: KindTransferOut, Amount: -1, Counterparty: ann, FeeOf: 4})
		},
		"refunded by more than it credited": func(h *home, ann, shop string) {
			h.end.Delete(refundedKey(nil, shop, 1, 1))
			h.do(refund(shop, "again", ann, 31, 1), OK)
		},
		"totals of refunds do not match": func(h *home, _, shop string) { h.end.Delete(refundedKey(nil, shop, 1, 1)) },
		"records of returns do not match": func(h *home, _, shop string) {
			h.end.Delete(returnKey(nil, shop, h.do(transfer(shop, "lost", h.name(9), 1), OK).Entry.Version))
		},
		"while the account was frozen": func(h *home, _, shop string) {
			h.do(setStatus(shop, "freeze", StatusFrozen), OK)
			forge(h, shop, Entry{Kind: KindOpening, Amount: 1})
			h.do(setStatus(shop, "thaw", StatusOpen), OK)
		},
		"do not lead to its status": func(h *home, _, shop string) {
			h.do(setStatus(shop, "freeze", StatusFrozen), OK)
			h.edit(shop, func(a *account) { a.status = StatusOpen })
		},
		"closed with money": func(h *home, _, _ string) {
			h.do(setStatus(h.fund(3, 0), "close", StatusClosed), OK)
			forge(h, h.name(3), Entry{Kind: KindOpening, Amount: 1})
		},
	} {
		t.Run(want, func(t *testing.T) {
			h, ann, shop := busyShop(t)
			plant(h, ann, shop)
			h.commit()
			if got := strings.Join(Reconcile([]Totals{h.audit()}).Problems, "\n"); !strings.Contains(got, strings.ReplaceAll(want, "SHOP", shop)) {
				t.Errorf("problems are %q", got)
			}
		})
	}
}

func TestTablesKeepTheirColumnsAndOthersHaveTheRest(t *testing.T) {
	h, ann, shop := busyShop(t)
	h.do(setStatus(ann, "freeze", StatusFrozen), OK)
	rows, columns := map[string][]map[string]any{}, map[string]string{}
	for _, table := range Tables {
		columns[table.Name] = strings.Join(table.Columns, ",")
		for _, key := range slices.Sorted(maps.Keys(h.applied)) {
			values, err := table.Row([]byte(key), h.applied[key])
			if must(t, err); values == nil {
				continue
			}
			equal(t, len(values), len(table.Columns))
			row := map[string]any{}
			for i, column := range table.Columns {
				row[column] = values[i]
			}
			rows[table.Name] = append(rows[table.Name], row)
		}
	}
	equal(t, columns["entries"], "account,version,kind,amount,balance,key,counterparty,time")
	equal(t, columns["accounts"], "account,balance,version")
	for _, want := range []map[string]any{
		{"": "entries", "account": shop, "kind": "transfer_in", "amount": int64(50)},
		{"": "entries-full", "account": ann, "currency": "KES", "reference": "order", "hold": "card", "fee_amount": int64(5)},
		{"": "entries-full", "account": shop, "amount": int64(-5), "fee_of": int64(1)},
		{"": "accounts-full", "account": ann, "currency": "KES", "status": "frozen", "held": int64(10), "available": int64(60)},
		{"": "activity", "account": shop, "kind": "transfer_out", "refund_of": int64(1)},
		{"": "activity", "kind": "hold_open", "currency": "KES", "key": "open", "amount": int64(0), "hold_amount": int64(10), "hold_seconds": int64(9)},
		{"": "activity", "kind": "hold_captured", "currency": "KES", "key": "card", "hold_amount": int64(60)},
		{"": "activity", "kind": "account_frozen", "currency": "KES", "account": ann, "key": "freeze", "status_change": int64(1)},
	} {
		if !slices.ContainsFunc(rows[want[""].(string)], func(row map[string]any) bool {
			for column, value := range want {
				if column != "" && row[column] != value {
					return false
				}
			}
			return true
		}) {
			t.Errorf("no row has %v", want)
		}
	}
	equal(t, Tables[0].Name, "activity-full")
}

func TestActivityOwnsUpToTheWritesThatItOmits(t *testing.T) {
	h, ann, _ := busyShop(t)
	omitted := func() (n int) {
		for key, value := range h.applied {
			if Tables[0].Omits([]byte(key), value) {
				n++
			}
		}
		return n
	}
	equal(t, omitted(), 0)
	h.do(Command{Op: OpImport, Accounts: []Opening{{h.name(3), 700, ""}, {h.name(4), 0, ""}}}, OK)
	equal(t, omitted(), 1)
	h.do(hold(ann, "too much", 1000, 9), InsufficientFunds)
	equal(t, omitted(), 2)
}
