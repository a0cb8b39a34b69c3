package resend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// A partial cut lacks the last entries of some cells, and so has torn transfers. A credit whose debit is lost is a stray,
// and comes a second time when its request is sent again. A debit whose credit is lost shows as completed all the same.
// So wherever a request meets such a cell, the payee's ledger is compared with the payer's key, and a deposit or
// a withdrawal of the run's own makes up the difference. A further restore can tear the same request again: see spec/partial.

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
	// orphans is filled in only for mendCredits.
	orphans orphans
}

// tornShares returns those that a partial cut may have torn.
func (x *run) tornShares(r *request) (shares []share) {
	add := func(to string, amount int64, fee wallet.Fee, leg int) {
		id := creditID{r.Account, r.Tenant, creditKey(&client.Entry{Key: r.Key, Leg: leg}), false}
		if payee := x.accounts[to]; payee != nil && payee.exists && (payee.endsEarly() || x.accounts[r.Account].endsEarly()) {
			shares = append(shares, share{payee: payee, credit: id, amount: amount, fee: fee, leg: leg})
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
		var err error
		s.orphans, err = x.orphansOf(ctx, r, s)
		if err != nil {
			return err
		}
		if err := x.mendCredits(ctx, r, s); err != nil {
			return err
		}
		if err := x.withdrawOrphans(ctx, r, s); err != nil {
			return err
		}
	}
	return nil
}

// mendCorrections mends the run's own transfers, of which an earlier run may have made any before a partial cut.
func (x *run) mendCorrections(ctx context.Context) error {
	if err := eachRequest(ctx, x.corrections, x.mendTorn); err != nil {
		return err
	}
	return eachRequest(ctx, x.keyed, x.mendUnneeded)
}

// mendUnneeded withdraws the credit of any correction whose debit is lost, and which this run has had no cause to make again.
func (x *run) mendUnneeded(ctx context.Context, r *request) (err error) {
	mend := func(correction string, from, to *account) {
		if err != nil || from == nil || to == nil || !from.endsEarly() || !from.exists || !to.exists {
			return
		}
		own := &request{Command: wallet.Command{Account: from.id, Key: ownKey(r.id(), correction)}, place: r.place, token: walletToken}
		_, err = x.bank.lookUp(ctx, own.Account, own.Key)
		if errors.Is(err, client.ErrKeyNotFound) {
			err = x.mendCredits(ctx, own, share{payee: to, credit: creditID{own.Account, "", own.Key, false}})
		}
	}
	for _, s := range x.tornShares(r) {
		mend(ofLeg(again, s.leg), x.accounts[r.Account], s.payee)
		mend(ofLeg(back, s.leg), s.payee, x.accounts[r.Account])
	}
	mend(feeAgain, x.accounts[r.To], x.accounts[r.Fee.To])
	mend(feeBack, x.accounts[r.Fee.To], x.accounts[r.To])
	return err
}

// mendCredits leaves the payee with one credit of a share that was paid, and none of another. The newest is the one that stays.
func (x *run) mendCredits(ctx context.Context, r *request, s share) error {
	paidAfter, paid, err := x.paid(ctx, r, s)
	if err != nil {
		return err
	}
	strays, err := x.creditsOf(ctx, r, s, paidAfter, paid)
	if err == nil && !paid {
		paid, err = x.standsIn(ctx, r, s.leg)
		if err == nil && paid && len(strays) > 0 {
			err = x.traceFee(ctx, r, s.payee, strays[len(strays)-1])
		}
	}
	if err == nil && !paid {
		err = errors.Join(x.takeBack(ctx, r, x.accounts[s.fee.To], "fee"), x.takeBack(ctx, r, s.payee, "fee"), x.takeBack(ctx, r, s.payee, s.leg))
	} else if err == nil {
		kept, newest := false, len(strays)-1
		if newest >= 0 {
			kept, err = x.keep(ctx, r, s, strays[newest], newest)
		}
		if kept {
			strays = strays[:newest]
		} else if err == nil {
			err = x.depositLost(ctx, r, s)
		}
	}
	for i := 0; i < len(strays) && err == nil; i++ {
		err = x.withdrawStray(ctx, r, s, strays[i], i)
	}
	return err
}

// creditsOf returns a share's, oldest first. Each restore that has cut the payer's cell short may have left one.
func (x *run) creditsOf(ctx context.Context, r *request, s share, paidAfter time.Time, paid bool) ([]client.Entry, error) {
	book, payer := x.ledgerOf(s.payee.id), x.accounts[r.Account]
	since := payer.endedAt
	switch {
	case !payer.endsEarly() && !paid:
		return nil, nil
	case !payer.endsEarly():
		credit, err := book.find(ctx, paidAfter.Add(-clockMargin), s.credit)
		if err != nil {
			return nil, ignore(err, errNoCredit)
		}
		return []client.Entry{credit}, nil
	case paid && paidAfter.Before(since):
		since = paidAfter
	}
	return book.findAll(ctx, since.Add(-clockMargin), s.credit)
}

// keep lets a credit stand for a share that was paid. An earlier run may have taken it for a stray, since the key had another result
// or a later credit that is now lost. It reports false if that run has withdrawn it or has deposited the share,
// and gives back a fee that it has withdrawn.
func (x *run) keep(ctx context.Context, r *request, s share, credit client.Entry, number int) (bool, error) {
	if !x.accounts[r.Account].endsEarly() || !s.payee.endsEarly() {
		return true, nil
	}
	if _, deposited, err := x.lastDeposit(ctx, r, s.payee, s.leg); deposited != 0 || err != nil {
		return false, err
	}
	gone, err := x.booked(ctx, s.payee, strayKey(r, s.leg, number))
	to := x.accounts[credit.Fee.To]
	if gone || err != nil || to == nil {
		return !gone, err
	}
	key, err := x.feeKey(ctx, r, s.payee, to, credit, number)
	if err == nil && key != "" {
		gone, err = x.booked(ctx, to, key)
	}
	if gone {
		err = x.deposit(ctx, r, "the partial cut has a credit whose fee was withdrawn", to, "fee", credit.Fee.Amount)
	} else if err == nil {
		err = x.takeBack(ctx, r, to, "fee")
	}
	return true, err
}

// booked reports whether one of the run's own keys has been applied.
func (x *run) booked(ctx context.Context, a *account, key string) (bool, error) {
	result, err := x.bank.lookUp(ctx, a.id, key)
	return result.Status == client.Applied, ignore(err, client.ErrKeyNotFound)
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

// depositLost deposits a completed share that is not in its payee's ledger, and the fee that this would have sent on.
func (x *run) depositLost(ctx context.Context, r *request, s share) error {
	const why = "the partial cut has the debit without its credit"
	if r.Op != 0 && r.taken() {
		return nil
	}
	if mode, _ := r.legs(); mode == client.All {
		x.note(r, Lost, "%s of %d to %s; a payment of all legs may make that again by itself, so run again in two minutes before you deposit it", why, s.amount, quoted(s.payee.id))
		return nil
	}
	ended, err := x.lostFeeEnded(ctx, r, s)
	if err != nil {
		return err
	}
	// An earlier run may have known less of the fee, and have kept it back or left it with the payee.
	_, made, err := x.lastDeposit(ctx, r, s.payee, s.leg)
	if err != nil {
		return err
	}
	_, late, err := x.lastDeposit(ctx, r, s.payee, "fee")
	switch to := x.accounts[s.fee.To]; {
	case err != nil:
	case ended == completed && made+late == s.amount:
		err = x.correct(ctx, r, feeAgain, "the fee had been paid, and its payee has it", s.payee.id, to.id, s.fee.Amount)
	case ended == returned && made == 0, made == s.amount:
		s.fee.Amount = 0
	case ended == returned, late != 0:
		err = x.deposit(ctx, r, why, s.payee, "fee", s.amount-made)
	case ended == "":
		x.add(Finding{Kind: Lost, Account: to.id, Tenant: r.Tenant, Key: r.Key, Amount: s.fee.Amount, Line: r.place,
			Detail: fmt.Sprintf("nothing tells whether its fee of %d from %s was paid or returned, so neither has it: add fee_ended to the line, and run again", s.fee.Amount, quoted(s.payee.id))})
	case !s.orphans.unclear && (!to.closed || len(s.orphans.fees) == 0):
		err = x.deposit(ctx, r, why, to, "fee", s.fee.Amount)
	}
	if err != nil {
		return err
	}
	return x.deposit(ctx, r, why, s.payee, s.leg, s.amount-s.fee.Amount)
}

// takenBack follows a deposit's name in the key that withdraws it.
const takenBack = "-back"

// lastDeposit returns the name of the first deposit for a leg or a fee that has not been taken back, and its amount if it has been made.
// A deposit outlives its debit only where the payer's cell was given up.
func (x *run) lastDeposit(ctx context.Context, r *request, a *account, what any) (name string, amount int64, _ error) {
	name = fmt.Sprint("torn-", what)
	for n := 1; a != nil && a.exists; n++ {
		made, err := x.bank.lookUp(ctx, a.id, ownKey(r.id(), name))
		if err != nil {
			return name, 0, ignore(err, client.ErrKeyNotFound)
		}
		back, err := x.bank.lookUp(ctx, a.id, ownKey(r.id(), name+takenBack))
		if back.Status != client.Applied {
			return name, made.Entry.Amount, ignore(err, client.ErrKeyNotFound)
		}
		name = fmt.Sprint("torn-", what, "-", n)
	}
	return name, 0, nil
}

// deposit makes the one that stands for a leg or a fee.
func (x *run) deposit(ctx context.Context, r *request, why string, a *account, what any, amount int64) error {
	name, _, err := x.lastDeposit(ctx, r, a, what)
	if err != nil {
		return err
	}
	return x.book(ctx, r, why, a, ownKey(r.id(), name), amount)
}

// takeBack withdraws that deposit, if there is one.
func (x *run) takeBack(ctx context.Context, r *request, a *account, what any) error {
	name, amount, err := x.lastDeposit(ctx, r, a, what)
	if err != nil {
		return err
	}
	return x.book(ctx, r, "an earlier run made a deposit whose debit is now lost", a, ownKey(r.id(), name+takenBack), -amount)
}

// strayKey returns the key that withdraws one of a share's credits, or that credit's fee. They count from 0, the oldest first.
func strayKey(r *request, what any, credit int) string {
	if credit == 0 {
		return ownKey(r.id(), fmt.Sprint("stray-", what))
	}
	return ownKey(r.id(), fmt.Sprint("stray-", what, "-", credit))
}

// withdrawStray withdraws a credit that no debit stands for, and the fee that it sent on.
func (x *run) withdrawStray(ctx context.Context, r *request, s share, stray client.Entry, number int) error {
	const why = "the partial cut has a credit without its debit"
	// No write of the wallet's lowers what can be refunded of a credit, but a refund.
	x.note(r, Altered, "the credit at version %d of %s is void but can still be refunded, and its refunds do not count against any other", stray.Version, quoted(s.payee.id))
	if to := x.accounts[stray.Fee.To]; to != nil {
		ended, err := x.settleFee(ctx, s.payee.id, to.id, stray, false)
		if err == nil && ended == completed {
			var key string
			key, err = x.feeKey(ctx, r, s.payee, to, stray, number)
			if err == nil {
				err = x.withdrawFee(ctx, r, why, s.payee, to, cmp.Or(key, strayKey(r, "fee", number)), stray.Fee.Amount)
			}
		}
		if err != nil {
			return err
		}
		if ended != returned {
			stray.Amount -= stray.Fee.Amount
		}
	}
	return x.book(ctx, r, why, s.payee, strayKey(r, s.leg, number), -stray.Amount)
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
