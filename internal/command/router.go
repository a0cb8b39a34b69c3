package command

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/router"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

func routerCommand() *cobra.Command {
	return runAsNode(&cobra.Command{
		Use:   "router",
		Short: "Run a router, which carries many gateways' requests in batches",
		Long: "Run a router, which carries many gateways' requests in batches: those of one host,\n" +
			"or a site's for a share of the stores. It keeps no data, and can be stopped at any time.",
		Example: "  cellgate router --config /etc/cellgate/cluster.yaml --name a-router-1",
	}, cell.RoleRouter, func(ctx context.Context, n *node.Node) error {
		if n.Self.HostRouter {
			threads.Favour() // It has a share of each gateway's work, so with only an equal share it would fill first.
		}
		return router.Run(ctx, n)
	})
}
