package check

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/commerce/judge"
)

// maxDrift is twice the most by which NTP slews a clock.
const maxDrift = 0.001

// checkMarkets judges the markets whose records are kept with this cell.
func (c *cellCheck) checkMarkets(ctx context.Context, opts Options) error {
	ask := func(reads []commerce.Request) ([]commerce.Answer, error) { return opts.Ledgers.Ask(ctx, reads) }
	for _, data := range c.Markets {
		record, err := commerce.ParseRecord(data)
		if err != nil {
			return fmt.Errorf("read a market in the record of cell %d: %w", c.ID, err)
		}
		final, err := record.Inspect(ask)
		for err == nil && !final.AtRest && time.Since(opts.settled) < judge.RestTime {
			clock.Sleep(ctx, time.Second)
			final, err = record.Inspect(ask)
		}
		if err != nil {
			return fmt.Errorf("inspect the market of %s: %w", record.Accounts[0], err)
		}
		verdict := judge.Market(record, final, judge.Options{Drift: maxDrift})
		for _, v := range verdict.Violations {
			c.summary.violate(Promise(v.Rule), v.Detail)
		}
		books := Books{Accounts: int64(len(record.Accounts)), Entries: int64(verdict.Entries), Transfers: int64(verdict.Transfers)}
		for outcome, n := range verdict.Counts {
			books.Outcomes.count(outcome, int64(n))
		}
		c.summary.Books.add(books)
	}
	return nil
}
