package command

import (
	"context"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/store"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
)

func storeCommand(app cellgate.App) *cobra.Command {
	var memoryMiB uint32
	var logMiB uint16
	run := func(ctx context.Context, n *node.Node) error {
		// Go would otherwise spend its time collecting what cannot be freed.
		debug.SetMemoryLimit(max(debug.SetMemoryLimit(-1), 2*int64(memoryMiB)<<20))
		return store.Run(ctx, n, app.In(n.Config().Topology().Regions), store.Limits{MemoryBytes: int64(memoryMiB) << 20, LogBytes: int64(logMiB) << 20})
	}
	cmd := runAsNode(&cobra.Command{
		Use:   "store",
		Short: "Run a store, which holds copies of cells",
		Long: "Run a store, which holds copies of cells on its disk.\n\n" +
			"On SIGTERM it has its cells moved to other stores before it stops.",
		Example: "  cellgate store --config /etc/cellgate/cluster.yaml --name a-store-1",
	}, cell.RoleStore, run)
	if watchdog.IsMonitor() {
		cmd.RunE = func(*cobra.Command, []string) error {
			signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM) // A supervisor signals both processes, and this one must outlast its store.
			return store.Monitor(quarantine.Guarded(app.Describe))
		}
	}
	cmd.Flags().Uint32Var(&memoryMiB, "memory-mib", 0, "keep `N` MiB of cache, buffers and accounts (default 3/8 of the memory)")
	cmd.Flags().Uint16Var(&logMiB, "log-mib", 0, "trim the log when it is above `N` MiB (default 1024)")
	cmd.AddCommand(storePlacementCommands()...)
	return cmd
}
