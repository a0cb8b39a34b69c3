package client

import (
	"cmp"
	"context"
	"net/http"
	"time"
)

// Status is how far a transfer has got.
type Status string

// The statuses of a transfer.
const (
	Pending   Status = "pending"
	Completed Status = "completed"
	Returned  Status = "returned"
)

// Transfer is a transfer whose debit has been made.
type Transfer struct {
	Key       string `json:"key"`
	To        string `json:"to"`
	Pocket    string `json:"pocket,omitempty"`
	Amount    int64  `json:"amount"`
	Status    Status `json:"status"`
	Reference string `json:"reference,omitempty"`
	// Reason says why it was Returned.
	Reason Code `json:"reason,omitempty"`
}

// Deposit adds money to an account.
func (c *Client) Deposit(ctx context.Context, id string, amount int64, options ...Option) (Entry, error) {
	return do[Entry](ctx, c, paymentCall(id, "/deposits", amount, options))
}

// Withdraw takes money from an account.
func (c *Client) Withdraw(ctx context.Context, id string, amount int64, options ...Option) (Entry, error) {
	return do[Entry](ctx, c, paymentCall(id, "/withdrawals", amount, options))
}

// Transfer returns the debit. The credit follows exactly once, or the money
// comes back; TransferStatus, with the debit's Key, says which.
func (c *Client) Transfer(ctx context.Context, from, to string, amount int64, options ...Option) (Entry, error) {
	return do[Entry](ctx, c, transferCall(from, to, amount, options))
}

// TransferAndWait is Transfer, and then waits until the transfer is Completed or Returned. After
// Completed, every request to the payee sees the credit.
//
// Once the debit is known there is no error. The status is Pending if Config.RetryFor or the
// context ends first: call again, with the debit's Key.
func (c *Client) TransferAndWait(ctx context.Context, from, to string, amount int64, options ...Option) (Entry, Status, error) {
	known, err := settle(ctx, c, transferCall(from, to, amount, options), func(a *awaited) Status { return a.status })
	return known.Entry, known.status, err
}

// settle makes a write that waits, and repeats it while it is Pending.
func settle[T any](ctx context.Context, c *Client, w call, status func(*T) Status) (T, error) {
	// An attempt that waits keeps its place in the room, for seconds if the payee's cell is closed. So where
	// places are scarce, the first only makes the write, and the waiting is left to repeats, which need none.
	waited := !c.room.first.scarce()
	w.wait, w.began = waited, time.Now()
	known, err := do[T](ctx, c, w)
	w.wait, w.pending = true, true
	if err == nil && !waited && status(&known) == Pending {
		if again, err := do[T](ctx, c, w); err == nil {
			known = again
		}
	}
	for err == nil && status(&known) == Pending && time.Since(w.began) < c.config.RetryFor {
		select { // A gateway that cannot reach the cell answers at once.
		case <-time.After(firstBackoff):
		case <-ctx.Done():
		}
		again, err := do[T](ctx, c, w)
		if err != nil {
			break
		}
		known = again
	}
	return known, err
}

// awaited is the answer to a transfer that waits.
type awaited struct {
	Entry
	status Status
}

func (a *awaited) readHeader(h http.Header) {
	a.status = cmp.Or(Status(h.Get("Cellgate-Transfer")), Pending)
}

// TransferStatus looks up the transfer that an account made with a key.
// ErrTransferNotFound does not show that none will be made: only Cancel does.
func (c *Client) TransferStatus(ctx context.Context, from, key string) (Transfer, error) {
	return do[Transfer](ctx, c, keyCall(http.MethodGet, from, "/transfers/", key, ""))
}

func paymentCall(id, suffix string, amount int64, options []Option) call {
	return keyedCall(id, suffix, terms{Amount: &amount}, options)
}

func transferCall(from, to string, amount int64, options []Option) call {
	return keyedCall(from, "/transfers", terms{To: &to, Amount: &amount}, options)
}
