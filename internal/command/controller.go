package command

import (
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func controllerCommand() *cobra.Command {
	return runAsNode(&cobra.Command{
		Use:   "controller",
		Short: "Run one of the controller's five members",
		Long: `Run one of the controller's five members.

A member takes part once three of the other four have answered it, and copies
what it lacks from them. So it may start on an empty folder, one member at a time.`,
		Example: "  cellgate controller --config /etc/cellgate/cluster.yaml --name a-controller",
	}, cell.RoleController, controller.Run)
}
