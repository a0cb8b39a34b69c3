package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func cellCommand(app cellgate.App) *cobra.Command {
	return commandGroup("cell", "Show, move or repair cells",
		cellShowCommand(), cellMoveCommand(), cellForceCommand(), cellLostCommand(app), cellSignOffCommand(), cellAcceptCommand(app), cellDiscardCommand(), cellReviveCommand())
}

func cellShowCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:     "show CELL",
		Short:   "Show a cell's record, copies and lag, and what it waits for",
		Example: "  cellgate cell show 17 --dir lab",
		Long:    "Show a cell's record, copies and lag, and what it waits for.\n\nA copy's LAST and APPLIED entries are given as EPOCH/POSITION.",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *console, args []string) error {
		id, err := parseCell(args[0])
		if err != nil {
			return err
		}
		return c.showCell(ctx, *id)
	})
}

func locateCommand(app cellgate.App) *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "locate ID",
		Short: "Show the cell that holds an id, such as an account's, whether or not it is in use",
		Example: `  cellgate locate user-42 --dir lab
  cellgate locate --dir lab --json -- -an-id-with-a-dash`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c *console, args []string) error {
		if app.CheckID != nil {
			if err := app.CheckID(args[0]); err != nil {
				return Usage(fmt.Errorf("the id %w", err))
			}
		}
		return c.showCell(ctx, c.regions.CellOf(args[0]))
	})
}

// view returns a status, and warns if it is not the leader's.
func (c *console) view(ctx context.Context) (*admin.Status, error) {
	s, err := c.Status(ctx)
	if err == nil && !s.FromLeader() {
		fmt.Fprintf(c.progress, "No leader answered. This is the view of %s, and may be out of date.\n", s.Member)
	}
	return s, err
}

func (c *console) showCell(ctx context.Context, id cell.ID) error {
	s, err := c.view(ctx)
	if err != nil {
		return err
	}
	return c.show(s.Cells[id], func(w io.Writer) { printCell(w, s.Cells[id]) })
}

func printCell(w io.Writer, c admin.Cell) {
	fmt.Fprintf(w, "Cell\t%d\nState\t%s%s, epoch %d\n", c.Cell, c.State, note(c.Stuck, "STUCK")+note(c.Closed, "taking no writes"), c.Epoch)
	if c.Region != "" {
		fmt.Fprintf(w, "Region\t%s\n", c.Region)
	}
	fmt.Fprintf(w, "Home\t%s\n", cmp.Or(c.HomeStore, "none"))
	follower := func(title, store string, lag admin.Lag) {
		behind := fmt.Sprintf("%d entries and %d ms behind", lag.Entries, lag.Millis)
		fmt.Fprintf(w, "%s\t%s%s\n", title, cmp.Or(store, "none"), note(store != "" && c.State.Active(), behind))
	}
	follower("Standby", strings.Join(c.MemberStores()[1:], " and "), c.StandbyLag)
	follower("Spare", c.SpareStore, c.SpareLag)
	fmt.Fprintf(w, "Load\t%d units of work and %d log entries a second\n", c.Work, c.EntriesPerSecond)
	if c.Wait != "" {
		fmt.Fprintf(w, "Belongs on\t%s, %s and %s\n", cmp.Or(c.Wanted.Home, "none"), cmp.Or(c.Wanted.Standby, "none"), cmp.Or(c.Wanted.Spare, "none"))
		fmt.Fprintf(w, "Waiting\t%s: %s\n", c.Wait, c.Reason)
	}
	if c.Remedy != "" {
		fmt.Fprintf(w, "Remedy\t%s\n", c.Remedy)
	}
	fmt.Fprint(w, "\nCOPY\tSITE\tPART\tEPOCH\tLAST\tAPPLIED\tREPORTED\n")
	for _, held := range c.Copies {
		fmt.Fprintf(w, "%s\t%s\t%s%s%s%s\t%d\t%v\t%v\t%.1f s ago\n", held.Store, held.Site,
			held.Role, note(held.Verified, "verified"), note(!held.Complete, "incomplete"), note(held.Unindexed, "unindexed"),
			held.Epoch, held.Last, held.Applied, float64(held.AgeMillis)/1000)
	}
}

func cellMoveCommand() *cobra.Command {
	req := newChange(failover.OpMove)
	cmd := changeCommand(&cobra.Command{
		Use:   "move CELL",
		Short: "Move a cell's home, its standby or both",
		Long: `Move a cell's home, its standby or both.

The new store first catches up as a spare. The cell then passes through the states
of a failover, while gateways hold its requests. It stays there until a rebalance or a drain.`,
		Example: `  cellgate cell move 17 --home c --dir lab
  cellgate cell move 17 --home c-store-2 --standby d --if-epoch 5 --dry-run --dir lab`,
		Args: cobra.ExactArgs(1),
	}, req, func(args []string) (err error) {
		req.Cell, err = parseCell(args[0])
		return err
	})
	cmd.Flags().StringVar(&req.Home, "home", "", "the new home: a `site` or a store")
	cmd.Flags().StringVar(&req.Standby, "standby", "", "the new standby: a `site` or a store")
	ifEpochFlag(cmd, req)
	return cmd
}
