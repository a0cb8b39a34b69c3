package check_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
	h "github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	siteA h.Site = iota + 1
	siteB
	siteC
	ms = time.Millisecond
)

var (
	alice, bob, nobody = h.Users.Account(1), h.Users.Account(2), h.Missing.Account(1)
	probeAccount       = h.ProbeAccounts(nil)[7]
)

// world is a made-up run: the attempts that clients recorded, and the ledgers.
// Its methods keep the two consistent, so that a test can break one thing.
type world struct {
	attempts []*h.Attempt
	ledgers  map[h.Account][]h.Entry
	scenario check.Scenario
	now      time.Duration
	keys     uint64
}

func newWorld() *world {
	w := &world{ledgers: map[h.Account][]h.Entry{}}
	for range 30 {
		w.post(alice, h.KindDeposit, 10, 0, 0)
		w.post(bob, h.KindDeposit, 10, 0, 0)
	}
	return w
}

func (w *world) last(a h.Account) *h.Entry {
	if ledger := w.ledgers[a]; len(ledger) > 0 {
		return &ledger[len(ledger)-1]
	}
	return &h.Entry{}
}

func (w *world) post(a h.Account, kind h.Kind, amount int64, key h.Key, other h.Account) h.Entry {
	last := w.last(a)
	e := h.Entry{Version: last.Version + 1, Kind: kind, Amount: amount, Balance: last.Balance + amount, Key: key, Counterparty: other}
	w.ledgers[a] = append(w.ledgers[a], e)
	return e
}

func (w *world) unpost(a h.Account) { w.ledgers[a] = w.ledgers[a][:len(w.ledgers[a])-1] }

// answer records an attempt that takes 10 ms, and begins 10 ms after the last ended.
func (w *world) answer(r h.Request, code h.Code) *h.Attempt {
	if r.Op.Writes() && r.Key == 0 {
		w.keys++
		r.Key = h.NewKey(0, w.keys)
	}
	w.now += 20 * ms
	r.Due = w.now
	a := &h.Attempt{
		Request: r, Answer: h.Answer{Code: code, Epoch: 5, Cell: r.Account.Cell(nil), Site: siteA},
		From: siteB, Sent: w.now, Received: w.now + 10*ms,
	}
	w.attempts = append(w.attempts, a)
	return a
}

func (w *world) acknowledge(a *h.Attempt, kind h.Kind, amount int64) *h.Attempt {
	e := w.post(a.Account, kind, amount, a.Key, a.Other)
	a.Version, a.Balance, a.Digest = e.Version, e.Balance, h.Fold(0, e)
	return a
}

func (w *world) deposit(to h.Account) *h.Attempt {
	return w.acknowledge(w.answer(h.Request{Op: h.Deposit, Account: to, Amount: 7}, h.OK), h.KindDeposit, 7)
}

func (w *world) withdraw(amount int64, code h.Code) *h.Attempt {
	return w.answer(h.Request{Op: h.Withdraw, Account: alice, Amount: amount}, code)
}

func (w *world) transfer(to h.Account) *h.Attempt {
	a := w.acknowledge(w.answer(h.Request{Op: h.Transfer, Account: alice, Other: to, Amount: 5}, h.OK), h.KindTransferOut, -5)
	w.answer(h.Request{Op: h.Notice, Account: to, Other: alice, Amount: 5, Key: a.Key}, h.OK)
	if to == nobody {
		w.post(alice, h.KindTransferReturn, 5, a.Key, to)
	} else {
		w.post(to, h.KindTransferIn, 5, a.Key, alice)
	}
	return a
}

func (w *world) again(first *h.Attempt) *h.Attempt {
	a := w.answer(first.Request, first.Code)
	a.Answer, a.Try = first.Answer, first.Try+1
	a.Replayed = true
	return a
}

// read reads alice's account as it was so many entries ago.
func (w *world) read(op h.Op, ago int) *h.Attempt {
	a, ledger := w.answer(h.Request{Op: op, Account: alice}, h.OK), w.ledgers[alice]
	ledger = ledger[:len(ledger)-ago]
	a.Version, a.Balance = ledger[len(ledger)-1].Version, ledger[len(ledger)-1].Balance
	for _, e := range slices.Backward(ledger[len(ledger)-h.PageSize:]) {
		a.Digest = h.Fold(a.Digest, e)
	}
	return a
}

func (w *world) probe(from h.Site, sent, received time.Duration, code h.Code) {
	a := w.answer(h.Request{Op: h.Deposit, Account: probeAccount, Amount: 1, Purpose: h.Probe}, code)
	if a.From, a.Due, a.Sent, a.Received = from, sent, sent, received; code == h.OK {
		w.acknowledge(a, h.KindDeposit, 1)
	}
}

func (*world) Settle(context.Context) error { return nil }

func (*world) Close() {}

func (*world) Ask(context.Context, []commerce.Request) ([]commerce.Answer, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) Page(_ context.Context, _ h.Run, a h.Account, limit int, before uint64) (page []h.Entry, _ error) {
	for _, e := range slices.Backward(w.ledgers[a]) {
		if len(page) < limit && (before == 0 || e.Version < before) {
			page = append(page, e)
		}
	}
	return page, nil
}

// options writes the record, with a client for each machine that the attempts name.
func (w *world) options(t *testing.T) check.Options {
	t.Helper()
	dir, machines := t.TempDir(), 1
	for _, a := range w.attempts {
		machines = max(machines, int(a.Machine)+1)
	}
	for machine := range machines {
		out, err := h.Create(dir, machine, nil)
		must(t, err)
		for _, site := range []string{"a", "b", "c"} {
			out.Site([]byte(site))
		}
		for _, a := range w.attempts {
			if int(a.Machine) == machine {
				out.Add(a)
			}
		}
		must(t, out.Close(h.Client{Run: "run-", Index: machine, Count: machines, Machine: string(rune('m' + machine))}))
	}
	return check.Options{Dir: dir, Ledgers: w, Scenario: w.scenario}
}

func (w *world) check(t *testing.T) *check.Report {
	t.Helper()
	report, err := check.Run(t.Context(), w.options(t))
	must(t, err)
	return report
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
