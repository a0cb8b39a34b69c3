package resend

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// captureSeconds is the least that a hold must have left for its capture to be tried, since a late one would be declined.
const captureSeconds = 60

// owed reports whether a payment moved money in the lost cluster, as far as its caller knows.
func (r *request) owed() bool { return r.isPayment() && r.fate == applied && !r.cameToNothing() }

// cameToNothing reports whether a payment was returned or has failed. A partial capture that was returned has still lowered its hold.
func (r *request) cameToNothing() bool { return r.ended == returned && !r.Partial || r.ended == failed }

// parties lists the accounts that are known to have taken a request's money, and perhaps its own.
func (r *request) parties(own bool) (ids []string) {
	if own {
		ids = append(ids, r.Account)
	}
	if r.To != "" && (r.ended == completed || r.Op == wallet.OpMove) {
		ids = append(ids, r.To)
	}
	if r.Fee.To != "" && r.feeEnded == completed {
		ids = append(ids, r.Fee.To)
	}
	return append(ids, r.payees(true)...)
}

// touches lists the accounts whose money a request may change. Some ids may be empty.
func (r *request) touches() []string { return append(r.payees(false), r.Account, r.To, r.Fee.To) }

// taken reports whether a payment's key has any result but that payment.
func (r *request) taken() bool {
	if r.Op == wallet.OpPayment {
		return r.now.Status != "" && (!r.hasOwnPayment() || r.now.Pocket != r.Pocket)
	}
	return r.now.Status != "" && (!r.made(r.now.Entry) || r.now.Pocket != r.Pocket)
}

// made reports whether an entry is one that the payment would make.
func (r *request) made(e client.Entry) bool {
	if r.Op == wallet.OpPayment {
		return e.Leg != 0 && e.Kind != client.KindTransferIn
	}
	kind := map[wallet.Op]client.Kind{wallet.OpDeposit: client.KindDeposit, wallet.OpWithdraw: client.KindWithdrawal, wallet.OpTransfer: client.KindTransferOut, wallet.OpMove: client.KindMoveOut}[r.Op]
	return e.Kind == kind && max(e.Amount, -e.Amount) == r.Amount && e.Counterparty == r.To
}

// pay makes each account's answered payments in their order, and each once the account covers it. When all accounts wait
// with nothing in flight, the money came by a request that had no answer, or else by one that the files lack.
func (x *run) pay(ctx context.Context) error {
	var doubtful []*request
	waiting := map[*account]bool{}
	for _, r := range x.keyed {
		switch a := x.accounts[r.Account]; {
		case r.owed() && (r.now.Status == "" || r.taken()), r.Op == wallet.OpSetPolicy && r.fate == applied && r.now.Status == "":
			a.queue, waiting[a] = append(a.queue, r), true
		case r.isPayment() && r.fate == unanswered && r.now.Status == "":
			doubtful = append(doubtful, r)
		}
	}
	for a := range waiting {
		slices.SortStableFunc(a.queue, func(r, s *request) int { return cmp.Compare(r.turn(), s.turn()) })
	}
	for due := slices.Collect(maps.Keys(waiting)); len(waiting) > 0; {
		var made []*request
		var err error
		helps := func(r *request) bool {
			from := waiting[x.accounts[r.Account]]
			return r.Op == wallet.OpDeposit && from || !from && slices.ContainsFunc(r.touches(), func(id string) bool { return waiting[x.accounts[id]] })
		}
		if len(due) > 0 {
			made, err = x.round(ctx, due)
		} else if i := slices.IndexFunc(doubtful, helps); i >= 0 {
			made = []*request{doubtful[i]}
			err, doubtful = made[0].blame(x.try(ctx, made[0])), slices.Delete(doubtful, i, i+1)
		} else {
			first := slices.MinFunc(slices.Collect(maps.Keys(waiting)), func(a, b *account) int {
				return cmp.Or(a.queue[0].time.Compare(b.queue[0].time), cmp.Compare(a.id, b.id))
			})
			made, first.queue = first.queue[:1:1], first.queue[1:]
			_, err = x.repeat(ctx, made[0], true)
			err = made[0].blame(err)
		}
		if err != nil {
			return err
		}
		if err := eachRequest(ctx, made, x.conclude); err != nil {
			return err
		}
		due = x.stirred(made, waiting)
	}
	return x.tryAll(ctx, doubtful)
}

// turn orders an account's queue. A policy follows the entry whose version it showed, so each payment meets the one that it did.
// A payment whose answer was lost, and whose ending is known, has no version.
func (r *request) turn() uint64 {
	if r.Op == wallet.OpSetPolicy || r.polls() && r.version != 0 {
		return 2*r.version + 1
	}
	return cmp.Or(2*r.version, math.MaxUint64)
}

// stirred returns the waiting accounts whose money some payments may have changed. It drops those that wait no longer.
func (x *run) stirred(made []*request, waiting map[*account]bool) []*account {
	due := map[*account]bool{}
	for _, r := range made {
		for _, id := range r.touches() {
			if a := x.accounts[id]; waiting[a] && len(a.queue) == 0 {
				delete(waiting, a)
			} else if waiting[a] {
				due[a] = true
			}
		}
	}
	return slices.Collect(maps.Keys(due))
}

// round has each account make its payments until one must wait, and returns those that were made.
func (x *run) round(ctx context.Context, accounts []*account) (made []*request, _ error) {
	var mu sync.Mutex
	err := each(ctx, accounts, func(ctx context.Context, a *account) error {
		for ; len(a.queue) > 0; a.queue = a.queue[1:] {
			r := a.queue[0]
			if done, err := x.repeat(ctx, r, false); err != nil || !done {
				return r.blame(err)
			}
			mu.Lock()
			made = append(made, r)
			mu.Unlock()
		}
		return nil
	})
	return made, err
}

// repeat makes an answered payment, or reports false if it must wait. With insist it does not wait.
func (x *run) repeat(ctx context.Context, r *request, insist bool) (done bool, err error) {
	a := x.accounts[r.Account]
	if r.Op == wallet.OpSetPolicy {
		if err := a.reinstate(ctx); err != nil { // Another run's waiver would undo it.
			return false, err
		}
		return true, x.send(ctx, r, r.Command)
	}
	if r.now.Status == "" {
		c, ready, err := x.prepare(ctx, r, r.Hold, insist)
		if err != nil || !ready {
			return false, err
		}
		if c.Hold != r.Hold && !c.Force {
			err = a.honour(ctx, r, c, c.Amount)
		} else {
			err = x.send(ctx, r, c)
		}
		if err != nil {
			return false, err
		}
	}
	if r.taken() && r.Op != wallet.OpPayment { // That one's legs are corrected as it is concluded.
		if stands, err := x.standsIn(ctx, r, 0); stands || err != nil {
			return stands, err
		}
		return x.substitute(ctx, r, insist)
	}
	return true, nil
}

// prepare returns an answered payment as it can be made now, and readies the accounts for it.
func (x *run) prepare(ctx context.Context, r *request, hold string, insist bool) (c wallet.Command, ready bool, err error) {
	c, a := r.Command, x.accounts[r.Account]
	if r.feeEnded == returned {
		c.Fee = wallet.Fee{}
	}
	c.RefundOf, ready, err = x.refundOf(ctx, r)
	if err != nil || !ready && !insist {
		return c, false, err
	}
	c.Hold, ready, err = x.capturable(ctx, r, hold, insist)
	switch {
	case err != nil || !ready || c.Op == wallet.OpDeposit || c.Hold != "" || c.Force:
	case hold != "":
		ready, err = a.backs(ctx, r, c.Amount, insist)
	default:
		ready, err = a.covers(ctx, c.Amount, insist)
	}
	for _, id := range r.parties(!c.Override) {
		if err == nil && ready {
			_, err = x.accounts[id].ready(ctx, true)
		}
	}
	return c, ready, err
}

// capturable returns a payment's hold if that can be captured, and places it first if it is missing. It frees one that
// is about to expire. It reports false if the account does not cover the hold yet.
func (x *run) capturable(ctx context.Context, r *request, key string, insist bool) (_ string, ready bool, _ error) {
	if key == "" {
		return "", true, nil
	}
	payer, a := x.teller(r.token), x.accounts[r.Account]
	least, hold := int64(captureSeconds), x.byKey[keyID{ownerOf(r.Account), r.Tenant, key}]
	if hold != nil && hold.Op == wallet.OpHold {
		least = min(least, hold.Seconds/2)
		if hold.now.Status == "" {
			if ready, err := a.backs(ctx, hold, hold.Amount, insist); err != nil || !ready {
				return "", false, err
			}
			if _, err := a.ready(ctx, hold.fate == applied); err != nil {
				return "", false, err
			}
			if err := a.honour(ctx, hold, hold.Command, hold.Amount); err != nil {
				return "", false, err
			}
		}
	}
	if err := a.adjustFor(ctx, r, r.Amount, !r.Partial); err != nil {
		return "", false, err
	}
	now, err := payer.hold(ctx, r.Account, key)
	switch {
	case err != nil || now.Status != client.HoldOpen:
		return "", true, ignore(err, client.ErrHoldNotFound)
	case now.SecondsLeft >= least:
		return key, true, nil
	case r.fate == applied:
		_, err = payer.release(ctx, r.Account, key)
	}
	return "", true, err
}

// try sends a payment that had no answer, for the ledger to decide. It may never have been applied, so it gets no
// help: one whose condition, hold or credit is gone is cancelled.
func (x *run) try(ctx context.Context, r *request) (err error) {
	c := r.Command
	if r.IfVersion != nil || !x.accounts[r.Account].exists {
		return x.cancel(ctx, r)
	}
	c.RefundOf, _, err = x.refundOf(ctx, r)
	if err == nil {
		c.Hold, _, err = x.capturable(ctx, r, r.Hold, false)
	}
	switch {
	case err != nil:
		return err
	case c.Hold != r.Hold || c.RefundOf == 0 && r.RefundOf != 0:
		return x.cancel(ctx, r)
	}
	return x.send(ctx, r, c)
}

// tryAll sends the deposits first, and then each account's other payments in the order of the files.
func (x *run) tryAll(ctx context.Context, doubtful []*request) error {
	for _, deposits := range []bool{true, false} {
		byAccount := map[string][]*request{}
		for _, r := range doubtful {
			if r.Op == wallet.OpDeposit == deposits {
				byAccount[r.Account] = append(byAccount[r.Account], r)
			}
		}
		err := each(ctx, slices.Collect(maps.Values(byAccount)), func(ctx context.Context, own []*request) error {
			for _, r := range own {
				if err := x.try(ctx, r); err != nil {
					return r.blame(err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return eachRequest(ctx, doubtful, x.conclude)
}

// refundOf returns the version that a refund's credit has now. That is zero if the payment is no refund, if the credit
// cannot be told, or if other refunds have left too little of it. It reports false if the credit may yet arrive.
func (x *run) refundOf(ctx context.Context, r *request) (version uint64, arrived bool, err error) {
	if r.RefundOf == 0 {
		return 0, true, nil
	}
	book := x.ledgerOf(r.Account)
	var credit client.Entry
	if r.credit == nil {
		// Only an entry of the cut is sure to have kept its version. Any later one is dated after every answer.
		page, err := x.bank.entries(ctx, r.Account, client.Page{Limit: 1, Before: r.RefundOf + 1})
		if err != nil || len(page) == 0 || page[0].Version != r.RefundOf || page[0].Time.After(cmp.Or(r.time, x.latest)) ||
			page[0].Kind != client.KindTransferIn || page[0].Counterparty != r.To {
			return 0, true, err
		}
		credit = page[0]
	} else {
		credit = *r.credit
	}
	id := creditID{r.To, credit.Tenant, creditKey(&credit), credit.FeeOf != 0}
	credit, err = book.find(ctx, credit.Time, id, creditID{r.To, "", ownKey(keyID{ownerOf(r.To), id.tenant, id.key}, again), id.fee})
	if errors.Is(err, errNoCredit) {
		return 0, false, nil
	}
	if err != nil || book.refunded(credit.Version)+r.Amount > credit.Amount {
		return 0, true, err
	}
	return credit.Version, true, nil
}
