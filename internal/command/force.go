package command

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
)

func cellForceCommand() *cobra.Command {
	var acceptLoss bool
	req := newChange(failover.OpForce)
	cmd := oneOrAllCommand(&cobra.Command{
		Use:   "force {CELL | --all}",
		Short: "Reopen stuck cells on copies that may lack acknowledged writes",
		Long: `Reopen stuck cells on copies that may lack acknowledged writes.

This can lose writes: run it with --dry-run first, which shows what would be lost,
and what to give as --keeps. It keeps all that the stores which are up hold between
them. It does just what the dry run showed, or fails and leaves the cell stuck.

It is refused unless the old pair can no longer serve. Either one of the two is up
and has sealed without restarting, or the processes that were paired have ended
and you say so with --confirm-stopped. If they are only out of reach, that flag lets
the cell have two homes, even if their stores have new machines.`,
		Example: `  cellgate cell force 17 --dry-run --dir lab
  cellgate cell force 17 --accept-loss --keeps 5/7 --if-epoch 9 --dir lab
  cellgate cell force --all --dry-run --confirm-stopped --dir lab`,
	}, req, "force every stuck cell", (*admin.Client).ForceAll, func() error {
		if (!acceptLoss || req.Keeps == "") && !req.DryRun {
			return errors.New("forcing a cell can lose acknowledged writes: see which with --dry-run, then give --accept-loss, and the --keeps that it shows")
		}
		return nil
	})
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "accept the loss that --dry-run shows")
	cmd.Flags().StringVar(&req.Keeps, "keeps", "", "the last `entry` to keep, or with --all a digest of those, as --dry-run shows it")
	cmd.Flags().StringVar(&req.Store, "store", "", "use this `store`'s log, not the one that keeps the most")
	cmd.Flags().BoolVar(&req.ConfirmStopped, "confirm-stopped", false, "give your word that the processes that were paired have ended")
	return cmd
}

func cellSignOffCommand() *cobra.Command {
	req := newChange(failover.OpSignOff)
	cmd := oneOrAllCommand(&cobra.Command{
		Use:   "sign-off {CELL | --all}",
		Short: "Record that what a cell's forces have lost has been dealt with",
		Long: `Record that what a cell's forces have lost has been dealt with.

Until then verify reports the possible loss, and calls no total exact. The stores keep
the writes that they have set aside.`,
		Example: `  cellgate cell sign-off 17 --reason "ten withdrawals posted again" --dir lab
  cellgate cell sign-off --all --reason "posted again" --dir lab`,
	}, req, "sign off every cell that awaits it", (*admin.Client).SignOffAll, func() error { return nil })
	cmd.Flags().StringVar(&req.Reason, "reason", "", "what was done about the loss, for the events")
	return cmd
}

// oneOrAllCommand is a changeCommand that takes a cell, or --all to have toAll make the change. check finds mistakes of usage.
func oneOrAllCommand(cmd *cobra.Command, req *admin.Change, allHelp string, toAll changer, check func() error) *cobra.Command {
	all := cmd.Flags().Bool("all", false, allHelp)
	cmd.Args = cobra.MaximumNArgs(1)
	ifEpochFlag(cmd, req)
	prepare := func(args []string) error {
		err := check()
		switch {
		case *all == (len(args) == 1):
			err = errors.New("name one cell, or give --all")
		case *all && (req.IfEpoch != 0 || req.Store != ""):
			err = errors.New("with --all, no epoch or store can be named")
		case !*all && err == nil:
			req.Cell, err = parseCell(args[0])
			return err
		}
		if err != nil {
			return exitError{exitUsage, err}
		}
		return nil
	}
	return changeCommandBy(cmd, req, prepare, func(c *admin.Client, ctx context.Context, change admin.Change) (*admin.Outcome, error) {
		if *all {
			return toAll(c, ctx, change)
		}
		return c.Change(ctx, change)
	})
}
