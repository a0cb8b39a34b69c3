package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	h "github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// cleanWorld has one of everything that the API allows.
func cleanWorld() *world {
	w := newWorld()
	w.read(h.ReadPage, 0)
	w.again(w.deposit(alice))
	w.again(w.withdraw(1e9, h.InsufficientFunds))
	reuse := w.again(w.deposit(alice))
	reuse.Purpose, reuse.Amount, reuse.Code = h.Reuse, 8, h.KeyReused
	w.transfer(bob)
	w.transfer(nobody)
	w.withdraw(1, h.CellUnavailable)
	w.withdraw(1, h.StaleEpoch).Stamp = 4
	w.withdraw(1, h.OutcomeUnknown)
	w.post(alice, h.KindWithdrawal, -1, w.withdraw(1, h.NoAnswer).Key, 0)
	w.read(h.ReadBalance, 0).Stamp = 5
	write := w.deposit(alice)
	w.read(h.ReadBalance, 1).Sent = write.Received - ms // They overlap, so either order is right.
	return w
}

// ask looks up or cancels a write's key.
func (w *world) ask(op h.Op, write *h.Attempt, code h.Code) *h.Attempt {
	a := w.answer(h.Request{Op: op, Account: write.Account, Key: write.Key, Purpose: h.Ask}, code)
	if code == h.OK {
		a.Version, a.Balance, a.Digest = write.Version, write.Balance, write.Digest
	}
	return a
}

// hedged returns a deposit that a second attempt overlaps, whose answer is not marked as a replay.
func (w *world) hedged() *h.Attempt {
	first := w.deposit(alice)
	hedge := w.again(first)
	hedge.Sent, hedge.Replayed = first.Received-1, false
	return first
}

func TestCleanRecordPasses(t *testing.T) {
	r := cleanWorld().check(t)
	if !r.Passed() || r.Books.Transfers != 2 || r.Books.Returns != 1 || r.Books.Growth != 20 || r.Failed != 3 {
		t.Errorf("%s: %v; %+v; %+v", r.Verdict(), r.Violations, r.Books, r.Counts)
	}
}

type promises = []check.Promise

// breaches each add one wrong thing to a clean record, and list all that it breaks.
var breaches = []struct {
	name  string
	plant func(w *world)
	want  promises
}{
	{"acknowledged write lost", func(w *world) { w.deposit(alice); w.unpost(alice) }, promises{check.WriteKept}},
	{"acknowledged write changed", func(w *world) { w.deposit(alice); w.last(alice).Text++ }, promises{check.WriteKept}},
	{"write doubled", func(w *world) { w.post(alice, h.KindDeposit, 7, w.deposit(alice).Key, 0) }, promises{check.WriteOnce}},
	{"unknown write applied twice", func(w *world) {
		key := w.withdraw(1, h.OutcomeUnknown).Key
		w.post(alice, h.KindWithdrawal, -1, key, 0)
		w.post(alice, h.KindWithdrawal, -1, key, 0)
	}, promises{check.WriteOnce}},
	{"refused write applied", func(w *world) { w.deposit(alice).Code = h.Overloaded }, promises{check.RefusalFinal}},
	{"stale stamp refused but applied", func(w *world) {
		a := w.deposit(alice)
		a.Stamp, a.Code = 4, h.StaleEpoch
	}, promises{check.RefusalFinal}},
	{"declined write applied", func(w *world) {
		w.post(alice, h.KindWithdrawal, -1, w.withdraw(1, h.InsufficientFunds).Key, 0)
	}, promises{check.RefusalFinal}},
	{"refused write applied, and hidden by a retry", func(w *world) {
		refused := w.deposit(alice)
		w.read(h.ReadBalance, 0)
		w.again(refused)
		refused.Code = h.CellUnavailable
	}, promises{check.WritesInOrder}},
	{"replay differs", func(w *world) { w.again(w.deposit(alice)).Digest++ }, promises{check.SameResult}},
	{"replay not marked", func(w *world) { w.again(w.deposit(alice)).Replayed = false }, promises{check.SameResult}},
	{"a hedge is applied first", func(w *world) { w.hedged().Replayed = true }, nil},
	{"neither of a write and its hedge is marked", func(w *world) { w.hedged() }, promises{check.SameResult}},
	{"a replay comes before the first result", func(w *world) {
		first := w.deposit(alice)
		first.Replayed, w.again(first).Replayed = true, false
	}, promises{check.SameResult}},
	{"decline changes", func(w *world) {
		w.again(w.withdraw(1e9, h.InsufficientFunds)).Code = h.BalanceLimit
	}, promises{check.SameResult}},
	{"reused key accepted", func(w *world) { w.again(w.deposit(alice)).Purpose = h.Reuse }, promises{check.SameResult}},
	{"decline with funds", func(w *world) { w.withdraw(1, h.InsufficientFunds) }, promises{check.FairDecline}},
	{"decline on an old balance", func(w *world) { w.withdraw(w.deposit(alice).Balance, h.InsufficientFunds) }, promises{check.FairDecline}},
	{"decline on a later balance", func(w *world) {
		w.withdraw(200, h.InsufficientFunds)
		w.read(h.ReadBalance, 0)
		w.acknowledge(w.withdraw(200, h.OK), h.KindWithdrawal, -200)
	}, promises{check.FairDecline}},
	{"lookups and cancels that agree", func(w *world) {
		w.ask(h.LookUp, w.again(w.withdraw(1e9, h.InsufficientFunds)), h.InsufficientFunds)
		w.ask(h.Cancel, w.attempts[1], h.OK) // An old entry is no read of the present.
		refused := w.withdraw(1, h.Dropped)
		w.ask(h.LookUp, refused, h.KeyNotFound)
		w.ask(h.Cancel, refused, h.KeyCancelled)
		w.answer(refused.Request, h.KeyCancelled)
		w.answer(refused.Request, h.KeyCancelled)
	}, nil},
	{"cancelled write applied", func(w *world) {
		late := w.withdraw(1, h.OutcomeUnknown)
		w.ask(h.Cancel, late, h.KeyCancelled)
		w.post(alice, h.KindWithdrawal, -1, late.Key, 0)
	}, promises{check.RefusalFinal}},
	{"acknowledged write cancelled", func(w *world) { w.ask(h.Cancel, w.deposit(alice), h.KeyCancelled) }, promises{check.SameResult}},
	{"key cancelled unasked", func(w *world) { w.withdraw(1, h.KeyCancelled) }, promises{check.FairDecline}},
	{"key cancelled by a refused cancel", func(w *world) {
		first := w.withdraw(1, h.OutcomeUnknown)
		w.ask(h.Cancel, first, h.CellUnavailable)
		w.answer(first.Request, h.KeyCancelled)
	}, promises{check.FairDecline}},
	{"cancel forgotten", func(w *world) {
		first := w.withdraw(1, h.OutcomeUnknown)
		w.ask(h.Cancel, first, h.KeyCancelled)
		w.ask(h.LookUp, first, h.KeyNotFound)
	}, promises{check.ReadsSeeWrites}},
	{"lookup misses a write", func(w *world) { w.ask(h.LookUp, w.deposit(alice), h.KeyNotFound) }, promises{check.ReadsSeeWrites}},
	{"lookup gives another entry", func(w *world) { w.ask(h.LookUp, w.deposit(alice), h.OK).Digest++ }, promises{check.SameResult}},
	{"write lost after a lookup showed it", func(w *world) {
		first := w.deposit(alice)
		w.ask(h.LookUp, first, h.OK)
		first.Code = h.OutcomeUnknown
		w.unpost(alice)
	}, promises{check.WriteKept}},
	{"decline of a write that was never let in", func(w *world) {
		w.ask(h.LookUp, w.withdraw(1e9, h.Overloaded), h.InsufficientFunds)
	}, promises{check.RefusalFinal}},
	{"cancel that is not final", func(w *world) { w.ask(h.Cancel, w.withdraw(1, h.OutcomeUnknown), h.KeyNotFound) }, promises{check.WellFormed}},
	{"two sites in one epoch", func(w *world) { w.deposit(alice).Site = siteC }, promises{check.OneWriter}},
	{"served outside the stamp", func(w *world) { w.deposit(alice).Stamp = 4 }, promises{check.Fenced}},
	{"old epoch serves on", func(w *world) { w.deposit(alice).Epoch = 9; w.deposit(alice) }, promises{check.Fenced}},
	{"read misses a write", func(w *world) { w.deposit(alice); w.read(h.ReadBalance, 1) }, promises{check.ReadsSeeWrites}},
	{"read goes back", func(w *world) { w.transfer(nobody); w.read(h.ReadPage, 0); w.read(h.ReadBalance, 1) }, promises{check.ReadsGoForward}},
	{"read of a wrong balance", func(w *world) { w.read(h.ReadBalance, 0).Balance++ }, promises{check.ReadsTrue}},
	{"read of a version that was lost", func(w *world) { w.read(h.ReadBalance, 0).Version++ }, promises{check.ReadsTrue}},
	{"old entry changed after a page showed it", func(w *world) { w.ledgers[alice][10].Text++ }, promises{check.ReadsTrue}},
	{"account vanished", func(w *world) { w.read(h.ReadBalance, 0).Code = h.AccountNotFound }, promises{check.ReadsTrue}},
	{"balance does not follow", func(w *world) { w.last(bob).Balance++ }, promises{check.LedgerAddsUp, check.MoneyConserved}},
	{"gap in versions", func(w *world) { w.last(bob).Version++ }, promises{check.LedgerAddsUp}},
	{"overdraft", func(w *world) { w.acknowledge(w.withdraw(1e6, h.OK), h.KindWithdrawal, -1e6) }, promises{check.LedgerAddsUp}},
	{"entry that nobody sent", func(w *world) { w.post(alice, h.KindDeposit, 1, 0, 0) }, promises{check.NothingInvented}},
	{"entry of another amount", func(w *world) {
		w.post(alice, h.KindWithdrawal, -2, w.withdraw(1, h.OutcomeUnknown).Key, 0)
	}, promises{check.NothingInvented}},
	{"credit lost", func(w *world) { w.transfer(bob); w.unpost(bob) }, promises{check.MoneyConserved, check.TransferOnce}},
	{"credit doubled", func(w *world) { w.post(bob, h.KindTransferIn, 5, w.transfer(bob).Key, alice) }, promises{check.MoneyConserved, check.TransferOnce}},
	{"credit with no debit", func(w *world) {
		w.transfer(bob).Code = h.OutcomeUnknown
		w.unpost(alice)
	}, promises{check.MoneyConserved, check.TransferOnce}},
	{"one credit lost and one unfunded, of equal amounts", func(w *world) {
		w.transfer(bob)
		w.unpost(bob)
		w.transfer(bob).Code = h.OutcomeUnknown
		w.unpost(alice)
	}, promises{check.TransferOnce}},
	{"credited and returned", func(w *world) {
		w.post(alice, h.KindTransferReturn, 5, w.transfer(bob).Key, bob)
	}, promises{check.MoneyConserved, check.TransferOnce}},
	{"return lost", func(w *world) { w.transfer(nobody); w.unpost(alice) }, promises{check.MoneyConserved, check.TransferOnce}},
	{"return doubled", func(w *world) {
		w.post(alice, h.KindTransferReturn, 5, w.transfer(nobody).Key, nobody)
	}, promises{check.MoneyConserved, check.TransferOnce}},
	{"outage beyond the bound", func(w *world) {
		w.scenario.Faults = []check.Fault{{Sites: []string{"a"}, At: time.Second}}
		w.probe(siteB, 2*time.Second, 32*time.Second, h.OK)
	}, promises{check.WritesResume}},
	{"answer from the wrong cell", func(w *world) { w.read(h.ReadBalance, 0).Cell++ }, promises{check.WellFormed}},
	{"answer outside the API", func(w *world) { w.withdraw(1, h.Garbled) }, promises{check.WellFormed}},
	{"stale read on another machine, beyond the skew", func(w *world) {
		w.deposit(alice)
		w.now += check.DefaultSkew
		w.read(h.ReadBalance, 1).Machine = 1
	}, promises{check.ReadsSeeWrites}},
	{"stale read on another machine, within the skew", func(w *world) {
		w.deposit(alice)
		w.read(h.ReadBalance, 1).Machine = 1
	}, nil},
	{"stale read on one of two machines, within the skew", func(w *world) {
		w.deposit(alice).Machine = 1
		w.read(h.ReadBalance, 1).Machine = 1
	}, promises{check.ReadsSeeWrites}},
}

func TestEachBreachIsCaught(t *testing.T) {
	long.Test(t)
	for _, breach := range breaches {
		t.Run(breach.name, func(t *testing.T) {
			t.Parallel()
			w := cleanWorld()
			breach.plant(w)
			r := w.check(t)
			if got := slices.Sorted(maps.Keys(r.Broken)); !slices.Equal(got, breach.want) {
				t.Errorf("broken promises are %v, want %v: %v", got, breach.want, r.Violations)
			}
		})
	}
}

// A long ledger is read many pages at a time.
func TestALongLedgerIsReadWhole(t *testing.T) {
	w := newWorld()
	for range 20_000 {
		w.deposit(alice)
	}
	if r := w.check(t); !r.Passed() || r.Books.Growth != 7*20_000 {
		t.Errorf("%s: %v; %+v", r.Verdict(), r.Violations, r.Books)
	}
	w.ledgers[alice] = slices.Delete(w.ledgers[alice], 5_000, 5_001)
	if r := w.check(t); r.Broken[check.LedgerAddsUp] == 0 {
		t.Errorf("a missing entry broke only %v", r.Broken)
	}
}
