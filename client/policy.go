package client

import (
	"context"
	"encoding/json"
)

// Limit is an amount, if Set. The zero Limit is none, and LimitOf(0) allows nothing.
type Limit struct {
	Amount int64
	Set    bool
}

// LimitOf returns a Limit that is Set.
func LimitOf(amount int64) Limit { return Limit{amount, true} }

// MarshalJSON writes null for no limit.
func (l Limit) MarshalJSON() ([]byte, error) {
	if !l.Set {
		return []byte("null"), nil
	}
	return json.Marshal(l.Amount)
}

// UnmarshalJSON reads a number, or null.
func (l *Limit) UnmarshalJSON(text []byte) error {
	*l = Limit{Set: string(text) != "null"}
	return json.Unmarshal(text, &l.Amount)
}

// PolicyChange has the parts of a policy that are to change. Each that is nil stays as it is.
type PolicyChange struct {
	// CreditLimit is how far below zero the account may go. To set it above 0 needs the scope overdraw.
	CreditLimit *int64 `json:"credit_limit,omitempty"`
	// DailyLimit bounds the open holds and the debits of the last 24 hours, together.
	DailyLimit *Limit `json:"daily_limit,omitempty"`
}

// SetPolicy changes what an account may spend, and needs the scope manage.
func (c *Client) SetPolicy(ctx context.Context, id string, change PolicyChange, options ...Option) (Account, error) {
	return do[Account](ctx, c, keyedCall(id, "/policy", terms{PolicyChange: change}, options))
}
