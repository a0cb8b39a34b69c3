package resend

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowise/cellgate/client"
)

// Adjustments have no version either. A hold is kept as low as they allow, so that it never takes room which a payment had.

// lowerHolds repeats the adjustments that have freed money of the cut's holds.
func (a *account) lowerHolds(ctx context.Context) error {
	for _, r := range a.adjustments {
		if err := a.adjustFor(ctx, r, 0, false); err != nil {
			return r.blame(err)
		}
	}
	return nil
}

// adjustFor repeats, in order, the adjustments of the hold that a request names. With all it repeats each, and otherwise
// it stops where the hold is lowest of those places at which it would outlast a capture.
func (a *account) adjustFor(ctx context.Context, of *request, capture int64, all bool) error {
	left := slices.DeleteFunc(slices.Clone(a.adjustments), func(r *request) bool { return r.Hold != of.Hold || r.Tenant != of.Tenant || r.now.Status != "" })
	if len(left) == 0 {
		return nil
	}
	now, err := a.teller(of.token).hold(ctx, a.id, of.Hold)
	if err != nil {
		return ignore(err, client.ErrHoldNotFound)
	}
	amounts := []int64{now.Amount}
	for i, r := range left {
		amounts = append(amounts, cmp.Or(r.Amount, amounts[i]))
	}
	end := len(left)
	for i := end - 1; i >= 0 && !all && now.SecondsLeft >= captureSeconds; i-- {
		if amounts[i] < amounts[end] && amounts[i] > now.Captured+capture {
			end = i
		}
	}
	for _, r := range left[:end] {
		if err := a.adjust(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// adjust repeats an adjustment if its hold is open and has not been captured past it.
func (a *account) adjust(ctx context.Context, r *request) error {
	if r.now.Status != "" {
		return nil
	}
	now, err := a.teller(r.token).hold(ctx, a.id, r.Hold)
	if err != nil || now.Status != client.HoldOpen || r.Amount != 0 && r.Amount <= now.Captured {
		return ignore(err, client.ErrHoldNotFound)
	}
	if _, err := a.ready(ctx, true); err != nil {
		return err
	}
	return a.honour(ctx, r, r.Command, r.Amount-now.Amount)
}
