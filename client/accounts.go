package client

import (
	"context"
	"net/http"
)

// Account is an account's present state. Amounts are in minor units.
type Account struct {
	ID string `json:"id"`
	// Pocket is set if this is one of the account's pockets.
	Pocket string `json:"pocket,omitempty"`
	// Balance is negative only by credit or a forced debit.
	Balance int64 `json:"balance"`
	// Version is the number of entries in its ledger.
	Version  uint64        `json:"version"`
	Currency string        `json:"currency,omitempty"`
	Status   AccountStatus `json:"status,omitempty"`
	// Held is the sum of its open holds, and Available the rest of its balance.
	Held      int64 `json:"held"`
	Available int64 `json:"available"`
	// Spendable is Available and the CreditLimit.
	Spendable   int64 `json:"spendable"`
	CreditLimit int64 `json:"credit_limit,omitempty"`
	DailyLimit  Limit `json:"daily_limit,omitzero"`
}

// AccountStatus says what an account may do.
type AccountStatus string

// The statuses of an account.
const (
	AccountOpen AccountStatus = "open"
	// AccountFrozen takes only returns, and payments made WithOverride.
	AccountFrozen AccountStatus = "frozen"
	// AccountClosed takes nothing, and is final.
	AccountClosed AccountStatus = "closed"
)

// Open makes an account with nothing in it, unless it exists, and returns it.
func (c *Client) Open(ctx context.Context, id string) (Account, error) {
	return do[Account](ctx, c, accountCall(http.MethodPut, id, ""))
}

// OpenIn is Open for an account in a currency. If it exists in another, the error is ErrCurrencyMismatch.
func (c *Client) OpenIn(ctx context.Context, id, currency string) (Account, error) {
	w := accountCall(http.MethodPut, id, "")
	w.body = map[string]string{"currency": currency}
	return do[Account](ctx, c, w)
}

// SetStatus freezes, thaws or closes an account, and needs the scope manage. Closing is declined with
// ErrAccountNotEmpty while the account has money, an open hold or a pending transfer.
func (c *Client) SetStatus(ctx context.Context, id string, status AccountStatus, options ...Option) (Account, error) {
	return do[Account](ctx, c, keyedCall(id, "/status", terms{Status: &status}, options))
}

// Account reads an account. It sees every write that has been acknowledged.
func (c *Client) Account(ctx context.Context, id string) (Account, error) {
	return do[Account](ctx, c, accountCall(http.MethodGet, id, ""))
}

// Opening is an account with its opening balance.
type Opening struct {
	ID      string `json:"id"`
	Balance int64  `json:"balance"`
	// Currency is empty for the cluster's default.
	Currency string `json:"currency,omitempty"`
}

// Imported is the answer to ImportBatch.
type Imported struct {
	Opened   int `json:"opened"`
	Existing int `json:"existing"`
	// Conflicts lists the accounts that were opened earlier with another
	// balance or currency, each as it was opened. They are left as they were.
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

// NameCurrency gives the default currency its name, and is safe to repeat. It needs the admin
// token. If that currency has another name already, the error is ErrCurrencyMismatch.
// It returns how many cells have yet to confirm the name. Call it again until that is zero.
func (c *Client) NameCurrency(ctx context.Context, currency string) (pendingCells int, err error) {
	type naming struct {
		PendingCells int `json:"pending_cells"`
	}
	answer, err := do[naming](ctx, c, call{method: http.MethodPut, path: "/v1/admin/currency", bulk: true, body: map[string]string{"currency": currency}})
	return answer.PendingCells, err
}
