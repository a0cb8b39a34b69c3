package command

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
)

func quarantineCommand() *cobra.Command {
	return commandGroup("quarantine", "List, retry or drop the calls that have hung or killed a store",
		quarantineListCommand(),
		rulingCommand(failover.OpRetry, &cobra.Command{
			Use:   "retry CALL...",
			Short: "Let quarantined calls run again",
			Long: `Let quarantined calls run again, once every store has the mended program.

Messages and timers then run by themselves. A request runs only if its caller sends it again.`,
			Example: "  cellgate quarantine retry 1 2 --dir lab",
		}),
		rulingCommand(failover.OpDrop, &cobra.Command{
			Use:   "drop CALL...",
			Short: "Give up quarantined requests and credits",
			Long: `Give up quarantined requests and credits. A request is still refused, and a credit goes back
to its sender. They are no longer a finding, and no longer keep their operation closed.
Other messages, and timers, cannot be dropped.`,
			Example: "  cellgate quarantine drop 1 --dir lab",
		}))
}

func rulingCommand(op failover.Op, cmd *cobra.Command) *cobra.Command {
	req := newChange(op)
	cmd.Args = cobra.MinimumNArgs(1)
	return changeCommand(cmd, req, func(args []string) error {
		for _, arg := range args {
			id, err := strconv.ParseUint(arg, 10, 64)
			if err != nil {
				return exitError{exitUsage, fmt.Errorf("%q is not a call's number; see `cellgate quarantine list`", arg)}
			}
			req.Calls = append(req.Calls, id)
		}
		return nil
	})
}

func quarantineListCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the quarantined calls",
		Example: "  cellgate quarantine list --dir lab",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) error {
		s, err := c.view(ctx)
		if err != nil {
			return err
		}
		// Not c.show, which would take an id that names a command for advice, and rewrite it.
		return Show(c.out, c.json, s.Quarantine, func(w io.Writer) { printQuarantine(w, s.Quarantine) })
	})
}

func printQuarantine(w io.Writer, q admin.Quarantine) {
	if len(q.Calls)+len(q.AtGateways) == 0 {
		fmt.Fprintln(w, "No call is quarantined.")
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for i, c := range q.Calls {
		if i == 0 {
			fmt.Fprintln(table, "CALL\tSINCE\tHIT\tWHY\tWHAT")
		}
		if c.Dropped {
			c.Cause += "; dropped"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", c.ID, c.Since.Format(time.RFC3339), c.Store, c.Cause, c.Call)
	}
	_ = table.Flush() // Like the other lines, it has nowhere to tell of a failure.
	for _, operation := range q.Closed {
		fmt.Fprintln(w, "Closed to all callers:", operation)
	}
	for _, request := range q.AtGateways {
		fmt.Fprintln(w, "At a gateway, until that is restarted:", request)
	}
}
