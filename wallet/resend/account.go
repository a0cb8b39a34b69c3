package resend

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// account is one that the files name, or a pocket.
type account struct {
	*run
	id string
	// owner has its status, and is itself unless it is a pocket.
	owner *account
	// missed says that its absence has been reported.
	exists, missed bool
	// closed says that it was so before the run, and so neither takes money nor gives any.
	closed   bool
	currency string
	// version is that of its last entry before the run.
	version uint64
	// endedAt is Target.EndedAt.
	endedAt time.Time
	// adjustments has the answered ones of its holds, in the order of the files.
	adjustments []*request
	// queue has its answered payments and policies that are still to be made, in order.
	queue []*request
	// holds and lastStatus are to be repeated at the end.
	holds      []*request
	lastStatus *request
	// unsettled says that some request unsettles it, and hasPolicies that one of those is a policy.
	unsettled, hasPolicies bool
	waivers                series
	// owes says that it or one of its pockets is left with an advance.
	owes atomic.Bool

	// changing guards the rest, which payers change too.
	changing sync.Mutex
	// Each of these is a series of the run's own writes. A thaw that no freeze follows is open, as is what is advanced and not repaid.
	thaws, freezes, advances, repayments series
}

// series is an account's writes of one kind, whose keys are numbered from 1. So a later run finds them all, even after another restore.
type series struct {
	name  string
	count int
	// sum is the money that this restore's runs have moved, and earlier that of other restores'.
	sum, earlier int64
}

func (s *series) key(n int) string { return fmt.Sprintf("%s%s-%d", ownPrefix, s.name, n) }
func (s *series) nextKey() string  { return s.key(s.count + 1) }

// advanceReference marks this restore's advances and repayments.
func (x *run) advanceReference() string { return "advance after restore " + x.Restore }

func (a *account) tally(s *series, result client.KeyResult) {
	s.count++
	if result.Entry.Reference == a.advanceReference() {
		s.sum += result.Entry.Amount
	} else {
		s.earlier += result.Entry.Amount
	}
}

// read finds what earlier runs have written.
func (a *account) read(ctx context.Context, s *series) error {
	for {
		result, err := a.bank.lookUp(ctx, a.id, s.nextKey())
		if err != nil {
			return ignore(err, client.ErrKeyNotFound)
		}
		a.tally(s, result)
	}
}

// extend makes the next write of a series.
func (a *account) extend(ctx context.Context, s *series, c wallet.Command) error {
	c.Account, c.Key = a.id, s.nextKey()
	result, err := a.bank.write(ctx, c)
	if err != nil {
		return err
	}
	a.tally(s, result)
	if result.Status != client.Applied {
		return fmt.Errorf("the write with the key %q was %s %s", c.Key, result.Status, string(result.Code))
	}
	return nil
}

func (a *account) survey(ctx context.Context) (err error) {
	a.endedAt, err = a.EndedAt(ctx, ownerOf(a.id))
	if err != nil {
		return err
	}
	now, err := a.bank.account(ctx, a.id)
	if err != nil {
		return ignore(err, client.ErrAccountNotFound)
	}
	a.exists, a.version, a.closed, a.currency = true, now.Version, now.Status == client.AccountClosed, now.Currency
	var own string
	if a.owner != a {
		own = fmt.Sprintf("-%.8x", sha256.Sum256([]byte(a.id))) // Pockets share their keys.
	}
	a.thaws.name, a.freezes.name, a.advances.name, a.repayments.name, a.waivers.name = "thaw", "freeze", "advance"+own, "repay"+own, "waiver"+own
	if a.unsettled {
		if err := a.reinstate(ctx); err != nil {
			return err
		}
	}
	if a.owner != a {
		return a.read(ctx, &a.advances)
	}
	err = cmp.Or(a.read(ctx, &a.thaws), a.read(ctx, &a.advances))
	if err == nil && a.thaws.count > 0 {
		err = a.read(ctx, &a.freezes)
	}
	return err
}

// ready returns the account, which it first reopens if that is wanted and it is frozen. It stays open until the run's end.
func (a *account) ready(ctx context.Context, thaw bool) (client.Account, error) {
	now, err := a.bank.account(ctx, a.id)
	if err != nil || !thaw || now.Status != client.AccountFrozen {
		return now, err
	}
	now.Status = client.AccountOpen
	return now, a.owner.thaw(ctx)
}

func (a *account) thaw(ctx context.Context) error {
	a.changing.Lock()
	defer a.changing.Unlock()
	if a.thaws.count > a.freezes.count { // Another payer has just done so.
		return nil
	}
	return a.extend(ctx, &a.thaws, wallet.Command{Op: wallet.OpSetStatus, Status: wallet.StatusOpen})
}

func (a *account) refreeze(ctx context.Context) error {
	a.changing.Lock()
	defer a.changing.Unlock()
	if a.thaws.count == a.freezes.count {
		return nil
	}
	return a.extend(ctx, &a.freezes, wallet.Command{Op: wallet.OpSetStatus, Status: wallet.StatusFrozen})
}

// covers reports whether the account can part with an amount. With insist it is advanced what it lacks.
// A closed account is not waited for: its payment is to be declined, and reported.
func (a *account) covers(ctx context.Context, amount int64, insist bool) (bool, error) {
	for { // The advance's key may turn out to have one of another run's, which has been spent.
		now, err := a.ready(ctx, false)
		if covered := now.Spendable >= amount || now.Status == client.AccountClosed; err != nil || covered || !insist {
			return covered, err
		}
		if err := a.advance(ctx, amount-now.Spendable); err != nil {
			return false, err
		}
	}
}

func (a *account) advance(ctx context.Context, amount int64) error {
	if _, err := a.ready(ctx, true); err != nil {
		return err
	}
	a.changing.Lock()
	defer a.changing.Unlock()
	return a.extend(ctx, &a.advances, wallet.Command{Op: wallet.OpDeposit, Amount: amount, Terms: wallet.Terms{Reference: a.advanceReference()}})
}

func (a *account) finish(ctx context.Context) error {
	if !a.exists {
		return nil
	}
	if err := a.repay(ctx); err != nil {
		return err
	}
	// Those that were answered have the first claim on the money.
	slices.SortStableFunc(a.holds, func(r, s *request) int { return cmp.Compare(s.fate, r.fate) })
	for _, r := range a.holds {
		if err := a.placeHold(ctx, r); err != nil {
			return r.blame(err)
		}
	}
	for _, r := range a.adjustments {
		if err := a.adjust(ctx, r); err != nil {
			return r.blame(err)
		}
	}
	return nil
}

// noteStatus keeps the last of an account's changes. Versions tell only between those that were sent to one ledger.
func (a *account) noteStatus(r *request) {
	switch last := a.lastStatus; {
	case last == nil || last.Account != r.Account:
	case r.fate == unanswered:
		r.version = last.version
	case r.version < last.version:
		return
	}
	a.lastStatus = r
}

// finishStatus follows the finish of all the account's pockets.
func (a *account) finishStatus(ctx context.Context) error {
	if !a.exists {
		return nil
	}
	if err := a.refreeze(ctx); err != nil {
		return err
	}
	r := a.lastStatus
	if r == nil || r.now.Status != "" {
		return nil
	}
	if r.fate == unanswered && r.IfVersion != nil {
		return r.blame(a.cancel(ctx, r))
	}
	if r.Status == wallet.StatusClosed {
		now, err := a.ready(ctx, false)
		if err != nil {
			return err
		}
		// A close is final, and the missing request could then never be made.
		if a.owes.Load() && now.Status != client.AccountClosed {
			a.note(r, Lost, "the account is not closed again, since it has an advance: run again with what is missing, or book the advance and close it yourself")
			return nil
		}
		if now.Balance != 0 && r.fate == applied {
			a.note(r, Lost, "the account is not closed again, since it has a balance of %d", now.Balance)
			return nil
		}
	}
	return r.blame(a.send(ctx, r, r.Command))
}

// repay withdraws what has been advanced, as far as the account covers it. What an earlier restore left it only
// reports, since that may have been written off.
func (a *account) repay(ctx context.Context) error {
	if a.advances.count == 0 {
		return nil
	}
	// Another run may have added to either. The repayments are read first, so that none is known without its advance.
	if err := cmp.Or(a.read(ctx, &a.repayments), a.read(ctx, &a.advances)); err != nil {
		return err
	}
	if left := a.advances.earlier + a.repayments.earlier; left > 0 {
		a.owner.owes.Store(true)
		a.add(Finding{Kind: Advanced, Account: a.id, Amount: left,
			Detail: fmt.Sprintf("an earlier restore had advanced it %d: withdraw that, unless it has been withdrawn or written off", left)})
	}
	owed := func() int64 { return a.advances.sum + a.repayments.sum }
	now, err := a.ready(ctx, false)
	if amount := min(owed(), now.Spendable, wallet.MaxAmount); err == nil && amount > 0 {
		terms := wallet.Terms{Reference: a.advanceReference(), Override: true, Force: now.DailyLimit.Set}
		err = a.extend(ctx, &a.repayments, wallet.Command{Op: wallet.OpWithdraw, Amount: amount, Terms: terms})
	}
	if err == nil && now.DailyLimit.Set && a.repayments.sum != 0 {
		a.add(Finding{Kind: Altered, Account: a.id, Detail: usesLimit(-a.repayments.sum)})
	}
	if err == nil && owed() > 0 {
		a.owner.owes.Store(true)
		a.add(Finding{Kind: Advanced, Account: a.id, Amount: owed(), Detail: fmt.Sprintf("it had spent %d for which the files show no source", owed())})
	}
	return err
}

// placeHold repeats a hold that is not known to have ended. It lasts its whole time again.
func (a *account) placeHold(ctx context.Context, r *request) error {
	switch {
	case r.now.Status != "":
		return nil
	case r.fate == unanswered && r.IfVersion != nil:
		return a.cancel(ctx, r)
	case r.fate == applied:
		covered, err := a.backs(ctx, r, r.Amount, false)
		if err == nil && !covered {
			a.note(r, Lost, "the hold of %d is not placed again, since the account does not cover it", r.Amount)
			return nil
		}
		if err == nil {
			_, err = a.ready(ctx, true)
		}
		if err != nil {
			return err
		}
	}
	return a.honour(ctx, r, r.Command, r.Amount)
}
