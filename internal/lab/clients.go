package lab

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/importer"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/wallet"
)

// Target is the lab as a load generator or a checker sees it.
func (i Info) Target() load.Target {
	target := load.Target{Token: i.Token}
	for _, n := range i.Gateways() {
		target.Gateways = append(target.Gateways, load.Gateway{URL: n.URL, Site: n.Site})
	}
	return target
}

// RoundTrips has RoundTrip for every two sites, in the checker's form.
func (l *Lab) RoundTrips() map[string]map[string]time.Duration {
	trips := map[string]map[string]time.Duration{}
	for _, a := range SiteNames {
		trips[a] = map[string]time.Duration{}
		for _, b := range SiteNames {
			trips[a][b] = l.RoundTrip(a, b)
		}
	}
	return trips
}

// OpenUsers imports the accounts that a load of so many users needs, through
// the gateways. It is safe to repeat. Progress may be nil.
func (l *Lab) OpenUsers(ctx context.Context, users int, progress func(done int64)) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	target := importer.Target{Token: info.AdminToken}
	for _, n := range info.Gateways() {
		target.Gateways = append(target.Gateways, n.URL)
	}
	accounts := func(yield func(string, int64) bool) {
		for i := range users {
			if !yield(wallet.SeedAccount(i), wallet.SeedBalance) {
				return
			}
		}
	}
	// A conflict is no failure here: a seeded user exists with another opening.
	if _, err := importer.Accounts(ctx, target, accounts, progress); err != nil {
		return fmt.Errorf("open %d accounts: %w", users, err)
	}
	return nil
}
