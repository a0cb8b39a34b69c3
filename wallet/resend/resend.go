// Package resend brings a restored wallet back to where its callers left the lost one, from their own records.
//
// A decline is final, so the requests cannot simply be repeated: a withdrawal that is sent before the transfer which
// paid for it has landed is lost for good. Send repeats each once the ledgers allow it, and corrects by further
// transfers what has ended otherwise than it did.
//
// It keeps no state of its own. Every write has a key that follows from the files or from earlier keys, and every
// step first asks what its key has. So it can be interrupted anywhere, and run again.
package resend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	// atOnce covers the round trips between sites, and is far below what overloads a cluster.
	atOnce = 128
	// settleFor outlasts a failover that is followed by another.
	settleFor, settlePause = 2 * time.Minute, 50 * time.Millisecond
)

// Target is a restored cluster.
type Target struct {
	// Client returns one that has the token with a name. It may be called concurrently.
	Client func(token string) *client.Client
	// Restore tells this restore from any other whose keys the cluster may have. It is up to 32 letters and digits.
	Restore string
	// EndedAt returns the earliest time from which any partial cut lacked the entries of an account's cell, or else zero.
	// It is 1 µs after the Unix epoch if the cell was given up. It may be called concurrently.
	EndedAt func(ctx context.Context, account string) (time.Time, error)
}

// run is one call of Send.
type run struct {
	*Log
	Target
	// bank has the wallet token, which reads accounts and makes the corrections.
	bank     teller
	accounts map[string]*account
	// feeLines counts the requests whose fees look alike.
	feeLines map[feeLook]int

	// correcting has corrections take turns, since two that share an account could count on the same money.
	correcting sync.Mutex

	mu     sync.Mutex
	report Report
	// ledgers is guarded by mu too, and so is corrections, the run's own transfers.
	ledgers     map[string]*ledger
	corrections []*request
}

func (x *run) teller(token string) teller { return teller{x.Client(token)} }

// Send repeats the requests. After an error the Report is incomplete, and Send can be called again with the same files.
func (l *Log) Send(ctx context.Context, t Target) (*Report, error) {
	l.infer()
	x := &run{Log: l, Target: t, bank: teller{t.Client(walletToken)}, accounts: map[string]*account{}, ledgers: map[string]*ledger{}}
	var err error
	for _, step := range []func(context.Context) error{x.open, x.survey, x.free, x.lower, x.endFlights, x.readStrays, x.correctCut, x.pay, x.mendCorrections, x.finish} {
		err = step(ctx)
		if err != nil {
			break
		}
	}
	x.report.sort()
	return &x.report, err
}

// each works on many items side by side, until one fails.
func each[T any](ctx context.Context, items []T, work func(context.Context, T) error) error {
	all, running := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	for i := 0; i < len(items) && running.Err() == nil; i++ {
		all.Go(func() error { return work(running, items[i]) })
	}
	return cmp.Or(all.Wait(), ctx.Err())
}

// eachRequest is each, with an error that names the line.
func eachRequest(ctx context.Context, requests []*request, work func(context.Context, *request) error) error {
	return each(ctx, requests, func(ctx context.Context, r *request) error { return r.blame(work(ctx, r)) })
}

func (r *request) blame(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", r.place, err)
	}
	return nil
}

func (x *run) eachAccount(ctx context.Context, work func(*account, context.Context) error) error {
	return each(ctx, slices.Collect(maps.Values(x.accounts)), func(ctx context.Context, a *account) error {
		if err := work(a, ctx); err != nil {
			return fmt.Errorf("account %s: %w", quoted(a.id), err)
		}
		return nil
	})
}

// open repeats the namings, imports and openings. An account is as its first one left it, so those that are known to have made it go first.
func (x *run) open(ctx context.Context) error {
	var turns [9][]*request
	for _, r := range x.setup {
		turn := 5
		switch {
		case r.Op == wallet.OpNameCurrency && r.fate == applied:
			turn = 0
		case r.Op == wallet.OpNameCurrency:
			turn = 1
		case r.created || r.Op == wallet.OpImport && r.fate == applied:
			turn = 2
		case r.Op == wallet.OpImport:
			turn = 3
		case r.Currency != "":
			turn = 4
		}
		if r.Pocket != "" { // They follow their accounts, in the same order.
			turn = map[int]int{2: 6, 4: 7, 5: 8}[turn]
		}
		turns[turn] = append(turns[turn], r)
	}
	for _, turn := range turns {
		if err := eachRequest(ctx, turn, x.setUp); err != nil {
			return err
		}
	}
	return nil
}

func (x *run) setUp(ctx context.Context, r *request) (err error) {
	switch c := x.Client(r.setupToken()); {
	case r.Op == wallet.OpNameCurrency:
		// A cell that lacks the name would return a transfer between an account that states it and one that does not.
		err = await(ctx, "the currency's name", func() (bool, error) {
			pending, err := c.NameCurrency(ctx, r.Currency)
			return pending == 0, err
		})
	case r.Op == wallet.OpOpen:
		_, err = teller{c}.open(ctx, r.Account, r.Currency)
	case len(r.Accounts) > 0:
		var batch []client.Opening
		for _, o := range r.Accounts {
			batch = append(batch, client.Opening(o))
		}
		var result client.Imported
		result, err = c.ImportBatch(ctx, batch)
		if len(result.Conflicts) > 0 && r.fate == applied {
			x.note(r, Lost, "the import finds %d accounts opened otherwise, such as %q", len(result.Conflicts), result.Conflicts[0].ID)
		}
	}
	if r.fate != applied {
		return ignore(err, client.ErrCurrencyMismatch, client.ErrAccountNotFound, client.ErrAccountClosed, client.ErrPocketLimit)
	}
	return err
}

func ignore(err error, harmless ...error) error {
	if slices.ContainsFunc(harmless, func(e error) bool { return errors.Is(err, e) }) {
		return nil
	}
	return err
}

// survey looks up every key and account. It stops the run if an account that took part in a payment is missing,
// since its currency cannot be guessed, and whatever relied on the payment would get an advance.
func (x *run) survey(ctx context.Context) error {
	err := eachRequest(ctx, x.keyed, func(ctx context.Context, r *request) (err error) {
		r.now, err = x.teller(r.token).lookUp(ctx, r.Account, r.Key)
		if r.Op == 0 && r.now.Status == client.Applied { // Its line may have asked beneath any pocket.
			r.Account = wallet.LedgerName(ownerOf(r.Account), r.now.Pocket)
		}
		return ignore(err, client.ErrKeyNotFound)
	})
	if err != nil {
		return err
	}
	for _, r := range x.keyed {
		for _, id := range append(r.touches(), r.now.Entry.Counterparty, r.now.Entry.Fee.To) {
			if id != "" {
				x.addAccount(id)
			}
		}
		if a := x.accounts[r.Account]; r.unsettles() {
			a.unsettled, a.hasPolicies = true, a.hasPolicies || r.Op == wallet.OpSetPolicy
		}
		if r.Op == wallet.OpAdjust && r.fate == applied {
			x.accounts[r.Account].adjustments = append(x.accounts[r.Account].adjustments, r)
		}
	}
	if err := x.eachAccount(ctx, (*account).survey); err != nil {
		return err
	}
	x.countFeeLines()
	var missing []error
	for _, r := range x.keyed {
		for _, id := range r.parties(true) {
			if a := x.accounts[id]; r.Op != 0 && r.fate == applied && !a.exists && !a.missed && len(missing) < maxMistakes {
				a.missed, missing = true, append(missing, fmt.Errorf("%s: account %s does not exist: open or import it, or add the request that did", r.place, quoted(id)))
			}
		}
	}
	if len(missing) > 0 {
		return errors.Join(missing...)
	}
	return eachRequest(ctx, x.keyed, x.refuseDouble)
}

func (x *run) addAccount(id string) *account {
	if x.accounts[id] == nil {
		a := &account{run: x, id: id}
		x.accounts[id] = a
		a.owner = x.addAccount(ownerOf(id))
	}
	return x.accounts[id]
}

// refuseDouble stops at an answered payment that the ledger has already, but otherwise than its line says. Sending it would pay twice.
func (x *run) refuseDouble(ctx context.Context, r *request) error {
	switch e := r.now.Entry; {
	case !r.owed():
		return nil
	case r.taken() && r.now.Payment != nil:
		return fmt.Errorf("this key has already made another payment, of %d to several payees: correct the line, or remove it", r.now.Payment.Amount)
	case r.taken() && e.Version != 0:
		return fmt.Errorf("this key has already made another payment, a %s of %d at version %d: correct the line, or remove it", e.Kind, e.Amount, e.Version)
	case r.now.Status != "" || r.version == 0 || r.version > x.accounts[r.Account].version:
		return nil
	}
	page, err := x.bank.entries(ctx, r.Account, client.Page{Limit: 1, Before: r.version + 1})
	if err != nil || len(page) == 0 {
		return err
	}
	// An earlier run may have given that version to another tenant's line with the same key.
	e := page[0]
	if other := x.byKey[keyID{ownerOf(r.Account), e.Tenant, e.Key}]; e.Key == r.Key && r.made(e) && (other == nil || other.Op == 0 || other.version == r.version) {
		return fmt.Errorf("the ledger has this payment at version %d in tenant %s, but token %q is in tenant %s here, where it would miss its keys; if they are two payments, add the other's line",
			e.Version, cmp.Or(e.Tenant, cellgate.MainTenant), r.token, cmp.Or(r.Tenant, cellgate.MainTenant))
	}
	return nil
}

// free keeps what took no money from taking any, frees the money of holds that had ended, and repeats the reopenings.
func (x *run) free(ctx context.Context) error {
	return eachRequest(ctx, x.keyed, func(ctx context.Context, r *request) error {
		switch {
		case r.ended == released || r.ended == expired:
			if err := x.cancel(ctx, r); err != nil || r.now.Hold.Key == "" {
				return err
			}
			_, err := x.teller(r.token).release(ctx, r.Account, r.Key)
			return err
		// Nobody knows where one of the last two came among the payments, which it could now decline.
		case r.fate == declined || r.cameToNothing(), r.fate == unanswered && (r.Op == wallet.OpSetPolicy || r.Op == wallet.OpAdjust):
			return x.cancel(ctx, r)
		case r.Op == wallet.OpSetStatus && r.Status == wallet.StatusOpen && r.fate == applied && r.now.Status == "":
			// An earlier run's thaw ends first, or its freeze would undo this.
			if err := x.accounts[r.Account].owner.refreeze(ctx); err != nil {
				return err
			}
			return x.send(ctx, r, r.Command)
		}
		return nil
	})
}

func (x *run) lower(ctx context.Context) error { return x.eachAccount(ctx, (*account).lowerHolds) }

// cancel takes a key that has no result.
func (x *run) cancel(ctx context.Context, r *request) (err error) {
	if r.now.Status != "" {
		return nil
	}
	r.now, err = x.teller(r.token).cancel(ctx, r.Account, r.Key)
	x.count(&x.report.Cancelled, err)
	return err
}

// send makes a write under the request's own key, unless that has a result.
func (x *run) send(ctx context.Context, r *request, c wallet.Command) (err error) {
	if r.now.Status != "" {
		return nil
	}
	r.now, err = x.teller(r.token).write(ctx, c)
	x.count(&x.report.Sent, err)
	return err
}

// finish takes the advances back, and leaves each account with the holds and the status that it had.
func (x *run) finish(ctx context.Context) error {
	for _, r := range x.keyed {
		a := x.accounts[r.Account]
		switch {
		case r.fate == declined:
		case r.Op == wallet.OpHold && r.ended == "":
			a.holds = append(a.holds, r)
		case r.Op == wallet.OpSetStatus:
			a.owner.noteStatus(r)
		}
	}
	err := x.eachAccount(ctx, (*account).finish)
	if err == nil {
		err = x.eachAccount(ctx, (*account).finishStatus)
	}
	for _, r := range x.keyed {
		if err == nil {
			x.review(r)
		}
	}
	return err
}
