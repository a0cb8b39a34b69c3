package resend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// A payment to several payees is sent again whole, under its key. Each leg that then ends otherwise is corrected as a transfer is.

const failed = string(client.Failed)

var paymentEndings = []string{string(client.Pending), completed, failed}

// notePayment takes what an answer shows of a payment's ending, and of its legs'.
func (r *request) notePayment(got *answer) error {
	status, _ := got.Status.(string)
	err := noteEnding(&r.ended, "the answer's status", status, paymentEndings)
	if r.legsEnded == nil {
		r.legsEnded = map[int]string{}
	}
	for i := 0; i < len(got.Legs) && err == nil && status != failed; i++ {
		ended := r.legsEnded[i]
		err = noteEnding(&ended, fmt.Sprintf("the answer's legs/%d/status", i), got.Legs[i].Status, transferEndings)
		r.legsEnded[i] = ended
	}
	return err
}

// legEnded says how the leg with an index did in the lost cluster, or is empty if that is not known. One that failed counts as returned.
func (r *request) legEnded(mode client.Mode, i int) string {
	switch {
	case r.ended == failed:
		return returned
	case mode == client.All && (r.ended == completed || r.legsEnded[i] == completed):
		return completed
	}
	return r.legsEnded[i]
}

// asked returns the request's payment in the client's terms. It has no legs if the request is no payment to several.
func asked(c *wallet.Command) (mode client.Mode, legs []client.Leg) {
	if c.Payment == nil {
		return "", nil
	}
	for _, l := range c.Payment.Legs {
		legs = append(legs, client.Leg{To: l.To, Pocket: l.Pocket, Amount: l.Amount, Reference: l.Reference})
	}
	return client.Mode(c.Payment.Mode.String()), legs
}

// legs is asked, or if the files lack the request, what its key has.
func (r *request) legs() (mode client.Mode, legs []client.Leg) {
	if r.Op != 0 || r.now.Payment == nil {
		return asked(&r.Command)
	}
	for _, l := range r.now.Payment.Legs {
		legs = append(legs, l.Leg)
	}
	return r.now.Payment.Mode, legs
}

// payees lists the ledgers of the legs, or only of those that are known to have completed.
func (r *request) payees(onlyPaid bool) (ids []string) {
	mode, legs := r.legs()
	for i, l := range legs {
		if !onlyPaid || r.legEnded(mode, i) == completed {
			ids = append(ids, wallet.LedgerName(l.To, l.Pocket))
		}
	}
	return ids
}

// hasOwnPayment reports whether the key has the payment that the request asks for.
func (r *request) hasOwnPayment() bool {
	mode, legs := r.legs()
	p := r.now.Payment
	return p != nil && p.Mode == mode && slices.EqualFunc(p.Legs, legs, func(a client.LegStatus, b client.Leg) bool { return a.Leg == b })
}

// settlePayment waits until no leg is pending. Legs in doubt are sent again, or recalled if the request is not in the files.
func (x *run) settlePayment(ctx context.Context, r *request, endDoubts bool) (p client.Payment, _ error) {
	payer := x.teller(r.token)
	err := await(ctx, "the payment", func() (_ bool, err error) {
		p, err = payer.client.Payment(ctx, ownerOf(r.Account), r.Key)
		switch {
		case err != nil || p.Status != client.Pending:
			return true, err
		case !endDoubts || p.Mode == client.All:
		case r.Op == wallet.OpPayment && r.hasOwnPayment():
			for _, id := range r.payees(true) {
				if _, err := x.accounts[id].ready(ctx, true); ignore(err, client.ErrAccountNotFound) != nil {
					return false, err
				}
			}
			_, err = payer.write(ctx, r.Command)
		default:
			_, err = payer.cancel(ctx, r.Account, r.Key)
		}
		return false, err
	})
	return p, err
}

// concludePayment waits for a payment to end, and corrects each leg that is known to have ended otherwise.
func (x *run) concludePayment(ctx context.Context, r *request) (err error) {
	mode, legs := r.legs()
	now := client.Payment{Status: client.Failed, Legs: make([]client.LegStatus, len(legs))} // So it is if its key has another result.
	if r.hasOwnPayment() {
		now, err = x.settlePayment(ctx, r, false)
	} else if !r.owed() {
		return nil
	}
	if err == nil && r.Hold != "" && r.owed() {
		err = x.reviewCapture(ctx, r, now.Status)
	}
	unknown := 0
	for i := 0; i < len(legs) && err == nil; i++ {
		payee, paid := wallet.LedgerName(legs[i].To, legs[i].Pocket), now.Legs[i].Status == client.Completed
		switch was := r.legEnded(mode, i); {
		case was == returned && paid:
			err = x.correct(ctx, r, ofLeg(back, i+1), fmt.Sprintf("leg %d had not been paid, and now is", i+1), payee, r.Account, legs[i].Amount)
		case was == completed && !paid:
			err = x.payAgain(ctx, r, i+1, fmt.Sprintf("leg %d had been paid, and now is not", i+1), payee, legs[i].Amount)
		case was == "" && (r.inFlight || r.fate == applied && !paid):
			unknown++
		}
	}
	if unknown > 0 && err == nil {
		x.note(r, Unknown, "nobody had learned how %d of the payment's legs ended; it is now %s", unknown, cmp.Or(string(r.now.Code), string(now.Status)))
	}
	return err
}

// reviewCapture frees the hold of a payment that had captured it and now has not, since corrections are to pay its legs.
func (x *run) reviewCapture(ctx context.Context, r *request, now client.Status) error {
	payer := x.teller(r.token)
	hold, err := payer.hold(ctx, r.Account, r.Hold)
	switch {
	case err != nil && !errors.Is(err, client.ErrHoldNotFound):
		return err
	case now == client.Completed && hold.Captured == 0:
		x.note(r, Altered, "it was paid without its hold, which was missing or had run out")
	case now == client.Failed && r.ended == completed && !r.Partial && err == nil:
		_, err = payer.release(ctx, r.Account, r.Hold)
		return err
	}
	return nil
}

// creditKey tells apart the credits that one key has caused in a ledger.
func creditKey(e *client.Entry) string {
	if e.Leg == 0 {
		return e.Key
	}
	return fmt.Sprint(e.Key, "\x00", e.Leg)
}
