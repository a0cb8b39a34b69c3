package judge

import (
	"slices"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// statusChange is the account's opening, or a change of its status that was applied.
type statusChange struct {
	to client.AccountStatus
	at moment
}

func (a *account) dateStatuses() {
	if a.ledger != nil {
		a.statuses = []statusChange{{client.AccountOpen, a.ledger[0].at}}
	}
	for _, w := range a.writes {
		if w.Op == commerce.SetStatus && w.applied() {
			a.statuses = append(a.statuses, statusChange{w.Status, w.at})
		}
	}
}

// mayBe reports whether the account can have had one of these statuses at a moment.
func (a *account) mayBe(m moment, statuses ...client.AccountStatus) bool {
	return slices.ContainsFunc(a.statuses, func(c statusChange) bool {
		replaces := func(next statusChange) bool { return c.at.before(next.at) && next.at.before(m) }
		return slices.Contains(statuses, c.to) && !m.before(c.at) && !slices.ContainsFunc(a.statuses, replaces) &&
			(c.to == client.AccountClosed || !a.closedBefore(m))
	})
}

func (a *account) closedBefore(m moment) bool {
	return slices.ContainsFunc(a.statuses, func(c statusChange) bool { return c.to == client.AccountClosed && c.at.before(m) })
}

// allowing returns the statuses in which an account takes a request.
func allowing(r *commerce.Request) []client.AccountStatus {
	if r.Override || r.Op == commerce.SetStatus {
		return []client.AccountStatus{client.AccountOpen, client.AccountFrozen}
	}
	return []client.AccountStatus{client.AccountOpen}
}

func (a *account) checkStatus() {
	for _, v := range a.views {
		if !a.mayBe(v.at, v.Status) {
			a.violate(StatusObeyed, "%s shows a status that the account did not have", describe(v.call))
		}
	}
	for _, l := range a.entries() {
		if a.closedBefore(l.at) || l.Kind == client.KindTransferIn && !a.mayBe(a.judgedAt(l), client.AccountOpen) {
			a.violate(StatusObeyed, "%s was made while the account was frozen or closed", l)
		}
	}
	for _, w := range a.writes {
		switch {
		case !w.applied():
		case !a.mayBe(w.moment(), allowing(&w.Request)...):
			a.violate(StatusObeyed, "%s was applied while the account was frozen or closed", w)
		case w.result.Account.Status != w.Status:
			a.violate(StatusObeyed, "%s did not set the status", describe(w.told))
		case w.Status == client.AccountClosed && (w.result.Account.Balance != 0 || a.busy(w.at, span.surelyCovers)):
			a.violate(StatusObeyed, "%s closed an account that was not empty", w)
		}
	}
}

// busy reports whether an open hold, a pending transfer or fee, or a promise covers a moment.
func (a *account) busy(m moment, covers func(span, moment) bool) bool {
	return slices.ContainsFunc(a.holds, func(h *hold) bool { return covers(h.span, m) }) ||
		slices.ContainsFunc(a.sent, func(g *leg) bool { return covers(g.span, m) }) ||
		slices.ContainsFunc(a.promises, func(s span) bool { return covers(s, m) })
}
