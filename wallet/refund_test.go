package wallet

import (
	"strconv"
	"testing"
)

func refund(id, key, to string, amount int64, of uint64) Command {
	return with(transfer(id, key, to, amount), Terms{RefundOf: of})
}

func TestRefundsNeverPassTheirCredit(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, shop, platform := a.fund(0, 1000), b.fund(1, 5000), c.fund(2, 0)
		b.do(refund(shop, "first", ann, 600, 2), EntryNotFound)
		a.do(with(transfer(ann, "order", shop, 1000), Terms{Fee: Fee{platform, 30}}), OK)
		drain(a, b, c)
		b.do(refund(shop, "an opening", ann, 1, 1), NotRefundable)
		b.do(refund(shop, "a debit", platform, 1, 3), NotRefundable)
		b.do(refund(shop, "a stranger", platform, 1, 2), NotRefundable)

		b.do(refund(shop, "first", ann, 600, 2), OK)
		b.failOver()
		b.do(refund(shop, "second", ann, 600, 2), OverRefund) // The first counts while it is pending.
		drain(a, b, c)

		a.do(setStatus(ann, "freeze", StatusFrozen), OK)
		b.do(refund(shop, "returned", ann, 400, 2), OK)
		drain(a, b, c)
		equal(t, b.newest(shop).RefundOf, 2)
		a.do(setStatus(ann, "thaw", StatusOpen), OK)
		for i := range 40 {
			b.do(refund(shop, "over"+strconv.Itoa(i), ann, int64(401-10*i), 2), OverRefund)
			b.do(refund(shop, strconv.Itoa(i), ann, 10, 2), OK)
		}
		b.do(refund(shop, "last", ann, 1, 2), OverRefund)

		c.do(refund(platform, "the fee", shop, 30, 1), OK)
		drain(a, b, c)
		equal(t, [...]int64{a.balance(ann), b.balance(shop), c.balance(platform)}, [...]int64{1000, 5000, 0})
	})
}
