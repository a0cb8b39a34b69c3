package resend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// An orphan is a fee whose credit is lost. Its entry does not name the payer, and payers may use the same key. So one is
// taken for a request's only if it is no older than that, and if the files have as many requests as there are orphans like it.

// usualSkew is how far a fee may be dated before its debit while the clocks are sound.
const usualSkew = time.Second

// feeLook is all that a fee's entry tells of its request.
type feeLook struct {
	payee, to, tenant, key string
	amount                 int64
}

func lookOf(r *request, s share) feeLook {
	return feeLook{s.payee.id, s.fee.To, r.Tenant, r.Key, s.fee.Amount}
}

func (x *run) countFeeLines() {
	x.feeLines = map[feeLook]int{}
	for _, r := range x.keyed {
		for _, s := range x.tornShares(r) {
			if s.fee.Amount != 0 {
				x.feeLines[lookOf(r, s)]++
			}
		}
	}
}

// orphans is what the fee account's ledger has of a share's lost credits.
type orphans struct {
	// fees has those that are the request's, or another's of the files.
	fees []client.Entry
	// unclear says that there are some which may or may not be. None is then touched.
	unclear bool
	// own says that one is surely the request's.
	own bool
}

// givenUp reports whether a cell that ended at a time lacks all its entries.
func givenUp(endedAt time.Time) bool { return endedAt.UnixMicro() == 1 }

// madeAfter returns a time before every debit that a request has ever had, or reports false if it has had none.
func (x *run) madeAfter(r *request) (time.Time, bool) {
	payer, debit := x.accounts[r.Account], r.now.Entry
	if !payer.endsEarly() {
		return debit.Time, r.debited()
	}
	lost := cmp.Or(r.time, payer.endedAt)
	if r.debited() && debit.Time.Before(lost) {
		return debit.Time, true
	}
	return lost, true
}

func (x *run) orphansOf(ctx context.Context, r *request, s share) (orphans, error) {
	to := x.accounts[s.fee.To]
	made, ever := x.madeAfter(r)
	if to == nil || !s.payee.endsEarly() || !ever {
		return orphans{}, nil
	}
	since := slices.MaxFunc([]time.Time{made, s.payee.endedAt}, time.Time.Compare).Add(-clockMargin)
	fees, err := x.ledgerOf(to.id).findAll(ctx, since, creditID{s.payee.id, r.Tenant, r.Key, true})
	if err != nil {
		return orphans{}, err
	}
	var all, recent []client.Entry
	for i, fee := range fees {
		if fee.Amount != s.fee.Amount || fee.Time.Before(since) {
			continue
		}
		if orphan, err := x.isOrphan(ctx, r, s.payee, fee, fees[i+1:]); err != nil {
			return orphans{}, err
		} else if orphan {
			all = append(all, fee)
			if !fee.Time.Before(made.Add(-usualSkew)) {
				recent = append(recent, fee)
			}
		}
	}
	// A substitute has no line of its own, and no other request has its key.
	lines, undated := max(x.feeLines[lookOf(r, s)], 1), givenUp(made) && givenUp(s.payee.endedAt)
	excess, err := x.exceed(ctx, r, to, recent, lines)
	if err != nil {
		return orphans{}, err
	}
	if excess || len(recent) == 0 && mostAtOnce(all) >= lines || undated && len(all) > 0 {
		return orphans{unclear: true}, nil
	}
	return orphans{fees: recent, own: len(recent) > 0 && mostAtOnce(all) >= lines}, nil
}

// exceed reports whether some orphans are more than so many requests can have left, beside those that earlier runs have dealt with.
func (x *run) exceed(ctx context.Context, r *request, to *account, fees []client.Entry, requests int) (bool, error) {
	if mostAtOnce(fees) <= requests {
		return false, nil
	}
	var left []client.Entry
	for _, fee := range fees {
		if gone, err := x.booked(ctx, to, strayFeeKey(r, to, fee.Version)); err != nil {
			return false, err
		} else if !gone {
			left = append(left, fee)
		}
	}
	_, deposited, err := x.lastDeposit(ctx, r, to, "fee")
	if deposited != 0 && len(left) == len(fees) && x.accounts[r.Account].endsEarly() { // A run was cut short between that deposit and the withdrawal.
		requests++
	}
	return mostAtOnce(left) > requests, err
}

// mostAtOnce returns how many requests some orphans stand for, at least. One request can leave one at each restore, and the versions of their credits then go back.
func mostAtOnce(fees []client.Entry) (most int) {
	for i, n := 0, 0; i < len(fees); i++ {
		n++
		if i > 0 && fees[i].FeeOf <= fees[i-1].FeeOf {
			n = 1
		}
		most = max(most, n)
	}
	return most
}

// isOrphan goes by the entry that the fee names. A lost one's version may since have gone to any other, or to the same credit made again.
func (x *run) isOrphan(ctx context.Context, r *request, payee *account, fee client.Entry, later []client.Entry) (bool, error) {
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

// withdrawOrphans follows mendCredits, which has left the fee account with the fee once more if it is due.
func (x *run) withdrawOrphans(ctx context.Context, r *request, s share) error {
	to := x.accounts[s.fee.To]
	if s.orphans.unclear {
		x.add(Finding{Kind: Lost, Account: to.id, Tenant: r.Tenant, Key: r.Key, Line: r.place,
			Detail: fmt.Sprintf("it has fees of %d from %s under this key that may be other payers', so none is corrected: see that it has this request's once, if that was paid", s.fee.Amount, quoted(s.payee.id))})
	}
	for _, fee := range s.orphans.fees {
		if err := x.withdrawFee(ctx, r, "the partial cut has a fee without the credit that bore it", s.payee, to, strayFeeKey(r, to, fee.Version), fee.Amount); err != nil {
			return err
		}
	}
	return nil
}

// withdrawFee takes back an orphan, or the fee of a stray. A closed account keeps one, as it keeps a stray, and the payee then gives up the fee that came back.
func (x *run) withdrawFee(ctx context.Context, r *request, why string, payee, to *account, key string, amount int64) error {
	if !to.closed || cmp.Or(r.keptFee, key) != key || !r.debited() || r.ended == returned || r.feeEnded == returned {
		return x.book(ctx, r, why, to, key, -amount)
	}
	gone, err := x.booked(ctx, to, key)
	if err != nil {
		return err
	}
	now, err := x.settle(ctx, x.teller(r.token), r.Account, r.now.Entry, nil)
	switch {
	case err != nil:
		return err
	case gone || now.transfer != completed || now.fee == completed:
		return x.book(ctx, r, why, to, key, -amount)
	}
	r.keptFee = key
	if now.fee != returned { // The credit is lost, and its deposit leaves the fee out.
		return nil
	}
	return x.book(ctx, r, why+", and the fee's account has closed", payee, ownKey(r.id(), "debit-fee"), -amount)
}

// listUntraced lists a fee that has left its payee and is in no ledger, unless a deposit stands for it. It may yet arrive.
func (x *run) listUntraced(ctx context.Context, r *request, payee string, fee client.Fee) error {
	if _, deposited, err := x.lastDeposit(ctx, r, x.accounts[fee.To], "fee"); deposited != 0 || err != nil {
		return err
	}
	x.add(Finding{Kind: Lost, Account: fee.To, Tenant: r.Tenant, Key: r.Key, Amount: fee.Amount, Line: r.place,
		Detail: fmt.Sprintf("the partial cut lacks its fee of %d from %s: deposit that, unless `verify` shows money in flight", fee.Amount, quoted(payee))})
	return nil
}

// traceFee looks for the fee of a stray that stands in, since no repeat sends another.
func (x *run) traceFee(ctx context.Context, r *request, payee *account, stray client.Entry) error {
	if x.accounts[stray.Fee.To] == nil {
		return nil
	}
	if ended, err := x.settleFee(ctx, payee.id, stray.Fee.To, stray, false); ended != untraced || err != nil {
		return err
	}
	return x.listUntraced(ctx, r, payee.id, stray.Fee)
}

// lostFeeEnded says how the fee of a lost credit had ended, or is empty if nothing tells. No fee counts as returned.
func (x *run) lostFeeEnded(ctx context.Context, r *request, s share) (string, error) {
	to := x.accounts[s.fee.To]
	if to == nil || !to.exists && !to.endsEarly() {
		return returned, nil
	}
	switch _, deposited, err := x.lastDeposit(ctx, r, to, "fee"); {
	case err != nil:
		return "", err
	case deposited != 0:
		return completed, nil
	case r.feeEnded != "":
		return r.feeEnded, nil
	case r.ended == returned || to.exists && to.currency != s.payee.currency:
		return returned, nil
	case s.orphans.own:
		return completed, nil
	}
	return "", nil
}

// strayFeeKey returns the key that withdraws a fee. It follows from the fee's own entry, since its credit may be lost.
func strayFeeKey(r *request, to *account, version uint64) string {
	return ownKey(keyID{to.id, r.Tenant, r.Key}, fmt.Sprint("stray-", version))
}

// feeKey returns that of a credit's fee, or nothing if the fee has not arrived. An earlier release withdrew it under the credit's number.
func (x *run) feeKey(ctx context.Context, r *request, payee, to *account, credit client.Entry, number int) (string, error) {
	key := strayKey(r, "fee", number)
	if used, err := x.booked(ctx, to, key); used || err != nil || !to.exists {
		return key, err
	}
	// A lost credit of the same version may have left a fee there, though this one's came back.
	sender := x.ledgerOf(payee.id)
	if back, err := sender.search(ctx, credit.Time, func() bool { return sender.feesBack[credit.Version] }); back || err != nil {
		return "", err
	}
	var version uint64
	book := x.ledgerOf(to.id)
	found, err := book.search(ctx, credit.Time.Add(-clockMargin), func() bool {
		version = book.fees[feeID{payee.id, credit.Key, credit.Version}]
		return version != 0
	})
	if !found {
		return "", err
	}
	return strayFeeKey(r, to, version), err
}
