package sim

import "github.com/ferrowise/cellgate/wallet"

// drawQuestion returns a lookup or a cancel of a payment's key. The payment may be
// on its way still, and may be tried again later.
func (w *world) drawQuestion(payment *order) *order {
	q := &order{Command: wallet.Command{Op: wallet.OpKeyStatus, Account: payment.Account, Key: payment.Key}, about: payment}
	if w.chance(0.4) {
		return q
	}
	if payment.cancel == nil {
		q.Op, payment.cancel = wallet.OpCancel, q
	}
	return payment.cancel
}

func (c *call) checkAnswerAboutKey(r *wallet.Result) {
	switch w := c.gateway.w; {
	case r.Code == wallet.OK:
		w.checkKeyResult(c.about, r.Recorded, r.Entry)
	case r.Code != wallet.KeyUnused || c.Op == wallet.OpCancel:
		w.fail("false-answer", "%v is answered %v", c.order, r.Code)
	case c.toldBefore:
		w.fail("stale-read", "%v finds nothing, after the key's result was given", c.order)
	}
}

// checkKeyResult takes a payment's result, whether the payment, a lookup or a
// cancel was told it. All must be told the same, and the ledger must agree for ever.
func (w *world) checkKeyResult(payment *order, code wallet.Code, entry wallet.Entry) {
	possible := code == wallet.OK || code == wallet.InsufficientFunds ||
		code == wallet.PreconditionFailed && payment.IfVersion != nil ||
		code == wallet.KeyCancelled && payment.cancel != nil && payment.cancel.mayApply()
	switch {
	case code == wallet.OK && (payment.line == nil || *payment.line != entry):
		w.fail("lost-write", "%v is acknowledged as %+v, and the ledger has %+v", payment, entry, payment.line)
	case code != wallet.OK && payment.line != nil:
		w.fail("refused-applied", "%v is answered %v, and is in the ledger", payment, code)
	case !possible:
		w.fail("false-answer", "%v is answered %v", payment, code)
	case payment.told && code != payment.refusal:
		w.fail("false-answer", "%v is answered %v, after %v", payment, code, payment.refusal)
	case !payment.told:
		w.count("key: " + code.String())
	}
	payment.told, payment.refusal = true, code
}
