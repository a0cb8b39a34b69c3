package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// HoldStatus is how a hold stands. It leaves HoldOpen once.
type HoldStatus string

// The statuses of a hold.
const (
	HoldOpen     HoldStatus = "open"
	HoldCaptured HoldStatus = "captured"
	HoldReleased HoldStatus = "released"
	HoldExpired  HoldStatus = "expired"
)

// Hold is money that is set aside for a later payment.
type Hold struct {
	// Key is the idempotency key that made it, and is its name.
	Key string `json:"key"`
	// Amount includes what has been Captured.
	Amount      int64      `json:"amount"`
	Captured    int64      `json:"captured"`
	Status      HoldStatus `json:"status"`
	SecondsLeft int64      `json:"seconds_left"`
	Reference   string     `json:"reference,omitempty"`
	// Tenant owns Key, and is empty for the main one. Only its tokens can capture or release the hold.
	Tenant string `json:"tenant,omitempty"`
}

// PlaceHold sets money aside for a time, which is rounded up to whole seconds and is at most 31 days.
// To pay from it, pass Capturing to Withdraw or Transfer.
func (c *Client) PlaceHold(ctx context.Context, id string, amount int64, lasts time.Duration, options ...Option) (Hold, error) {
	return do[Hold](ctx, c, keyedCall(id, "/holds", terms{Amount: &amount, Seconds: wholeSeconds(lasts)}, options))
}

func wholeSeconds(d time.Duration) *int64 {
	seconds := int64(d / time.Second)
	if d%time.Second > 0 {
		seconds++
	}
	return &seconds
}

// AdjustHold gives an open hold a new amount, which includes what has been captured, and has it last for a time from now.
// A zero leaves that part as it is. It takes a key of its own.
func (c *Client) AdjustHold(ctx context.Context, id, hold string, amount int64, lasts time.Duration, options ...Option) (Hold, error) {
	var t terms
	if amount != 0 {
		t.Amount = &amount
	}
	if lasts != 0 {
		t.Seconds = wholeSeconds(lasts)
	}
	w := keyedCall(id, "/holds/"+escape(hold)+"/adjust", t, options)
	w.pathKey, w.invalid = escape(hold), cmp.Or(w.invalid, checkNames("hold", hold))
	return do[Hold](ctx, c, w)
}

// Hold reads a hold as it is now. ErrHoldNotFound means only "not so far".
func (c *Client) Hold(ctx context.Context, id, key string) (Hold, error) {
	return do[Hold](ctx, c, keyCall(http.MethodGet, id, "/holds/", key, ""))
}

// Holds lists an account's open holds.
func (c *Client) Holds(ctx context.Context, id string) ([]Hold, error) {
	answer, err := do[struct{ Holds []Hold }](ctx, c, accountCall(http.MethodGet, id, "/holds"))
	return answer.Holds, err
}

// Release frees a hold if it is open, and returns its final state, which may be HoldCaptured.
// It is safe to repeat.
func (c *Client) Release(ctx context.Context, id, key string) (Hold, error) {
	return do[Hold](ctx, c, keyCall(http.MethodPost, id, "/holds/", key, "/release"))
}
