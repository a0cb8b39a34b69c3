package resend

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// A stray credit is what really happened, and its repeat is not: that meets the payee as it is now, perhaps frozen or closed.
// So a stray tells how its request ended, and it is withdrawn only in favour of a repeat that has arrived, or if nobody pays.

// readStrays takes from the payees' ledgers the endings that the callers had not learned.
func (x *run) readStrays(ctx context.Context) error {
	return eachRequest(ctx, x.keyed, func(ctx context.Context, r *request) error {
		if r.fate == declined || !x.accounts[r.Account].endsEarly() {
			return nil
		}
		for _, s := range x.tornShares(r) {
			if err := x.readStray(ctx, r, s); err != nil {
				return err
			}
		}
		return nil
	})
}

func (x *run) readStray(ctx context.Context, r *request, s share) error {
	if r.shareEnded(s.leg) != "" && (r.feeEnded != "" || x.accounts[s.fee.To] == nil) {
		return nil
	}
	paidAfter, paid, err := x.paid(ctx, r, s)
	if err != nil {
		return err
	}
	credits, err := x.creditsOf(ctx, r, s, paidAfter, paid)
	if err != nil || len(credits) == 0 || paid && len(credits) == 1 || credits[0].Amount != s.amount || r.shareEnded(s.leg) == returned {
		return err
	}
	if mode, _ := r.legs(); mode == client.Each {
		if r.legsEnded == nil {
			r.legsEnded = map[int]string{}
		}
		r.legsEnded[s.leg-1] = completed
		return nil
	}
	r.ended = completed
	if stray := credits[0]; r.feeEnded == "" && stray.Fee.Amount != 0 && stray.Fee == client.Fee(s.fee) {
		ended, err := x.settleFee(ctx, s.payee.id, s.fee.To, stray, false)
		if ended != untraced {
			r.feeEnded = ended
		}
		return err
	}
	return nil
}

// shareEnded says how a leg did in the lost cluster, or for zero the transfer.
func (r *request) shareEnded(leg int) string {
	if leg == 0 {
		return r.ended
	}
	mode, _ := r.legs()
	return r.legEnded(mode, leg-1)
}

// standsIn is for a share that the request's key has not paid. If it had completed, and its payee has closed since, nothing can pay that
// or take its stray back. So the stray stands, and the amount is withdrawn from the payer. It reports whether that has been done, by any run.
func (x *run) standsIn(ctx context.Context, r *request, leg int) (bool, error) {
	payer, shares := x.accounts[r.Account], x.tornShares(r)
	i := slices.IndexFunc(shares, func(s share) bool { return s.leg == leg })
	if i < 0 || !payer.endsEarly() || !payer.exists {
		return false, nil
	}
	s, key := shares[i], ownKey(r.id(), fmt.Sprint("debit-", leg))
	stands, err := x.booked(ctx, payer, key)
	if err == nil && !stands && s.payee.closed && r.shareEnded(leg) == completed {
		stands, err = x.keepsStray(ctx, r, s)
	}
	if err != nil || !stands {
		return false, err
	}
	if err := x.freeHold(ctx, r); err != nil {
		return false, err
	}
	return true, x.book(ctx, r, "the partial cut has a credit without its debit, and the payee has closed", payer, key, -s.amount)
}

// keepsStray reports whether a payee has a share's money from a stray, or from the deposit for one, and not from a correction.
func (x *run) keepsStray(ctx context.Context, r *request, s share) (bool, error) {
	if t, err := x.bank.transferStatus(ctx, r.Account, ownKey(r.id(), ofLeg(again, s.leg))); t.Status == client.Completed || ignore(err, client.ErrTransferNotFound) != nil {
		return false, err
	}
	if _, deposited, err := x.lastDeposit(ctx, r, s.payee, s.leg); deposited != 0 || err != nil {
		return deposited != 0, err
	}
	strays, err := x.creditsOf(ctx, r, s, time.Time{}, false)
	if err != nil || len(strays) == 0 || strays[len(strays)-1].Amount != s.amount {
		return false, err
	}
	gone, err := x.booked(ctx, s.payee, strayKey(r, s.leg, len(strays)-1))
	return !gone, err
}
