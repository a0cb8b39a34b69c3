package importer

import (
	"context"
	"fmt"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/wallet"
)

// OpenUsers imports the accounts that a load of so many users needs, through
// a lab's gateways: in one with regions, those of the regional workload too. It is safe to repeat. Progress may be nil.
func OpenUsers(ctx context.Context, l *lab.Lab, users int, progress func(done int64)) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	target := Target{Token: info.AdminToken, Regions: info.Regions, TLS: info.Target().TLS}
	for _, n := range info.Gateways() {
		target.Gateways = append(target.Gateways, n.URL)
	}
	accounts := func(yield func(string, int64) bool) {
		for i := range users {
			if !yield(wallet.SeedAccount(i), wallet.SeedBalance) {
				return
			}
			if info.Regions != nil && !yield(history.RegionalUser(i, info.Regions).ID(info.Regions), wallet.SeedBalance) {
				return
			}
		}
	}
	// A conflict is no failure here: a seeded user exists with another opening.
	if _, err := Accounts(ctx, target, accounts, progress); err != nil {
		return fmt.Errorf("open %d accounts: %w", users, err)
	}
	return nil
}
