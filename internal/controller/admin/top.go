package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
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
	// Uncounted names those where some requests or their counts pass a node on b12e7723. The client adds it.
	Uncounted []string `json:"uncounted,omitempty"`
}

// Rate is an estimate of requests a second. An account's Name is a user's text.
type Rate struct {
	Name      string  `json:"name"`
	PerSecond float64 `json:"per_second"`
}

// Top asks the member whose view s is, or another if that one cannot say.
func (c *Client) Top(ctx context.Context, s *Status) (top Top, err error) {
	s, err = c.requireUpgraded(ctx, s)
	if err != nil {
		return top, err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err = c.call(ctx, s.Member, http.MethodGet, "/v1/top", nil, &top)
	top.Uncounted = s.uncountedSites()
	return top, err
}

// uncountedSites names those whose gateways are not known to count. A router or a member on b12e7723 drops
// that word along with the counts.
func (s *Status) uncountedSites() (sites []string) {
	for _, n := range s.Nodes {
		if n.Role == cell.RoleGateway && n.Reporting > 0 && n.Supports < version.V2 && !slices.Contains(sites, n.Site) {
			sites = append(sites, n.Site)
		}
	}
	return sites
}
