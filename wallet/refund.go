package wallet

import (
	"sort"

	"github.com/ferrowise/cellgate/codec"
)

// refunds is the last of a credit's rows in tableRefunded. Each refund, and each return of
// one, adds a row with the new total. One row that changed would have to be hot, and stay so for ever.
type refunds struct {
	id           string
	credit, rows uint64
	total        int64
}

func (r *refunds) code(k *codec.Coder) { codec.Int(k, &r.total) }

// refunds finds the last row by doubling and then by halves, since they are numbered from 1 with no gap.
func (t *tables) refunds(id string, credit uint64) refunds {
	lacks := func(n int) bool { return !t.Has(refundedKey(t.Key, id, credit, uint64(n))) }
	present, absent := 0, 1
	for !lacks(absent) {
		present, absent = absent, 2*absent
	}
	present += sort.Search(absent-present-1, func(i int) bool { return lacks(present + 1 + i) })
	r := refunds{id: id, credit: credit, rows: uint64(present)}
	if r.rows > 0 {
		t.Need(refundedKey(t.Key, id, credit, r.rows), r.code)
	}
	return r
}

// addRefund changes the total by an amount, which is negative for a return.
func (t *tables) addRefund(r refunds, amount int64) {
	r.total += amount
	t.Put(refundedKey(t.Key, r.id, r.credit, r.rows+1), r.code)
}

// refundable says whether a transfer may refund the entry that it names. The whole of a
// credit may be refunded, even if it bore a fee: that is what its payer paid.
func (t *tables) refundable(c *Command, a *account) (refunds, Code) {
	if c.RefundOf > a.version {
		return refunds{}, EntryNotFound
	}
	credit := t.line(c.Account, c.RefundOf)
	if credit.Kind != KindTransferIn || credit.Counterparty != c.To {
		return refunds{}, NotRefundable
	}
	r := t.refunds(c.Account, c.RefundOf)
	if r.total+c.Amount > credit.Amount {
		return r, OverRefund
	}
	return r, OK
}
