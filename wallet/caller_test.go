package wallet

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
)

// by has a tenant's token of the same name send a command.
func by(tenant string, c Command) Command {
	c.Tenant, c.Caller = tenant, tenant
	if tenant == "" {
		c.Caller = mainCaller
	}
	return c
}

var tenants = []string{"", "shop", "bank"}

func TestTenantsKeysNeverMeet(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 0)
	for _, tenant := range tenants {
		lookUp := by(tenant, Command{Op: OpKeyStatus, Account: ann, Key: "1001"})
		h.do(lookUp, KeyUnused)
		equal(t, h.result(h.Execute(h.tx(), h.stamp(), Inquiry(new(by(tenant, deposit(ann, "1001", 500))).Encode(nil)))).Code, KeyUnused)
		first := h.do(by(tenant, deposit(ann, "1001", 500)), OK)
		equal(t, first.Replayed, false)
		equal(t, h.do(lookUp, OK).Entry, first.Entry)

		successor := by(tenant, deposit(ann, "1001", 500))
		successor.Caller = "successor"
		again := h.do(successor, OK)
		equal(t, [...]any{again.Replayed, again.Entry}, [...]any{true, first.Entry})
	}
	equal(t, h.balance(ann), 1500)

	h.do(by("shop", cancelOf(deposit(ann, "1002", 1))), OK)
	h.do(by("shop", deposit(ann, "1002", 1)), KeyCancelled)
	h.do(by("bank", deposit(ann, "1002", 1)), OK)
	h.do(deposit(ann, "1002", 1), OK)
	balanced(h)
}

func TestNoCommandCanSpellAnotherTenantsKey(t *testing.T) {
	h := newHome(t, 1)
	ann, stored := h.fund(0, 100), cellgate.StoredKey("shop", "k")
	h.do(by("shop", hold(ann, "k", 10, 60)), OK)
	for _, c := range []Command{release(ann, stored), deposit(ann, stored, 1), {Op: OpKeyStatus, Account: ann, Key: stored}, with(withdraw(ann, "w", 1), Terms{Hold: stored})} {
		h.do(c, Invalid)
	}
}

func TestAHoldIsItsTenants(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	for i, tenant := range tenants {
		h.do(by(tenant, release(ann, "auth")), HoldNotFound)
		h.do(by(tenant, with(withdraw(ann, "capture", 1), Terms{Hold: "auth"})), HoldNotFound)
		h.do(by(tenant, hold(ann, "auth", int64(10+i), 60)), OK)
	}
	equal(t, len(h.do(Command{Op: OpHolds, Account: ann}, OK).Holds), 3)
	h.do(by("shop", with(withdraw(ann, "capture", 11), Terms{Hold: "auth"})), OK)
	h.do(release(ann, "auth"), OK)
	balanced(h)
	h.at.Age += MaxHoldSeconds * 1e9
	h.fire()
	h.commit()
	for i, want := range []HoldStatus{HoldReleased, HoldCaptured, HoldExpired} {
		equal(t, h.do(by(tenants[i], Command{Op: OpHoldStatus, Account: ann, Key: "auth"}), OK).Hold.Status, want)
	}
	equal(t, h.account(ann).Held, 0)
	balanced(h)
}

func TestEveryEntryOfATransferHasItsTenantAndCaller(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, platform, nobody := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0), c.name(9)
		a.do(by("shop", with(transfer(ann, "pay", bob, 10), Terms{Fee: Fee{platform, 1}})), OK)
		a.do(by("bank", transfer(ann, "pay", nobody, 20)), OK)
		a.do(by("", transfer(ann, "pay", bob, 30)), OK)
		balanced(a, b, c)
		drain(a, b, c)
		for tenant, want := range map[string]Status{"shop": Completed, "bank": Returned, "": Completed} {
			equal(t, a.do(by(tenant, Command{Op: OpTransferStatus, Account: ann, Key: "pay"}), OK).Transfer.Status, want)
		}
		counts := map[[2]string]int{}
		for id, h := range map[string]*home{ann: a, bob: b, platform: c} {
			for _, e := range h.do(Command{Op: OpEntries, Account: id, Limit: 10}, OK).Entries {
				tenant, _ := cellgate.SplitKey(e.Key)
				counts[[2]string{tenant, e.Caller}]++
			}
		}
		equal(t, counts, map[[2]string]int{{"shop", "shop"}: 4, {"bank", "bank"}: 2, {"", "wallet"}: 2, {}: 1})
	})
}

func TestOnlyItsTenantEndsATransfersDoubt(t *testing.T) {
	m := newMarket(t)
	ann, bob := m.homes[0].fund(0, 100), m.homes[1].name(0)
	pay := transfer(ann, "pay", bob, 60)
	status := by("shop", Command{Op: OpTransferStatus, Account: ann, Key: "pay"})
	m.mustCall(by("shop", pay))
	m = m.restored()
	m.settle()
	m.mustCall(Command{Op: OpOpen, Account: bob})
	m.mustCall(cancelOf(pay))
	equal(t, m.call(by("bank", pay)).Code, InsufficientFunds)
	m.settle()
	equal(t, m.mustCall(status).Transfer.Status, Pending)
	m.mustCall(by("shop", pay))
	balanced(m.homes...)
	m.settle()
	equal(t, [...]any{m.mustCall(status).Transfer.Status, m.ledger(bob)[0].Caller}, [...]any{Completed, "shop"})
	balanced(m.homes...)
}

func TestRowsShowTheTenantApartFromTheKey(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	h.do(by("shop", hold(ann, "auth", 10, 60)), OK)
	h.do(by("shop", with(withdraw(ann, "capture", 10), Terms{Hold: "auth"})), OK)
	h.do(by("", setStatus(ann, "freeze", StatusFrozen)), OK)
	got, activity := map[any][4]any{}, Tables[0]
	for key, value := range h.applied {
		row, err := activity.Row([]byte(key), value)
		must(t, err)
		if cell := func(name string) any { return row[slices.Index(activity.Columns, name)] }; row != nil {
			equal(t, len(row), len(activity.Columns))
			got[cell("kind")] = [4]any{cell("key"), cell("hold"), cell("tenant"), cell("caller")}
		}
	}
	equal(t, got, map[any][4]any{
		"opening": {"", "", "", ""}, "hold_open": {"auth", "", "shop", "shop"}, "hold_captured": {"auth", "", "shop", ""},
		"withdrawal": {"capture", "auth", "shop", "shop"}, "account_frozen": {"freeze", "", "", "wallet"},
	})
}

// b12e7723 made these bytes. They are all that a cluster may write until it is finalized.
func TestBeforeV2TheBytesAreTheReleasedOnes(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	h.at.Version = cellgate.V1
	var got []string
	for _, c := range []Command{transfer(ann, "k", "bob", 5), hold(ann, "h", 5, 60)} {
		h.do(by("", c), OK)
		got = append(got, hex.EncodeToString(c.Encode(nil)))
	}
	for _, key := range [][]byte{ledgerKey(nil, ann, 2), outboxKey(cellgate.Mark{Epoch: 4, Position: 2}), outcomeKey(nil, ann, "h")} {
		got = append(got, hex.EncodeToString(h.applied[string(key)]))
	}
	h.do(by("shop", deposit(ann, "k", 1)), Overloaded)
	h.do(by("shop", cancelOf(deposit(ann, "k", 1))), Overloaded)
	equal(t, got, []string{"0204027537016b0a03626f6200", "020b02753701680a7800", "0309be0104016b03626f620402", "02753703626f62016b0a", "0000400a0000000000000078000600"})
}
