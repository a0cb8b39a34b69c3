package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const maxPage = 1000

// Kind is the reason for an Entry.
type Kind string

// The kinds of entry.
const (
	KindOpening        Kind = "opening"
	KindDeposit        Kind = "deposit"
	KindWithdrawal     Kind = "withdrawal"
	KindTransferOut    Kind = "transfer_out"
	KindTransferIn     Kind = "transfer_in"
	KindTransferReturn Kind = "transfer_return"
	KindMoveOut        Kind = "move_out"
	KindMoveIn         Kind = "move_in"
)

// Entry is one line of a ledger. It never changes.
type Entry struct {
	Version uint64 `json:"version"`
	Kind    Kind   `json:"kind"`
	// Amount is negative for money going out, and Balance is what it left.
	Amount  int64 `json:"amount"`
	Balance int64 `json:"balance"`
	// Key is the write's idempotency key; in a transfer, the sender's.
	Key          string    `json:"key"`
	Counterparty string    `json:"counterparty"`
	Time         time.Time `json:"time"`
	Reference    string    `json:"reference,omitempty"`
	// CounterpartyPocket is set if the other end of a transfer or a move is a pocket.
	CounterpartyPocket string `json:"counterparty_pocket,omitempty"`
	// ToAmount is on both entries of a move between currencies.
	ToAmount int64 `json:"to_amount,omitempty"`
	// Hold, Partial, Override and Force are as a withdrawal or a transfer gave them.
	Hold     string `json:"hold,omitempty"`
	Override bool   `json:"override,omitempty"`
	Force    bool   `json:"force,omitempty"`
	Partial  bool   `json:"partial,omitempty"`
	// Fee is on the debit and the credit of a transfer that has one. The fee's own entries
	// have FeeOf, the version of that credit in the payee's ledger.
	Fee   Fee    `json:"fee,omitzero"`
	FeeOf uint64 `json:"fee_of,omitempty"`
	// RefundOf is on a refund's debit, and on its return.
	RefundOf uint64 `json:"refund_of,omitempty"`
	// Reason says why a transfer came back, in a KindTransferReturn.
	Reason Code `json:"reason,omitempty"`
	// Leg is the number of the leg that caused the entry, counted from 1, if Key is that of a Payment.
	Leg int `json:"leg,omitempty"`
	// Tenant owns Key and Hold, and is empty for the main one.
	Tenant string `json:"tenant,omitempty"`
	// Caller names the token whose request caused the entry. An entry from before the cluster had tenants has none.
	Caller string `json:"caller,omitempty"`
}

// Page selects part of a ledger. The zero Page is the newest 20 entries.
type Page struct {
	// Limit is at most 1,000.
	Limit int
	// Before, if not zero, selects the versions below it.
	Before uint64
	// Reference, if set, selects the entries that have it.
	Reference string
}

// Entries reads one page of a ledger, newest first.
func (c *Client) Entries(ctx context.Context, id string, page Page) ([]Entry, error) {
	query := url.Values{}
	if page.Before != 0 {
		query.Set("before", strconv.FormatUint(page.Before, 10))
	}
	if page.Reference != "" {
		query.Set("reference", page.Reference)
	}
	return c.page(ctx, id, page.Limit, query)
}

// EntriesAfter reads the page of a ledger that follows a version, oldest first. The limit is as in a Page.
func (c *Client) EntriesAfter(ctx context.Context, id string, version uint64, limit int) ([]Entry, error) {
	return c.page(ctx, id, limit, url.Values{"after": {strconv.FormatUint(version, 10)}})
}

func (c *Client) page(ctx context.Context, id string, limit int, query url.Values) ([]Entry, error) {
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	suffix := strings.TrimSuffix("/entries?"+query.Encode(), "?")
	answer, err := do[struct{ Entries []Entry }](ctx, c, accountCall(http.MethodGet, id, suffix))
	return answer.Entries, err
}

// History yields a whole ledger, newest first. It ends after yielding an error.
func (c *Client) History(ctx context.Context, id string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for page := (Page{Limit: maxPage}); page.Before != 1; {
			entries, err := c.Entries(ctx, id, page)
			if err != nil {
				yield(Entry{}, err)
			}
			if len(entries) == 0 {
				return
			}
			for _, e := range entries {
				if !yield(e, nil) {
					return
				}
				page.Before = e.Version
			}
		}
	}
}

// Boundary is an account as it was after one of its entries. Version 0 is before the first.
type Boundary struct {
	Version uint64 `json:"version"`
	Balance int64  `json:"balance"`
}

// Statement is the two ends of a period. Its entries are those after Opening.Version, through Closing.Version.
type Statement struct {
	Opening Boundary `json:"opening"`
	Closing Boundary `json:"closing"`
}

// Statement finds the ends of the period that begins at from, and ends just before until.
func (c *Client) Statement(ctx context.Context, id string, from, until time.Time) (Statement, error) {
	query := url.Values{"from": {from.UTC().Format(time.RFC3339Nano)}, "until": {until.UTC().Format(time.RFC3339Nano)}}
	return do[Statement](ctx, c, accountCall(http.MethodGet, id, "/statement?"+query.Encode()))
}
