package admin

import (
	"context"
	"net/http"
)

// Top is the answer to GET /v1/top: who made most requests in the last ten seconds, the busiest first.
type Top struct {
	// Accounts counts all requests. Payers and Payees count those that pay another account.
	Accounts []Rate `json:"accounts"`
	Payers   []Rate `json:"payers"`
	Payees   []Rate `json:"payees"`
	Tokens   []Rate `json:"tokens"`
	// Silent names the sites whose gateways have not reported.
	Silent []string `json:"silent,omitempty"`
}

// Rate is an estimate of requests a second. An account's Name is a user's text.
type Rate struct {
	Name      string  `json:"name"`
	PerSecond float64 `json:"per_second"`
}

// Top asks a member.
func (c *Client) Top(ctx context.Context, member string) (top Top, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err := c.call(ctx, member, http.MethodGet, "/v1/top", nil, &top)
	return top, err
}
