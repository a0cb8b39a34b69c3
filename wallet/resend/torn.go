package resend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// A partial cut lacks the last entries of some cells, and so has torn transfers. A credit whose debit is lost is a stray,
// and comes a second time when its request is sent again. A debit whose credit is lost shows as completed all the same.
// So wherever a request meets such a cell, the payee's ledger is compared with the payer's key, and a deposit or
// a withdrawal of the run's own makes up the difference.

// clockMargin is how far a payee's clock may have been behind its payer's.
const clockMargin = time.Hour

// untraced is the ending of a fee that has left its sender, and is neither back nor in the ledger of a cell that ends early.
const untraced = "untraced"

func (a *account) endsEarly() bool { return !a.endedAt.IsZero() }

// share is what a request gives one payee.
type share struct {
	payee  *account
	credit creditID
	amount int64
	fee    wallet.Fee
	// leg counts from 1, and is 0 for a transfer.
	leg int
}

// tornShares returns those that a partial cut may have torn.
func (x *run) tornShares(r *request) (shares []share) {
	add := func(to string, amount int64, fee wallet.Fee, leg int) {
		id := creditID{r.Account, r.Tenant, creditKey(&client.Entry{Key: r.Key, Leg: leg}), false}
		if payee := x.accounts[to]; payee != nil && payee.exists && (payee.endsEarly() || x.accounts[r.Account].endsEarly()) {
			shares = append(shares, share{payee, id, amount, fee, leg})
		}
	}
	if e := r.now.Entry; r.Op == wallet.OpTransfer {
		add(r.To, r.Amount, r.Fee, 0)
	} else if r.Op == 0 && r.debited() {
		add(e.Counterparty, -e.Amount, wallet.Fee(e.Fee), 0)
	}
	_, legs := r.legs()
	for i, l := range legs {
		add(wallet.LedgerName(l.To, l.Pocket), l.Amount, wallet.Fee{}, i+1)
	}
	return shares
}

// mendTorn leaves each payee with what the request's key says that it was paid.
func (x *run) mendTorn(ctx context.Context, r *request) error {
	if r.now.Status == "" {
		return nil
	}
	for _, s := range x.tornShares(r) {
		paidAfter, paid, err := x.paid(ctx, r, s)
		if err == nil && paid {
			err = x.mendLostCredit(ctx, r, s, paidAfter)
		}
		if err == nil {
			err = x.mendStrayCredit(ctx, r, s, paid)
		}
		if err == nil {
			err = x.mendStrayFees(ctx, r, s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// paid waits for a share to end. It reports whether the payer's cell has it as completed, and a time before its debit.
func (x *run) paid(ctx context.Context, r *request, s share) (after time.Time, _ bool, _ error) {
	if e := r.now.Entry; s.leg == 0 {
		if !r.debited() || e.Counterparty != s.payee.id || wallet.LedgerName(ownerOf(r.Account), r.now.Pocket) != r.Account {
			return after, false, nil
		}
		now, err := x.settle(ctx, x.teller(r.token), r.Account, e, nil)
		return e.Time, now.transfer == completed, err
	}
	if r.now.Payment == nil {
		return after, false, nil
	}
	p, err := x.settlePayment(ctx, r, false)
	if err != nil || s.leg > len(p.Legs) {
		return after, false, err
	}
	page, err := x.bank.entries(ctx, r.Account, client.Page{Limit: 1, Before: p.Version + 1})
	if len(page) > 0 {
		after = page[0].Time
	}
	l := p.Legs[s.leg-1]
	return after, l.Status == client.Completed && wallet.LedgerName(l.To, l.Pocket) == s.payee.id, err
}

// mendLostCredit deposits a completed share that is not in its payee's ledger, and the fee that this would have sent on.
func (x *run) mendLostCredit(ctx context.Context, r *request, s share, paidAfter time.Time) error {
	const why = "the partial cut has the debit without its credit"
	_, err := x.ledgerOf(s.payee.id).find(ctx, paidAfter.Add(-clockMargin), s.credit)
	if !errors.Is(err, errNoCredit) || r.Op != 0 && r.taken() {
		return ignore(err, errNoCredit)
	}
	if mode, _ := r.legs(); mode == client.All {
		x.note(r, Lost, "%s of %d to %q; a payment of all legs may make that again by itself, so run again in two minutes before you deposit it", why, s.amount, s.payee.id)
		return nil
	}
	if to := x.accounts[s.fee.To]; to != nil && to.exists && r.ended != returned && r.feeEnded != returned {
		if err := x.book(ctx, r, why, to, ownKey(r.id(), "torn-fee"), s.fee.Amount); err != nil {
			return err
		}
		s.amount -= s.fee.Amount
	}
	return x.book(ctx, r, why, s.payee, ownKey(r.id(), fmt.Sprint("torn-", s.leg)), s.amount)
}

// mendStrayCredit withdraws a credit that no debit stands for, and the fee that it sent on.
func (x *run) mendStrayCredit(ctx context.Context, r *request, s share, paid bool) error {
	const why = "the partial cut has a credit without its debit"
	payer := x.accounts[r.Account]
	if !payer.endsEarly() {
		return nil
	}
	credits, err := x.ledgerOf(s.payee.id).findAll(ctx, payer.endedAt.Add(-clockMargin), s.credit)
	if err != nil || len(credits) == 0 || paid && len(credits) == 1 {
		return err
	}
	stray := credits[0]
	if to := x.accounts[stray.Fee.To]; to != nil {
		ended, err := x.settleFee(ctx, s.payee.id, to.id, stray, false)
		if err == nil && ended == completed {
			err = x.book(ctx, r, why, to, ownKey(r.id(), "stray-fee"), -stray.Fee.Amount)
		}
		if err != nil {
			return err
		}
		if ended != returned {
			stray.Amount -= stray.Fee.Amount
		}
	}
	return x.book(ctx, r, why, s.payee, ownKey(r.id(), fmt.Sprint("stray-", s.leg)), -stray.Amount)
}

// mendStrayFees withdraws the fees that were sent on from credits which are lost. Those of two payers who used one key
// cannot be told apart, so the withdrawal's key follows from the fee's entry.
func (x *run) mendStrayFees(ctx context.Context, r *request, s share) error {
	to := x.accounts[s.fee.To]
	if to == nil || !s.payee.endsEarly() {
		return nil
	}
	fees, err := x.ledgerOf(to.id).findAll(ctx, s.payee.endedAt.Add(-clockMargin), creditID{s.payee.id, r.Tenant, r.Key, true})
	for i := 0; i < len(fees) && err == nil; i++ {
		var stray bool
		stray, err = x.isStrayFee(ctx, r, s.payee, fees[i], fees[i+1:])
		if stray {
			key := ownKey(keyID{to.id, r.Tenant, r.Key}, fmt.Sprint("stray-", fees[i].Version))
			err = x.book(ctx, r, "the partial cut has a fee without the credit that bore it", to, key, -fees[i].Amount)
		}
	}
	return err
}

// isStrayFee goes by the entry that the fee names. A lost one's version may since have gone to any other, or to the same credit made again.
func (x *run) isStrayFee(ctx context.Context, r *request, payee *account, fee client.Entry, later []client.Entry) (bool, error) {
	page, err := x.bank.entries(ctx, payee.id, client.Page{Limit: 1, Before: fee.FeeOf + 1})
	if err != nil || len(page) == 0 {
		return err == nil, err
	}
	e, book := page[0], x.ledgerOf(payee.id)
	if e.Version != fee.FeeOf || e.Kind != client.KindTransferIn || e.Key != r.Key || e.Tenant != r.Tenant || e.Fee.Amount != fee.Amount ||
		slices.ContainsFunc(later, func(l client.Entry) bool { return l.FeeOf == fee.FeeOf }) {
		return true, nil
	}
	return book.search(ctx, e.Time, func() bool { return book.feesBack[e.Version] })
}

// book deposits an amount, or withdraws a negative one.
func (x *run) book(ctx context.Context, r *request, why string, a *account, key string, amount int64) error {
	if amount == 0 {
		return nil
	}
	x.correcting.Lock()
	defer x.correcting.Unlock()
	c := wallet.Command{Op: wallet.OpDeposit, Account: a.id, Key: key, Amount: amount, Terms: wallet.Terms{Reference: r.Key}}
	if amount < 0 {
		c.Op, c.Amount, c.Override = wallet.OpWithdraw, -amount, true
	}
	_, err := x.makeOwn(ctx, r, why, c, func() (_ wallet.Command, ready bool, err error) {
		if amount < 0 {
			ready, err = a.covers(ctx, -amount, true)
		} else {
			ready = true
			_, err = a.ready(ctx, true)
		}
		return c, ready, err
	})
	return err
}
