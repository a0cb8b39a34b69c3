package client

import (
	"net/http"
	"strconv"
)

// Option changes one write. One that the write does not take gives ErrInvalidRequest.
type Option func(*call)

// WithKey gives a write your own idempotency key. The same key and request give
// the first result again, for ever.
func WithKey(key string) Option { return func(c *call) { c.key = key } }

// IfVersion declines a write, with ErrPreconditionFailed, unless the account has
// this version. The decline is recorded, so a further try needs a new key.
func IfVersion(version uint64) Option {
	return func(c *call) { c.ifMatch = `"` + strconv.FormatUint(version, 10) + `"` }
}

// WithReference puts a name of your own, such as an order's number, on a hold, or on every entry
// that a payment causes. It is part of the request, so a retry must repeat it.
func WithReference(reference string) Option { return func(c *call) { c.terms.Reference = &reference } }

// Capturing pays a withdrawal, a transfer or a payment out of the hold with this key, and frees the rest of that hold.
func Capturing(hold string) Option { return func(c *call) { c.terms.Hold = &hold } }

// LeavingRest has a capture leave the rest of its hold open, for further captures.
func LeavingRest() Option { return func(c *call) { c.terms.Final = new(false) } }

// WithForce has a withdrawal or a transfer made whatever is available, as for a chargeback. It needs the scope overdraw.
func WithForce() Option { return func(c *call) { c.terms.Force = true } }

// ToPocket has a transfer paid into one of its payee's pockets.
func ToPocket(name string) Option { return func(c *call) { c.terms.Pocket = &name } }

// ExchangedFor says what a move between two currencies credits. It needs the scope exchange.
func ExchangedFor(amount int64) Option { return func(c *call) { c.terms.ToAmount = &amount } }

// WithFee has the payee of a transfer pass part of it on to another account, as it arrives.
func WithFee(to string, amount int64) Option { return func(c *call) { c.terms.Fee = &Fee{to, amount} } }

// RefundOf makes a transfer a refund of the KindTransferIn with this version in the sender's ledger.
func RefundOf(version uint64) Option { return func(c *call) { c.terms.RefundOf = &version } }

// WithOverride lets a withdrawal or a transfer leave a frozen account. It needs the scope manage.
func WithOverride() Option { return func(c *call) { c.terms.Override = true } }

// terms is the body of a keyed write. Its fields are pointers so that a zero is sent, and refused:
// a refund of version 0 must not become a plain transfer.
type terms struct {
	To        *string        `json:"to,omitempty"`
	Amount    *int64         `json:"amount,omitempty"`
	Seconds   *int64         `json:"seconds,omitempty"`
	Status    *AccountStatus `json:"status,omitempty"`
	Reference *string        `json:"reference,omitempty"`
	Hold      *string        `json:"hold,omitempty"`
	Fee       *Fee           `json:"fee,omitempty"`
	RefundOf  *uint64        `json:"refund_of,omitempty"`
	Mode      Mode           `json:"mode,omitempty"`
	Legs      []Leg          `json:"legs,omitempty"`
	Override  bool           `json:"override,omitempty"`
	Force     bool           `json:"force,omitempty"`
	Final     *bool          `json:"final,omitempty"`
	Pocket    *string        `json:"pocket,omitempty"`
	From      *string        `json:"from,omitempty"`
	ToAmount  *int64         `json:"to_amount,omitempty"`
	PolicyChange
}

// Fee is the part of a transfer that its payee passes on.
type Fee struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func keyedCall(id, suffix string, t terms, options []Option) call {
	w := accountCall(http.MethodPost, id, suffix)
	w.terms, w.body, w.key = &t, &t, NewKey()
	for _, apply := range options {
		apply(&w)
	}
	names := []string{"id", id, "key", w.key}
	add := func(field string, name *string) {
		if name != nil {
			names = append(names, field, *name)
		}
	}
	if t.From == nil {
		add("to", t.To)
	}
	add("pocket", t.Pocket)
	add("reference", t.Reference)
	add("hold", t.Hold)
	if t.Fee != nil {
		add("fee/to", &t.Fee.To)
	}
	w.invalid = checkNames(names...)
	return w
}
