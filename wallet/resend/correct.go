package resend

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// ownPrefix begins every key that is not a caller's. They are all the main tenant's.
const ownPrefix = "resend-"

// The corrections that a request can need.
const again, back, feeAgain, feeBack = "again", "back", "fee", "fee-back"

// ownKey returns a correction's key. It is the same after any restore, so that none is made twice.
func ownKey(of keyID, correction string) string {
	sum := sha256.Sum256([]byte(of.account + "\x00" + of.tenant + "\x00" + of.key))
	return fmt.Sprintf("%s%x-%s", ownPrefix, sum[:16], correction)
}

func (r *request) id() keyID { return keyID{ownerOf(r.Account), r.Tenant, r.Key} }

func (r *request) debited() bool { return r.now.Entry.Kind == client.KindTransferOut }

// await polls until something has settled.
func await(ctx context.Context, what string, settled func() (bool, error)) error {
	for began, pause := time.Now(), settlePause; ; pause = min(2*pause, time.Second) {
		if done, err := settled(); done || err != nil {
			return err
		}
		if time.Since(began) > settleFor {
			return fmt.Errorf("%s has not settled in %v; `cellgate status` shows whether a cell is stuck", what, settleFor)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ending is how a transfer and its fee have ended in the restored cluster. The fee's is empty if none was sent.
type ending struct {
	transfer, fee string
	reason        client.Code
}

// settle waits for the end of the transfer that made a debit, and of its fee. nudge, if set, is called while it is pending.
func (x *run) settle(ctx context.Context, payer teller, from string, debit client.Entry, nudge func() error) (e ending, _ error) {
	err := await(ctx, "the transfer", func() (bool, error) {
		t, err := payer.transferStatus(ctx, from, debit.Key)
		e.transfer, e.reason = string(t.Status), t.Reason
		if err == nil && t.Status == client.Pending && nudge != nil {
			err = nudge()
		}
		return t.Status != client.Pending, err
	})
	if err != nil || e.transfer != completed || debit.Fee == (client.Fee{}) {
		return e, err
	}
	var since time.Time
	mayBeTorn := x.accounts[from].endsEarly() || x.accounts[debit.Counterparty].endsEarly()
	if mayBeTorn {
		since = debit.Time.Add(-clockMargin)
	}
	credit, err := x.ledgerOf(debit.Counterparty).find(ctx, since, creditID{from, debit.Tenant, debit.Key, false})
	if err == nil {
		e.fee, err = x.settleFee(ctx, debit.Counterparty, debit.Fee.To, credit, false)
	} else if mayBeTorn {
		err = ignore(err, errNoCredit)
	}
	return e, err
}

// settleFee waits until the fee that a credit bore is in one ledger or back in the other. No request shows a fee's status.
func (x *run) settleFee(ctx context.Context, payee, to string, credit client.Entry, inFlight bool) (ended string, _ error) {
	sender, receiver := x.ledgerOf(payee), x.ledgerOf(to)
	var mayBeLost bool
	var strays uint64 // No later version of the receiver's is one.
	if from, a := x.accounts[payee], x.accounts[to]; !inFlight && credit.Version <= from.version {
		mayBeLost = a.endsEarly()
	} else if !inFlight && from.endsEarly() {
		strays = a.version
	}
	arrived := func() bool { return receiver.fees[feeID{payee, credit.Key, credit.Version}] > strays }
	// The receiver's ledger may be vast, and its clock behind. So each look goes further back.
	skew := time.Second
	err := await(ctx, "the fee", func() (bool, error) {
		ended = returned
		if found, err := sender.search(ctx, credit.Time, func() bool { return sender.feesBack[credit.Version] }); found || err != nil {
			return true, err
		}
		ended, skew = completed, min(skew*3/2, 365*24*time.Hour)
		if !mayBeLost {
			return receiver.search(ctx, credit.Time.Add(-skew), arrived)
		}
		found, err := receiver.search(ctx, credit.Time.Add(-clockMargin), arrived)
		if !found {
			ended = untraced
		}
		return true, err
	})
	return ended, err
}

// endFlights lets all land that was in flight at the cut. A transfer in doubt is sent again, unless it is known
// to have been returned or its request is not in the files. Those are recalled.
func (x *run) endFlights(ctx context.Context) error {
	err := eachRequest(ctx, x.keyed, func(ctx context.Context, r *request) error {
		if r.now.Payment != nil {
			_, err := x.settlePayment(ctx, r, true)
			return err
		} else if !r.debited() {
			return nil
		}
		payer, e := x.teller(r.token), r.now.Entry
		_, err := x.settle(ctx, payer, r.Account, e, func() (err error) {
			if r.ended == returned || r.Op == 0 && r.ended == "" {
				_, err = payer.cancel(ctx, r.Account, r.Key)
				return err
			}
			if r.ended == completed {
				if _, err := x.accounts[e.Counterparty].ready(ctx, true); ignore(err, client.ErrAccountNotFound) != nil {
					return err
				}
			}
			_, err = payer.write(ctx, wallet.Command{Op: wallet.OpTransfer, Account: r.Account, Key: r.Key, To: e.Counterparty, Amount: -e.Amount,
				Terms: wallet.Terms{Reference: e.Reference, Hold: e.Hold, Override: e.Override, Force: e.Force, Partial: e.Partial, Fee: wallet.Fee(e.Fee), RefundOf: e.RefundOf}})
			return err
		})
		return err
	})
	if err != nil {
		return err
	}
	return each(ctx, x.fees, func(ctx context.Context, f flight) error {
		page, err := x.bank.entries(ctx, f.Account, client.Page{Limit: 1, Before: f.FeeOf + 1})
		if err != nil || len(page) == 0 || page[0].Version != f.FeeOf || page[0].Key != f.Key {
			return fmt.Errorf("the fee in flight from %q with the key %q is not of the cut that was restored: %w", f.Account, f.Key, errors.Join(err, errNoCredit))
		}
		ended, err := x.settleFee(ctx, f.Account, f.To, page[0], true)
		if r := x.byKey[keyID{ownerOf(page[0].Counterparty), f.Tenant, f.Key}]; err == nil && (r == nil || r.feeEnded == "" && !r.inFlight) {
			x.add(Finding{Kind: Unknown, Account: page[0].Counterparty, Tenant: f.Tenant, Key: f.Key, Detail: "the fee was in flight, and is now " + ended})
		}
		return err
	})
}

// correctCut corrects the transfers that the cut already had. Their money is still where it landed.
func (x *run) correctCut(ctx context.Context) error {
	return eachRequest(ctx, x.keyed, x.conclude)
}

// conclude waits for a request's transfer to end, and corrects that if it is known to have ended otherwise.
func (x *run) conclude(ctx context.Context, r *request) error {
	if err := x.mendTorn(ctx, r); err != nil {
		return err
	}
	if r.now.Status != "" && (r.Op == wallet.OpPayment || r.Op == 0 && r.now.Payment != nil) {
		return x.concludePayment(ctx, r)
	} else if !r.debited() || r.Op != 0 && r.taken() {
		return nil
	}
	debit := r.now.Entry
	now, err := x.settle(ctx, x.teller(r.token), r.Account, debit, nil)
	if err != nil {
		return err
	}
	payee, fee := debit.Counterparty, debit.Fee
	// The payee needs the fee back before it can return the whole.
	if now.fee == completed && (r.feeEnded == returned || r.ended == returned) {
		err = x.correct(ctx, r, feeBack, "the fee had not been paid, and now is", fee.To, payee, fee.Amount)
	}
	switch {
	case err != nil:
	case r.ended == returned && now.transfer == completed:
		err = x.correct(ctx, r, back, "the transfer had been returned, and is now completed", payee, r.Account, -debit.Amount)
	case r.ended == completed && now.transfer == returned && r.Op == 0:
		err = x.payAgain(ctx, r, 0, "the transfer had completed, and is now returned", payee, -debit.Amount)
	case r.ended == completed && now.transfer == returned:
		if stands, err := x.standsIn(ctx, r, 0); stands || err != nil {
			return err
		}
		x.correcting.Lock()
		defer x.correcting.Unlock()
		_, err = x.substitute(ctx, r, true)
	case r.keptFee != "": // Its account has had it, though the credit that stays may have no fee there.
	case now.fee == untraced:
		err = x.listUntraced(ctx, r, payee, fee)
	case r.feeEnded == completed && now.fee == returned:
		err = x.correct(ctx, r, feeAgain, "the fee had been paid, and is now returned", payee, fee.To, fee.Amount)
	case r.ended == "" && (r.inFlight || r.fate == applied && now.transfer == returned):
		x.note(r, Unknown, "nobody had learned how the transfer ended; it is now %s", now)
	case r.feeEnded == "" && r.fate == applied && now.fee == returned:
		x.note(r, Unknown, "nobody had learned how the fee ended; it is now returned")
	}
	return err
}

func (e ending) String() string {
	switch {
	case e.reason != "":
		return fmt.Sprintf("%s (%s)", e.transfer, e.reason)
	case e.fee != "":
		return fmt.Sprintf("%s, and its fee %s", e.transfer, e.fee)
	}
	return e.transfer
}

// correct moves money by a transfer of the run's own.
func (x *run) correct(ctx context.Context, r *request, correction, why, from, to string, amount int64) error {
	x.correcting.Lock()
	defer x.correcting.Unlock()
	c := wallet.Command{Op: wallet.OpTransfer, Account: from, Key: ownKey(r.id(), correction), To: to, Amount: amount, Terms: wallet.Terms{Reference: r.Key, Override: true}}
	_, err := x.makeOwn(ctx, r, why, c, func() (_ wallet.Command, ready bool, err error) {
		ready, err = x.accounts[from].covers(ctx, amount, true)
		if err == nil {
			_, err = x.accounts[to].ready(ctx, true)
		}
		return c, ready, err
	})
	return err
}

// payAgain corrects a transfer or a leg that had been paid and now is not.
func (x *run) payAgain(ctx context.Context, r *request, leg int, why, payee string, amount int64) error {
	if stands, err := x.standsIn(ctx, r, leg); stands || err != nil {
		return err
	}
	return x.correct(ctx, r, ofLeg(again, leg), why, r.Account, payee, amount)
}

// ofLeg names a correction of a leg, or for zero of a transfer.
func ofLeg(correction string, leg int) string {
	if leg == 0 {
		return correction
	}
	return fmt.Sprint(correction, "-", leg)
}

// freeHold releases the hold that a payment had captured, before the run pays in its place. The wallet token cannot capture another tenant's.
func (x *run) freeHold(ctx context.Context, r *request) error {
	if r.Hold == "" || r.Partial {
		return nil
	}
	_, err := x.teller(r.token).release(ctx, r.Account, r.Hold)
	return ignore(err, client.ErrHoldNotFound)
}

// substitute makes an answered payment under a key of the run's own, since the caller's has another result.
func (x *run) substitute(ctx context.Context, r *request, insist bool) (done bool, _ error) {
	why := "the payment had been applied, and its key now has another result"
	if !r.taken() {
		why = "the transfer had completed, and is now returned"
	}
	own := wallet.Command{Account: r.Account, Key: ownKey(r.id(), again)}
	return x.makeOwn(ctx, r, why, own, func() (wallet.Command, bool, error) {
		if err := x.freeHold(ctx, r); err != nil {
			return own, false, err
		}
		c, ready, err := x.prepare(ctx, r, "", insist)
		c.Key = own.Key
		return c, ready, err
	})
}

// makeOwn makes the payment that prepare gives, unless own's key has a result. It waits for the end, and reports it.
func (x *run) makeOwn(ctx context.Context, r *request, why string, own wallet.Command, prepare func() (wallet.Command, bool, error)) (done bool, _ error) {
	result, err := x.bank.lookUp(ctx, own.Account, own.Key)
	if errors.Is(err, client.ErrKeyNotFound) {
		c, ready, unready := prepare()
		if unready != nil || !ready {
			return false, unready
		}
		payer, unread := x.bank.account(ctx, c.Account)
		if unread != nil {
			return false, unread
		}
		// It is covered, and no daily limit may stop it.
		c.Force = c.Force || payer.DailyLimit.Set && (c.Op == wallet.OpWithdraw || c.Op == wallet.OpTransfer)
		result, err = x.bank.write(ctx, c)
	}
	if err != nil {
		return false, err
	}
	now := ending{transfer: string(result.Status), reason: result.Code}
	if result.Entry.Kind == client.KindTransferOut {
		now, err = x.settle(ctx, x.bank, own.Account, result.Entry, nil)
		x.mu.Lock()
		x.corrections = append(x.corrections, &request{Command: wallet.Command{Account: own.Account, Key: own.Key}, place: r.place, token: walletToken, now: result})
		x.mu.Unlock()
	}
	switch {
	case err != nil:
	case result.Status != client.Applied || now.transfer == returned || now.fee == returned && r.feeEnded == completed:
		x.note(r, Lost, "%s; the correction from %s with the key %s is %s", why, quoted(own.Account), own.Key, now)
	default:
		x.note(r, Corrected, "%s; corrected from %s with the key %s", why, quoted(own.Account), own.Key)
		// A correction is forced only to pass a daily limit. A substitute counts as its request did.
		if result.Entry.Force && own.Override {
			x.add(Finding{Kind: Altered, Account: own.Account, Tenant: r.Tenant, Key: r.Key, Line: r.place, Detail: usesLimit(-result.Entry.Amount)})
		}
	}
	return true, err
}

func usesLimit(amount int64) string {
	return fmt.Sprintf("a correction of %d counts towards its daily limit for 24 hours: raise that by as much until then", amount)
}
