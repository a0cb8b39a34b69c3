package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	maxNameBytes = 128
	maxPage      = 1000
)

// Account is an account's present state. Amounts are in minor units.
type Account struct {
	ID      string `json:"id"`
	Balance int64  `json:"balance"`
	// Version is the number of entries in its ledger.
	Version uint64 `json:"version"`
}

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
}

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
	Key    string `json:"key"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	Status Status `json:"status"`
}

// Open makes an account with nothing in it, unless it exists, and returns it.
func (c *Client) Open(ctx context.Context, id string) (Account, error) {
	return do[Account](ctx, c, accountCall(http.MethodPut, id, ""))
}

// Account reads an account. It sees every write that has been acknowledged.
func (c *Client) Account(ctx context.Context, id string) (Account, error) {
	return do[Account](ctx, c, accountCall(http.MethodGet, id, ""))
}

// Page selects part of a ledger. The zero Page is the newest 20 entries.
type Page struct {
	// Limit is at most 1,000.
	Limit int
	// Before, if not zero, selects the versions below it.
	Before uint64
}

// Entries reads one page of a ledger, newest first.
func (c *Client) Entries(ctx context.Context, id string, page Page) ([]Entry, error) {
	query := url.Values{}
	if page.Limit != 0 {
		query.Set("limit", strconv.Itoa(page.Limit))
	}
	if page.Before != 0 {
		query.Set("before", strconv.FormatUint(page.Before, 10))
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

// Option changes one write.
type Option func(*call)

// WithKey gives a write your own idempotency key. The same key and request give
// the first result again, for ever.
func WithKey(key string) Option { return func(c *call) { c.key = key } }

// IfVersion declines a write, with ErrPreconditionFailed, unless the account has
// this version. The decline is recorded, so a further try needs a new key.
func IfVersion(version uint64) Option {
	return func(c *call) { c.ifMatch = `"` + strconv.FormatUint(version, 10) + `"` }
}

// Deposit adds money to an account.
func (c *Client) Deposit(ctx context.Context, id string, amount int64, options ...Option) (Entry, error) {
	return c.move(ctx, id, "/deposits", movement{Amount: amount}, options)
}

// Withdraw takes money from an account.
func (c *Client) Withdraw(ctx context.Context, id string, amount int64, options ...Option) (Entry, error) {
	return c.move(ctx, id, "/withdrawals", movement{Amount: amount}, options)
}

// Transfer returns the debit. The credit follows exactly once, or the money
// comes back; TransferStatus, with the debit's Key, says which.
func (c *Client) Transfer(ctx context.Context, from, to string, amount int64, options ...Option) (Entry, error) {
	return c.move(ctx, from, "/transfers", movement{To: &to, Amount: amount}, options)
}

// TransferStatus looks up the transfer that an account made with a key.
// ErrTransferNotFound does not show that none will be made: only Cancel does.
func (c *Client) TransferStatus(ctx context.Context, from, key string) (Transfer, error) {
	return do[Transfer](ctx, c, keyCall(http.MethodGet, from, "/transfers/", key, ""))
}

type movement struct {
	To     *string `json:"to,omitempty"`
	Amount int64   `json:"amount"`
}

func (c *Client) move(ctx context.Context, id, suffix string, body movement, options []Option) (Entry, error) {
	w := accountCall(http.MethodPost, id, suffix)
	w.body, w.key = body, NewKey()
	for _, apply := range options {
		apply(&w)
	}
	names := []string{"id", id, "key", w.key}
	if body.To != nil {
		names = append(names, "to", *body.To)
	}
	w.invalid = checkNames(names...)
	return do[Entry](ctx, c, w)
}

// Opening is an account with its opening balance.
type Opening struct {
	ID      string `json:"id"`
	Balance int64  `json:"balance"`
}

// Imported is the answer to ImportBatch.
type Imported struct {
	Opened   int `json:"opened"`
	Existing int `json:"existing"`
	// Conflicts lists the accounts that were opened earlier with another
	// balance, each with that balance. They are left as they were.
	Conflicts []Opening `json:"conflicts"`
}

// ImportBatch opens up to 1,000 accounts of one cell, and is safe to repeat. It
// needs the admin token. `cellgate import` splits a file into such batches.
func (c *Client) ImportBatch(ctx context.Context, accounts []Opening) (Imported, error) {
	w := call{method: http.MethodPost, path: "/v1/admin/import", bulk: true, body: map[string][]Opening{"accounts": accounts}}
	for i := 0; i < len(accounts) && w.invalid == ""; i++ {
		w.invalid = checkNames("id", accounts[i].ID)
	}
	return do[Imported](ctx, c, w)
}

// checkNames takes pairs of field and value, and describes the first bad one.
// The gateway cannot be left to do it: JSON would turn invalid UTF-8 into the id
// of some other account, and an empty id would change the path.
func checkNames(pairs ...string) string {
	for i := 0; i < len(pairs); i += 2 {
		v := pairs[i+1]
		if v == "" || len(v) > maxNameBytes || !utf8.ValidString(v) || strings.ContainsFunc(v, unicode.IsControl) {
			return fmt.Sprintf("%s must be 1 to %d bytes of UTF-8 without control characters", pairs[i], maxNameBytes)
		}
	}
	return ""
}

func accountCall(method, id, suffix string) call {
	account := escape(id)
	return call{method: method, path: "/v1/accounts/" + account + suffix, account: account, invalid: checkNames("id", id)}
}

func keyCall(method, id, before, key, after string) call {
	w := accountCall(method, id, before+escape(key)+after)
	w.pathKey, w.invalid = escape(key), checkNames("id", id, "key", key)
	return w
}

// escape encodes a path segment. url.PathEscape leaves "." and "..", which a
// proxy would resolve.
func escape(segment string) string {
	if segment == "." || segment == ".." {
		return strings.Repeat("%2E", len(segment))
	}
	return url.PathEscape(segment)
}
