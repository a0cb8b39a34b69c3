package command

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// busiest is what `cellgate top` prints.
type busiest struct {
	admin.Top
	Cells []busyCell `json:"cells"`
}

type busyCell struct {
	Cell cell.ID `json:"cell"`
	Home string  `json:"home_store"`
	Work uint64  `json:"work"`
}

func topCommand() *cobra.Command {
	var limit int
	cmd := operatorCommand(&cobra.Command{
		Use:   "top",
		Short: "Show the busiest accounts, payers, payees, tokens and cells",
		Long: `Show the busiest accounts, payers, payees and tokens of the last ten seconds, and the busiest cells.
The rates are estimates, from a sample of the requests. A list is short or empty if nobody stands out.
The ids of a region that is confined to some sites are never listed; its cells are.`,
		Example: `  cellgate top --dir lab
  cellgate top --limit 20 --json --dir lab`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) error {
		if limit < 1 || limit > msg.MaxHitters {
			return exitError{exitUsage, fmt.Errorf("--limit is from 1 to %d", msg.MaxHitters)}
		}
		s, err := c.view(ctx)
		if err != nil {
			return err
		}
		top, err := c.Top(ctx, s)
		if err != nil {
			return err
		}
		if len(top.Silent) > 0 {
			fmt.Fprintf(c.progress, "This leaves out the gateways of site %s, which have not reported.\n", strings.Join(top.Silent, ", "))
		}
		if len(top.Uncounted) > 0 {
			fmt.Fprintf(c.progress, "This leaves out requests at site %s, where a gateway, a router or the member runs an earlier program.\n", strings.Join(top.Uncounted, ", "))
		}
		b := busiestOf(s, top, limit)
		// Not c.show, which would take an id that names a command for advice, and rewrite it.
		return Show(c.out, c.json, b, func(w io.Writer) { printTop(w, b, c.regions) })
	})
	cmd.Flags().IntVar(&limit, "limit", 5, "list the first `N` of each kind")
	return cmd
}

func busiestOf(s *admin.Status, top admin.Top, limit int) busiest {
	b := busiest{top, []busyCell{}}
	for _, list := range []*[]admin.Rate{&b.Accounts, &b.Payers, &b.Payees, &b.Tokens} {
		*list = (*list)[:min(len(*list), limit)]
	}
	for _, c := range s.BusiestCells(limit) {
		if c.Work > 0 {
			b.Cells = append(b.Cells, busyCell{c.Cell, c.HomeStore, c.Work})
		}
	}
	return b
}

// printTop quotes each name, so that none can steer a terminal or pass for another line.
func printTop(w io.Writer, b busiest, regions cell.Regions) {
	for _, list := range []struct {
		title string
		rates []admin.Rate
	}{{"ACCOUNT", b.Accounts}, {"PAYER", b.Payers}, {"PAYEE", b.Payees}} {
		fmt.Fprintf(w, "REQUESTS/S\tCELL\t%s\n", list.title)
		for _, r := range list.rates {
			fmt.Fprintf(w, "%.1f\t%d\t%q\n", r.PerSecond, regions.CellOf(r.Name), r.Name)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, "REQUESTS/S\tTOKEN")
	for _, r := range b.Tokens {
		fmt.Fprintf(w, "%.1f\t%q\n", r.PerSecond, r.Name)
	}
	fmt.Fprintln(w, "\nWORK/S\tCELL\tHOME")
	for _, c := range b.Cells {
		fmt.Fprintf(w, "%d\t%d\t%s\n", c.Work, c.Cell, c.Home)
	}
}
