package client

import (
	"context"
	"net/http"
)

// KeyStatus is what became of a write.
type KeyStatus string

// The statuses of a key. None ever changes.
const (
	Applied   KeyStatus = "applied"
	Declined  KeyStatus = "declined"
	Cancelled KeyStatus = "cancelled"
)

// KeyResult is what is recorded under an idempotency key.
type KeyResult struct {
	Key    string    `json:"key"`
	Status KeyStatus `json:"status"`
	// If the write was Applied, one of these is its first answer. A transfer's Entry is the debit.
	Entry   Entry    `json:"entry,omitzero"`
	Hold    Hold     `json:"hold,omitzero"`
	Account Account  `json:"account,omitzero"`
	Payment *Payment `json:"payment,omitempty"`
	// Pocket is the one that the write was sent to, or that a move left.
	Pocket string `json:"pocket,omitempty"`
	// Code says why the write was Declined.
	Code Code `json:"code,omitempty"`
}

// LookUp returns the result of the write that an account
// made with a key. ErrKeyNotFound means only "not so far": the write may still be
// on its way.
func (c *Client) LookUp(ctx context.Context, id, key string) (KeyResult, error) {
	return do[KeyResult](ctx, c, keyCall(http.MethodGet, id, "/keys/", key, ""))
}

// Cancel gives the final answer about a key: its result if it has one, and
// otherwise Cancelled, after which no write with the key is ever applied. It
// undoes nothing.
//
// An error speaks of the cancel alone, even if it matches ErrNotApplied. The write
// is then still in doubt, so call Cancel again.
func (c *Client) Cancel(ctx context.Context, id, key string) (KeyResult, error) {
	return do[KeyResult](ctx, c, keyCall(http.MethodPost, id, "/keys/", key, "/cancel"))
}
