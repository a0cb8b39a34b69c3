package resend

import (
	"context"
	"errors"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// A hold has no version, so it is placed as late as it can be. By then a forced debit or a new policy may have taken the room
// that it had, and an advance for it could never be taken back. So the account's policy is waived for that one request.

// A waiver is three changes of policy. The first changes nothing, and its result keeps the policy for a later run.
// The second makes room, and the third puts the policy back.
const waiverSteps = 3

// unsettles reports whether a request can leave a ledger without room for a hold that it had.
func (r *request) unsettles() bool {
	return r.fate == applied && (r.Force || r.Op == wallet.OpSetPolicy || r.Op == wallet.OpAdjust)
}

// backs is covers for what honour is to send.
func (a *account) backs(ctx context.Context, r *request, amount int64, insist bool) (bool, error) {
	if a.unsettled && r.fate == applied {
		return true, nil
	}
	return a.covers(ctx, amount, insist)
}

// honour is send for a hold, an adjustment, or a capture whose hold is gone. The amount is what that needs room for.
func (a *account) honour(ctx context.Context, r *request, c wallet.Command, amount int64) error {
	if !a.unsettled || r.fate != applied || r.now.Status != "" || amount <= 0 {
		return a.send(ctx, r, c)
	}
	if err := a.waive(ctx, r, amount); err != nil {
		return err
	}
	if err := a.send(ctx, r, c); err != nil {
		return err
	}
	return a.reinstate(ctx)
}

// waive makes room for a request's amount. A run that lags behind another must not put back a policy which that one has since
// changed. So it first sees that the request is still unsent, and where policies are to come, each run takes the waiver's keys even if there is room.
func (a *account) waive(ctx context.Context, r *request, amount int64) error {
	if err := a.reinstate(ctx); err != nil {
		return err
	}
	if _, err := a.teller(r.token).lookUp(ctx, a.id, r.Key); !errors.Is(err, client.ErrKeyNotFound) {
		return err
	}
	now, err := a.bank.account(ctx, a.id)
	if err != nil || now.Status == client.AccountClosed || now.Spendable >= amount && !now.DailyLimit.Set && !a.hasPolicies {
		return err
	}
	if err := a.changePolicy(ctx, now); err != nil {
		return err
	}
	now.CreditLimit = min(now.CreditLimit+max(amount-now.Spendable, 0), wallet.MaxAmount)
	if now.DailyLimit.Set { // One that was removed might have too many entries to be set again.
		now.DailyLimit.Amount = wallet.MaxAmount
	}
	return a.changePolicy(ctx, now)
}

// reinstate ends any waiver, even another run's. It takes each of its keys, so that no write of that run can come later.
func (a *account) reinstate(ctx context.Context) error {
	s := &a.waivers
	if err := a.read(ctx, s); err != nil || s.count%waiverSteps == 0 {
		return err
	}
	first, err := a.bank.lookUp(ctx, a.id, s.key(s.count-s.count%waiverSteps+1))
	for err == nil && s.count%waiverSteps != 0 {
		err = a.changePolicy(ctx, first.Account)
	}
	return err
}

func (a *account) changePolicy(ctx context.Context, to client.Account) error {
	policy := wallet.Policy{CreditLimit: to.CreditLimit, DailyLimit: to.DailyLimit.Amount, Limited: to.DailyLimit.Set}
	return a.extend(ctx, &a.waivers, wallet.Command{Op: wallet.OpSetPolicy, Policy: wallet.PolicyChange{Policy: policy, SetsCredit: true, SetsDaily: true}})
}
