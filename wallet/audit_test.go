package wallet

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestAuditCatchesPlantedFaults(t *testing.T) {
	for want, plant := range map[string]func(a, b *home, ann string){
		"does not lead to what follows": func(a, _ *home, ann string) {
			a.tables.Put(accountKey(nil, ann), (&account{balance: 91, version: 3, unixMicro: 99}).code)
		},
		"does not start from nothing": func(a, _ *home, ann string) { a.end.Delete(ledgerKey(nil, ann, 1)) },
		"has no ledger": func(a, _ *home, _ string) {
			a.tables.Put(accountKey(nil, a.name(5)), (&account{balance: 1}).code)
		},
		"belongs to cell 2":           func(a, b *home, _ string) { a.tables.Put(accountKey(nil, b.name(5)), new(account).code) },
		"keys do not match":           func(a, _ *home, ann string) { a.end.Delete(outcomeKey(nil, ann, "first")) },
		"the outbox's low-water mark": func(a, _ *home, _ string) { a.putMark([]byte{tableLowWater}, cellgate.Mark{Epoch: 99}) },
		"message 4/9 has no ": func(a, b *home, ann string) {
			m := message{from: ann, to: b.name(0), key: "x", amount: 1}
			a.outbox.Send(cellgate.Stamp{Mark: cellgate.Mark{Epoch: 4, Position: 9}}, m.envelope(nil), a.tables.Encode(m.code))
		},
		"credited 6 in 2": func(_, b *home, ann string) { // twice
			b.credit(&message{from: ann, to: b.name(0), key: "first", amount: 3}, b.at)
			b.credits.save(&b.tables)
		},
		"took back 3 in 1": func(a, b *home, ann string) { // credited and returned
			a.giveBack(ann, 2, AccountNotFound, a.at)
		},
		"delivered 10 in 2": func(a, b *home, _ string) { // skipped
			b.putMark([]byte{tableCursor, byte(a.id)}, a.at.Mark)
		},
	} {
		t.Run(want, func(t *testing.T) {
			a, b := newHome(t, 1), newHome(t, 2)
			ann, bob := a.fund(0, 100), b.fund(0, 0)
			a.do(transfer(ann, "first", bob, 3), OK)
			a.deliver(b)
			a.do(transfer(ann, "second", bob, 7), OK)
			equal(t, balanced(a, b).InFlight, MoneyOf(7))
			plant(a, b, ann)
			a.commit()
			b.commit()
			if got := strings.Join(Reconcile([]Totals{a.audit(), b.audit()}).Problems, "\n"); !strings.Contains(got, want) {
				t.Errorf("problems are %q", got)
			}
		})
	}
}

func TestStatesOfDifferentMomentsAreSkewed(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	earlyA, earlyB := a.audit(), b.audit()
	a.do(transfer(ann, "k", bob, 3), OK)
	a.deliver(b)
	for _, cells := range [][]Totals{{earlyA, b.audit()}, {a.audit(), earlyB}, {a.audit()}} {
		books := Reconcile(cells)
		equal(t, books.Skewed, 1)
		equal(t, books.Problems, nil)
	}
}

func TestTotalsPassThroughJSONBeyond64Bits(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	a.do(transfer(a.fund(0, 9), "k", b.name(0), 3), OK)
	totals := a.audit()
	for range 3000 {
		totals.In, totals.Out = totals.In.Add(MoneyOf(MaxBalance)), totals.Out.Add(MoneyOf(-MaxBalance))
	}
	equal(t, totals.In.String(), "27021597764222973009")
	equal(t, totals.Out.String(), "-27021597764222973000")
	text, err := json.Marshal(totals)
	must(t, err)
	var back Totals
	must(t, json.Unmarshal(text, &back))
	equal(t, back, totals)
}
