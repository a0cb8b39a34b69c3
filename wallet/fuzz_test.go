package wallet

import (
	"errors"
	"maps"
	"testing"

	"github.com/ferrowise/cellgate"
)

// busyPair returns two cells with a message on its way from a to b.
func busyPair(tb testing.TB) (a, b *home) {
	a, b = newHome(tb, 1), newHome(tb, 2)
	a.do(transfer(a.fund(0, 100), "k", b.fund(0, 0), 3), OK)
	return a, b
}

// fork returns a copy of h for one run of a fuzz test.
func (h *home) fork(t *testing.T) *home {
	c := *h
	c.TB = t
	c.failOver()
	return &c
}

func sampleCommands(ann string) []Command {
	return []Command{
		{Op: OpOpen, Account: ann, Key: "n"}, deposit(ann, "d", 1), withdraw(ann, "w", 1), transfer(ann, "t", "bob", 1),
		{Op: OpImport, Accounts: []Opening{{ID: ann, Balance: 1}}}, {Op: OpAccount, Account: ann},
		{Op: OpEntries, Account: ann, Limit: 5, Before: 9}, {Op: OpTransferStatus, Account: ann, Key: "k"},
		{Op: OpKeyStatus, Account: ann, Key: "k"}, {Op: OpCancel, Account: ann, Key: "c"}, ifVersion(deposit(ann, "v", 1), 2),
		hold(ann, "h", 5, 9), {Op: OpHolds, Account: ann}, {Op: OpHoldStatus, Account: ann, Key: "h"},
		with(transfer(ann, "all", "bob", 2), Terms{Reference: "order", Hold: "h", Override: true, Fee: Fee{"cy", 1}, RefundOf: 1}), release(ann, "h"), setStatus(ann, "s", StatusFrozen),
		{Op: OpStatement, Account: ann, From: 1, Until: 2}, {Op: OpEntries, Account: ann, Limit: 5, After: new(uint64(1))},
		{Op: OpOpen, Account: ann, Currency: "KES"}, {Op: OpNameCurrency, Currency: "KES"}, {Op: OpCurrency},
		payOut(ann, "p", ModeAll, leg("bob", 1), leg("cy", 2)), payOut(ann, "e", ModeEach, leg("bob", 1)), {Op: OpPaymentStatus, Account: ann, Key: "p"}, searchFor(ann, "order", 5),
		{Op: OpOpen, Account: ann, Pocket: "p"}, {Op: OpPockets, Account: ann}, {Op: OpMove, Account: ann, Key: "m", ToPocket: "p", Amount: 1},
		{Op: OpSetPolicy, Account: ann, Key: "p", Policy: PolicyChange{Policy{5, 5, true}, true, true}},
		with(withdraw(ann, "f", 9999), Terms{Force: true}), {Op: OpAdjust, Account: ann, Key: "a", Amount: 2, Terms: Terms{Hold: "h"}},
	}
}

func FuzzCommand(f *testing.F) {
	a, _ := busyPair(f)
	for _, c := range sampleCommands(a.name(0)) {
		f.Add(c.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		h := a.fork(t)
		var c Command
		if result, err := h.Query(h.applied, command); len(result) > 0 || err != nil || c.Decode(command) != nil || !c.Wait {
			if _, stands := errors.AsType[cellgate.Unfired](err); stands {
				err = nil
			}
			h.result(result, err)
		}
		if h.result(h.Execute(h.end, h.stamp(), command)).Code == Invalid {
			equal(t, h.end, h.applied)
		}
		h.commit()
		equal(t, h.audit().Problems, nil)
	})
}

func FuzzResult(f *testing.F) {
	a, _ := busyPair(f)
	for _, c := range append(sampleCommands(a.name(0)), Command{}) {
		r := a.start(c)
		f.Add(r.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, buf []byte) {
		var first, second Result
		if first.Decode(buf) == nil {
			must(t, second.Decode(first.Encode(nil)))
			equal(t, second, first)
		}
	})
}

func FuzzBatchAndAck(f *testing.F) {
	a, b := busyPair(f)
	receiver := *b
	f.Add(a.batch(b))
	f.Add(b.receive(a, a.batch(b)))
	f.Fuzz(func(t *testing.T, body []byte) {
		a, b := a.fork(t), receiver.fork(t)
		first := b.receive(a, body)
		once := maps.Clone(b.end)
		equal(t, b.receive(a, body), first)
		equal(t, b.end, once)
		a.settle(b, body)
		a.commit()
		equal(t, append(a.audit().Problems, b.audit().Problems...), nil)
	})
}

// A damaged record may give an error or a problem, but never a panic.
func FuzzStoredRecord(f *testing.F) {
	a, _ := busyPair(f)
	for key, value := range a.applied {
		f.Add([]byte(key), value)
	}
	commands := sampleCommands(a.name(0))
	f.Fuzz(func(_ *testing.T, key, value []byte) {
		state := maps.Clone(a.applied)
		state.Put(key, value)
		_, _ = Audit(a.id, state)
		m, err := Open(a.id, state)
		for i := 0; err == nil && i < len(commands); i++ {
			_, _ = m.Query(state, commands[i].Encode(nil))
			_, err = m.Execute(state, a.at, commands[i].Encode(nil))
		}
	})
}
