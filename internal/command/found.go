package command

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

func foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Let a new, empty cluster begin to serve",
		Long: `Let a new, empty cluster begin to serve.

Nodes on empty folders cannot tell a new cluster from one whose disks are not mounted,
so they serve nothing until this is run. Run it once, by hand, when you have started the
nodes of a new cluster, or emptied them all for a restore. Never run it at each boot.
It is refused if any member or store in reach has run before.`,
		Example: "  cellgate found --dir prod",
		Args:    cobra.NoArgs,
	}
	req := newChange(failover.OpFound)
	addChangeFlags(cmd, req)
	timeout := cmd.Flags().Duration("timeout", time.Minute, "how long to wait for the members and stores to start")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		req.By = cmp.Or(req.By, whoAsks())
		outcome, err := c.Found(ctx, *req)
		if err != nil {
			return changeError(err)
		}
		return c.show(outcome, func(w io.Writer) { printOutcome(w, outcome, false) })
	})
}
