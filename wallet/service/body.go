package service

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

// A required field that is absent or null stays zero, which Command.Validate refuses by name.

// optional is a field that a body may leave out.
type optional[T comparable] struct {
	value   T
	present bool
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom. A null makes the field present, and zero.
func (o *optional[T]) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	o.present = true
	return json.UnmarshalDecode(d, &o.value)
}

// take returns the value, or zero if it is absent. A Command cannot tell those apart, so a zero is refused here:
// a caller whose variable was unset would otherwise make a plain payment in place of a capture or a refund.
func (o *optional[T]) take(r cellgate.Request, name string) T {
	if o.present && o.value == *new(T) {
		r.Fail("%s must not be null, empty or 0; leave it out if there is none", name)
	}
	return o.value
}

type feeBody struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func depositBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Amount    int64            `json:"amount"`
		Reference optional[string] `json:"reference,omitzero"`
	}
	r.JSON(&body)
	cmd.Amount, cmd.Reference = body.Amount, body.Reference.take(r, "reference")
}

func withdrawalBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Amount    int64            `json:"amount"`
		Reference optional[string] `json:"reference,omitzero"`
		Hold      optional[string] `json:"hold,omitzero"`
		Override  optional[*bool]  `json:"override,omitzero"`
		Force     optional[*bool]  `json:"force,omitzero"`
		Final     optional[*bool]  `json:"final,omitzero"`
	}
	r.JSON(&body)
	cmd.Amount, cmd.Terms = body.Amount, debitTerms(r, &body.Reference, &body.Hold, &body.Override)
	cmd.Force, cmd.Partial = is(true, r, &body.Force, "force"), is(false, r, &body.Final, "final")
}

func transferBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		To        string            `json:"to"`
		Amount    int64             `json:"amount"`
		Reference optional[string]  `json:"reference,omitzero"`
		Hold      optional[string]  `json:"hold,omitzero"`
		Override  optional[*bool]   `json:"override,omitzero"`
		Fee       optional[feeBody] `json:"fee,omitzero"`
		RefundOf  optional[int64]   `json:"refund_of,omitzero"`
		Force     optional[*bool]   `json:"force,omitzero"`
		Final     optional[*bool]   `json:"final,omitzero"`
		Pocket    optional[*string] `json:"pocket,omitzero"`
	}
	r.JSON(&body)
	cmd.To, cmd.Amount, cmd.Terms = body.To, body.Amount, debitTerms(r, &body.Reference, &body.Hold, &body.Override)
	cmd.Fee, cmd.RefundOf = wallet.Fee(body.Fee.take(r, "fee")), uint64(body.RefundOf.take(r, "refund_of"))
	cmd.Force, cmd.Partial = is(true, r, &body.Force, "force"), is(false, r, &body.Final, "final")
	cmd.ToPocket = pocketIn(r, &body.Pocket, "pocket")
	if body.RefundOf.value < 0 {
		r.Fail("refund_of must be the version of an entry, which counts from 1")
	}
}

func debitTerms(r cellgate.Request, reference, hold *optional[string], override *optional[*bool]) wallet.Terms {
	hold.value = keyOf(hold.value)
	return wallet.Terms{Reference: reference.take(r, "reference"), Hold: hold.take(r, "hold"), Override: is(true, r, override, "override")}
}

// pocketIn takes a payee's pocket, which may be "" for the account itself, as in a move.
func pocketIn(r cellgate.Request, pocket *optional[*string], name string) string {
	if given := pocket.take(r, name); given != nil {
		return *given
	}
	return ""
}

// is reports whether a flag is present, and has this value.
func is(value bool, r cellgate.Request, flag *optional[*bool], name string) bool {
	given := flag.take(r, name)
	return given != nil && *given == value
}

func holdBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Amount    int64            `json:"amount"`
		Seconds   int64            `json:"seconds"`
		Reference optional[string] `json:"reference,omitzero"`
	}
	r.JSON(&body)
	cmd.Amount, cmd.Seconds, cmd.Reference = body.Amount, body.Seconds, body.Reference.take(r, "reference")
}

func adjustBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Amount  optional[int64] `json:"amount,omitzero"`
		Seconds optional[int64] `json:"seconds,omitzero"`
	}
	r.JSON(&body)
	cmd.Hold, cmd.Amount, cmd.Seconds = keyOf(r.Path("key")), body.Amount.take(r, "amount"), body.Seconds.take(r, "seconds")
}

// moveBody wants both ends named, since "" is one of them.
func moveBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		From      *string          `json:"from"`
		To        *string          `json:"to"`
		Amount    int64            `json:"amount"`
		ToAmount  optional[int64]  `json:"to_amount,omitzero"`
		Reference optional[string] `json:"reference,omitzero"`
		Override  optional[*bool]  `json:"override,omitzero"`
	}
	r.JSON(&body)
	if body.From == nil || body.To == nil {
		r.Fail(`from and to are required; "" is the account itself`)
		return
	}
	cmd.Pocket, cmd.ToPocket, cmd.Amount = *body.From, *body.To, body.Amount
	cmd.Terms = wallet.Terms{ToAmount: body.ToAmount.take(r, "to_amount"), Reference: body.Reference.take(r, "reference"), Override: is(true, r, &body.Override, "override")}
}

// policyBody takes a null for no limit, and no credit.
func policyBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		CreditLimit optional[int64]  `json:"credit_limit,omitzero"`
		DailyLimit  optional[*int64] `json:"daily_limit,omitzero"`
	}
	r.JSON(&body)
	p := &cmd.Policy
	p.CreditLimit, p.SetsCredit, p.SetsDaily = body.CreditLimit.value, body.CreditLimit.present, body.DailyLimit.present
	if limit := body.DailyLimit.value; limit != nil {
		p.DailyLimit, p.Limited = *limit, true
	}
}

// statusBody leaves a status past the last if the body names none.
func statusBody(r cellgate.Request, cmd *wallet.Command) {
	var body struct {
		Status string `json:"status"`
	}
	r.JSON(&body)
	for cmd.Status <= wallet.StatusClosed && cmd.Status.String() != body.Status {
		cmd.Status++
	}
}

func currencyBody(r cellgate.Request) string {
	var body struct {
		Currency optional[string] `json:"currency"`
	}
	r.JSON(&body)
	return body.Currency.take(r, "currency")
}

func openings(r cellgate.Request) []wallet.Opening {
	var body struct {
		Accounts []struct {
			ID       string           `json:"id"`
			Balance  *int64           `json:"balance"`
			Currency optional[string] `json:"currency"`
		} `json:"accounts"`
	}
	r.JSON(&body)
	openings := make([]wallet.Opening, len(body.Accounts))
	for i, row := range body.Accounts {
		if row.Balance == nil {
			r.Fail("accounts/%d/balance is required", i)
			return nil
		}
		openings[i] = wallet.Opening{ID: row.ID, Balance: *row.Balance, Currency: row.Currency.take(r, "currency")}
	}
	return openings
}
