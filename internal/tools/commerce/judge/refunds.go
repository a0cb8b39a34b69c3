package judge

import (
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// refundable returns the credit that a refund names, if it may be refunded to that payee.
func (a *account) refundable(r *commerce.Request) *line {
	if !a.has(r.RefundOf) {
		return nil
	}
	if l := a.ledger[r.RefundOf]; l.Kind == client.KindTransferIn && l.Counterparty == r.To {
		return l
	}
	return nil
}

// refunded adds up a credit's refunds, less those returned, through a version.
func (a *account) refunded(credit *line, version int) (sum int64) {
	for _, w := range a.writes {
		if w.RefundOf != credit.Version {
			continue
		}
		for _, l := range [...]*line{w.legs[0].debit, w.legs[0].returned} {
			if l != nil && int(l.Version) <= version {
				sum -= l.Amount
			}
		}
	}
	return sum
}

func (a *account) checkRefunds() {
	for _, w := range a.writes {
		if w.RefundOf == 0 || w.line == nil {
			continue
		}
		if credit := a.refundable(&w.Request); credit == nil || credit.Version > w.line.Version {
			a.violate(RefundsWithinCredit, "%s refunds no credit from its payee", w)
		} else if sum := a.refunded(credit, int(w.line.Version)); sum > credit.Amount {
			a.violate(RefundsWithinCredit, "%s takes the refunds of %s to %d", w, credit, sum)
		}
		a.Counts["refunds"]++
		if w.legs[0].returned != nil {
			a.Counts["refunds returned"]++
		}
	}
}
