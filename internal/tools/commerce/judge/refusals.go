package judge

import (
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// refusals has the status of each error that a market's requests can meet, apart from failures.
var refusals = map[client.Code]int{
	client.ErrAccountNotFound:    http.StatusNotFound,
	client.ErrKeyNotFound:        http.StatusNotFound,
	client.ErrTransferNotFound:   http.StatusNotFound,
	client.ErrPaymentNotFound:    http.StatusNotFound,
	client.ErrHoldNotFound:       http.StatusNotFound,
	client.ErrEntryNotFound:      http.StatusNotFound,
	client.ErrCurrencyMismatch:   http.StatusConflict,
	client.ErrPreconditionFailed: http.StatusPreconditionFailed,
	client.ErrKeyReused:          http.StatusUnprocessableEntity,
	client.ErrKeyCancelled:       http.StatusUnprocessableEntity,
	client.ErrInsufficientFunds:  http.StatusUnprocessableEntity,
	client.ErrAccountFrozen:      http.StatusUnprocessableEntity,
	client.ErrAccountClosed:      http.StatusUnprocessableEntity,
	client.ErrAccountNotEmpty:    http.StatusUnprocessableEntity,
	client.ErrHoldNotOpen:        http.StatusUnprocessableEntity,
	client.ErrOverCapture:        http.StatusUnprocessableEntity,
	client.ErrHoldLimit:          http.StatusUnprocessableEntity,
	client.ErrNotRefundable:      http.StatusUnprocessableEntity,
	client.ErrLimitExceeded:      http.StatusUnprocessableEntity,
	client.ErrOverRefund:         http.StatusUnprocessableEntity,
}

func mayRefuse(c *commerce.Call) bool { return refusals[c.Answer.Code] == c.Answer.Status }

// isDecline reports whether a code is recorded as the key's result.
func isDecline(code client.Code) bool {
	return refusals[code] >= http.StatusPreconditionFailed && code != client.ErrKeyReused
}

func (a *account) checkRefusals() {
	for _, c := range a.calls {
		if code := c.Answer.Code; refusals[code] != 0 && !isDecline(code) && !c.Edited && !a.fair(&c.Request, code, during(c)) {
			a.violate(TrueRefusal, "%s had no cause", describe(c))
		}
	}
	for _, w := range a.writes {
		if w.result.Status == client.Declined && !a.fair(&w.Request, w.result.Code, w.at) {
			a.violate(TrueRefusal, "%s had no cause to be declined with %s", w, w.result.Code)
		}
		if w.applied() && (!a.mayMatch(&w.Request, w.at) || w.line != nil && w.IfVersion != nil && w.line.Version != *w.IfVersion+1) {
			a.violate(TrueLedger, "%s was applied at another version", w)
		}
	}
}

func (a *account) mayMatch(r *commerce.Request, at moment) bool {
	return a.atSomeVersion(at, func(version int) bool { return r.IfVersion == nil || *r.IfVersion == uint64(version) })
}

// fair follows the order in which a request is judged: its key, the account's existence, If-Match, its status, and the rest.
func (a *account) fair(r *commerce.Request, code client.Code, at moment) bool {
	w := a.byKey[r.Key]
	switch code {
	case client.ErrKeyNotFound:
		return r.Op == commerce.LookUp && (w == nil || !w.moment().before(at))
	case client.ErrTransferNotFound:
		return r.Op == commerce.ReadTransfer && (w == nil || !w.applied() || !w.moment().before(at))
	case client.ErrPaymentNotFound:
		return r.Op == commerce.ReadPayment && (w == nil || !w.applied() || !w.moment().before(at))
	case client.ErrAccountNotFound:
		return true // It has dated the account's opening.
	case client.ErrCurrencyMismatch:
		return r.Currency != "" && r.Currency != a.currency && a.mayMatch(r, at)
	case client.ErrPreconditionFailed:
		return r.IfVersion != nil && a.atSomeVersion(at, func(version int) bool { return *r.IfVersion != uint64(version) })
	case client.ErrAccountClosed:
		return r.Op.Keyed() && a.mayMatch(r, at) && a.mayBe(at, client.AccountClosed)
	case client.ErrAccountFrozen:
		return r.Op.Keyed() && a.mayMatch(r, at) && a.mayBe(at, client.AccountFrozen) && !slices.Contains(allowing(r), client.AccountFrozen)
	}
	if r.Op == commerce.ReadHold || r.Op == commerce.Release {
		return code == client.ErrHoldNotFound && a.mayLackHold(r.Key, at)
	}
	return r.Op.Keyed() && a.mayMatch(r, at) && a.mayBe(at, allowing(r)...) && a.hasCause(r, code, at)
}

func (a *account) mayLackHold(key string, at moment) bool {
	h := a.hold(key)
	return h == nil || !h.began.before(at)
}

func (a *account) hasCause(r *commerce.Request, code client.Code, at moment) bool {
	h, credit := a.hold(r.Hold), a.refundable(r)
	held, holds := a.held(at, span.mayCover)
	switch code {
	case client.ErrHoldNotFound:
		return r.Hold != "" && a.mayLackHold(r.Hold, at)
	case client.ErrHoldNotOpen:
		return h != nil && !at.before(h.ended)
	case client.ErrOverCapture:
		return h != nil && r.Total() > h.leastUnclaimed(at)
	case client.ErrHoldLimit:
		return r.Op == commerce.PlaceHold && holds >= maxOpenHolds
	case client.ErrEntryNotFound:
		return a.atSomeVersion(at, func(version int) bool { return uint64(version) < r.RefundOf })
	case client.ErrNotRefundable:
		return r.RefundOf != 0 && a.has(r.RefundOf) && credit == nil
	case client.ErrOverRefund:
		return credit != nil && a.atSomeVersion(at, func(version int) bool { return a.refunded(credit, version)+r.Amount > credit.Amount })
	case client.ErrInsufficientFunds:
		return r.Op != commerce.Deposit && r.Hold == "" && a.atSomeVersion(at, func(version int) bool { return a.balance(version)-held < r.Total() })
	case client.ErrAccountNotEmpty:
		return r.Status == client.AccountClosed && (a.busy(at, span.mayCover) || a.atSomeVersion(at, func(version int) bool { return a.balance(version) > 0 }))
	}
	return false
}
