package command

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func gatewayCommand(app cellgate.App) *cobra.Command {
	var options gateway.Options
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which serves the application's API",
		Long: `Run a gateway, which serves the application's API and sends each request to its cell's home.

On SIGTERM /readyz fails and clients are asked to close their connections. After
--drain the gateway stops listening, answers the requests that it has, and exits.`,
		Example: `  cellgate gateway --config /etc/cellgate/cluster.yaml --name a-gateway-1
  cellgate gateway --config cluster.yaml --name a-gateway-1 --drain 10s --max-connections 5000`,
		PreRunE: func(*cobra.Command, []string) error {
			if options.MaxConns < 0 || options.Drain < 0 {
				return exitError{exitUsage, errors.New("--max-connections and --drain cannot be negative")}
			}
			if options.Slow <= 0 || options.Idle <= 0 {
				return exitError{exitUsage, errors.New("--slow-request and --idle-timeout must be above zero")}
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&options.MaxConns, "max-connections", 0, "most client connections (default: as the limit on open files allows, up to 65536)")
	cmd.Flags().DurationVar(&options.Drain, "drain", 2*time.Second, "how long to go on serving after SIGTERM")
	cmd.Flags().DurationVar(&options.Idle, "idle-timeout", gateway.DefaultIdle, "close a connection that has had no request for this long; keep it above a balancer's")
	cmd.Flags().DurationVar(&options.Slow, "slow-request", gateway.DefaultSlow, "log requests that take this long, as well as those that fail")
	return runAsNode(cmd, cell.RoleGateway, func(ctx context.Context, n *node.Node) error {
		return gateway.Run(ctx, n, app.In(n.Config().Topology().Regions), options)
	})
}
