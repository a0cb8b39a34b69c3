package command

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// scopedCommand is a changeCommand for every cell, or for the one given by --cell.
func scopedCommand(cmd *cobra.Command, req *admin.Change) *cobra.Command {
	cmd.Args = cobra.NoArgs
	id := cmd.Flags().String("cell", "", "only this `cell`")
	ifEpochFlag(cmd, req)
	return changeCommand(cmd, req, func([]string) (err error) {
		if cmd.Flags().Changed("cell") {
			req.Cell, err = parseCell(*id)
		}
		return err
	})
}

func holdCommand() *cobra.Command {
	req := newChange(failover.OpHold)
	cmd := scopedCommand(&cobra.Command{
		Use:   "hold",
		Short: "Keep the controller from starting moves, for a time",
		Long: `Keep the controller from starting moves, for a time.

A hold covers the moves that can wait: failback, rebalancing and new spares. Cells
still fail over, unless --failover is given. A switch that has begun always finishes.`,
		Example: `  cellgate hold --reason "network work" --for 2h --dir lab
  cellgate hold --site c --reason "checking its disks" --dir lab`,
	}, req)
	flags := cmd.Flags()
	flags.StringVar(&req.Site, "site", "", "only the cells with a copy at this `site`")
	flags.StringVar(&req.Reason, "reason", "", "why, for whoever reads the status (required)")
	flags.DurationVar(&req.For, "for", time.Hour, "how long the hold lasts")
	flags.BoolVar(&req.Failover, "failover", false, "hold failovers too: a cell that loses a store then takes no writes")
	return cmd
}

func releaseCommand() *cobra.Command {
	req := newChange(failover.OpRelease)
	cmd := scopedCommand(&cobra.Command{
		Use:   "release",
		Short: "End one hold, or all of them",
		Example: `  cellgate release --dir lab
  cellgate release --site c --dir lab`,
	}, req)
	cmd.Flags().StringVar(&req.Site, "site", "", "only the hold on this `site`")
	return cmd
}

func stopCommand() *cobra.Command {
	return scopedCommand(&cobra.Command{
		Use:   "stop",
		Short: "End a move, evacuation, drain, rebalance or force midway",
		Long: `End a move, evacuation, drain, rebalance or force midway.

Cells then belong where they are, or where a switch under way is taking them, and
nothing moves for balance until "cellgate rebalance" or a "store" command.
A cell that a fault has moved still goes back. To pause that, or any work, use
"cellgate hold" instead. A cell whose force is ended stays closed.`,
		Example: `  cellgate stop --dir lab
  cellgate stop --cell 17 --dir lab`,
	}, newChange(failover.OpStop))
}
