package command

import (
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
)

func siteCommand() *cobra.Command {
	change := func(op failover.Op, short string) *cobra.Command {
		req := newChange(op)
		return placementCommand(&cobra.Command{
			Use: string(op) + " SITE", Short: short, Args: cobra.ExactArgs(1),
			Example: "  cellgate site " + string(op) + " c --dir lab",
		}, req, func(args []string) error {
			req.Site = args[0]
			return nil
		})
	}
	return commandGroup("site", "Add, drain, retire, evacuate or restore a site",
		change(failover.OpAdd, "Give a new or drained site's stores, which must be running, their share of the cells"),
		change(failover.OpDrain, "Move every copy out of a site"),
		change(failover.OpRetire, "Declare that a drained or dead site is gone for good, so that init may remove it"),
		change(failover.OpEvacuate, "Move every home and standby out of a site, whose copies stay as spares"),
		change(failover.OpRestore, "End a site's evacuation, and move its cells back"))
}

// storePlacementCommands are the operator's commands under `cellgate store`.
func storePlacementCommands() []*cobra.Command {
	change := func(op failover.Op, short string) *cobra.Command {
		req := newChange(op)
		return placementCommand(&cobra.Command{
			Use: string(op) + " STORE", Short: short, Args: cobra.ExactArgs(1),
			Example: "  cellgate store " + string(op) + " c-store-2 --dir lab",
		}, req, func(args []string) error {
			req.Store = args[0]
			return nil
		})
	}
	return []*cobra.Command{
		change(failover.OpAdd, "Give a new or drained store, which must be running, its share of the cells"),
		change(failover.OpDrain, "Move every copy off a store"),
		change(failover.OpRetire, "Declare that a drained or dead store is gone for good"),
	}
}

// placementCommand is changeCommand for a change of a store or a site.
func placementCommand(cmd *cobra.Command, req *admin.Change, prepare func(args []string) error) *cobra.Command {
	if req.Op == failover.OpRetire {
		cmd.Flags().BoolVar(&req.ConfirmStopped, "confirm-stopped", false, "give your word that each silent store has stopped, and is not just cut off")
	}
	return changeCommand(cmd, req, prepare)
}

func rebalanceCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "rebalance",
		Short: "Spread the load evenly over the active stores, and undo every cell move",
		Example: `  cellgate rebalance --dry-run --dir lab
  cellgate rebalance --dir lab`,
		Args: cobra.NoArgs,
	}, newChange(failover.OpRebalance), noArguments)
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Let cells move again, after the controller has lost its records or cannot confirm them",
		Long: `Let cells move again, after the controller has lost its records or cannot confirm them.

If records seem lost, it rebuilds them from the stores, which must all be up, or retired
with "cellgate store retire". If members that have restarted only lack word from one site
or from a backup, it goes on without that. Each cell is sealed in an epoch far above any
that was used, and reopens by the usual rules. If that may lose writes, --dry-run says
which, and it is refused without --accept-loss.`,
		Example: `  cellgate recover --dry-run --dir lab
  cellgate recover --dir lab`,
		Args: cobra.NoArgs,
	}
	req := newChange(failover.OpRecover)
	cmd.Flags().BoolVar(&req.AcceptLoss, "accept-loss", false, "go on though writes may be lost, as --dry-run shows")
	return changeCommand(cmd, req, noArguments)
}
