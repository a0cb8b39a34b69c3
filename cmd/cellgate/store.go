package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/store"
)

// storeMemoryBytes keeps a store's heap within a machine of 4 GiB.
const storeMemoryBytes = 3 << 30

func storeCommand() *cobra.Command {
	cmd := runAsNode(&cobra.Command{
		Use:   "store",
		Short: "Run a store, which holds copies of cells",
		Long: "Run a store, which holds copies of cells on its disk.\n\n" +
			"On SIGTERM it has its cells moved to other stores before it stops.",
		Example: "  cellgate store --config /etc/cellgate/cluster.yaml --name a-store-1",
		PreRun: func(*cobra.Command, []string) {
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(storeMemoryBytes)
			}
		},
	}, cell.RoleStore, store.Run)
	cmd.AddCommand(storePlacementCommands()...)
	return cmd
}
