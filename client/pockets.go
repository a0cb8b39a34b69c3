package client

import (
	"cmp"
	"context"
	"net/http"
	"strings"
)

// InPocket returns a Client whose calls go to this pocket of the accounts that they name. Its Open and OpenIn
// make the pocket. Keys and the status are the whole account's. It shares c's connections, and costs nothing to make.
func (c *Client) InPocket(name string) *Client { return &Client{cluster: c.cluster, pocket: &name} }

func (c *Client) wholeAccounts() *Client { return &Client{cluster: c.cluster} }

// inPocket moves an account's call beneath a pocket.
func (w call) inPocket(name *string) call {
	if name != nil && w.account != "" {
		account := "/v1/accounts/" + w.account
		w.path = account + "/pockets/" + escape(*name) + strings.TrimPrefix(w.path, account)
		w.invalid = cmp.Or(w.invalid, checkNames("pocket", *name))
	}
	return w
}

// Pockets reads an account, and then each of its pockets, as they all were at one instant.
func (c *Client) Pockets(ctx context.Context, id string) ([]Account, error) {
	answer, err := do[struct{ Pockets []Account }](ctx, c.wholeAccounts(), accountCall(http.MethodGet, id, "/pockets"))
	return answer.Pockets, err
}

// Move takes money from one of an account's pockets to another in one step, and returns the debit.
// The pocket "" is the account itself. Between currencies, pass ExchangedFor.
func (c *Client) Move(ctx context.Context, id, from, to string, amount int64, options ...Option) (Entry, error) {
	w := keyedCall(id, "/moves", terms{From: &from, To: &to, Amount: &amount}, options)
	for _, pocket := range []string{from, to} {
		if pocket != "" {
			w.invalid = cmp.Or(w.invalid, checkNames("pocket", pocket))
		}
	}
	return do[Entry](ctx, c.wholeAccounts(), w)
}
