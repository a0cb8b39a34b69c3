package main

import (
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/store"
)

func storeCommand() *cobra.Command {
	cmd := runAsNode(&cobra.Command{
		Use:   "store",
		Short: "Run a store, which holds copies of cells",
		Long: "Run a store, which holds copies of cells on its disk.\n\n" +
			"On SIGTERM it has its cells moved to other stores before it stops.",
		Example: "  cellgate store --config /etc/cellgate/cluster.yaml --name a-store-1",
	}, cell.RoleStore, store.Run)
	cmd.AddCommand(storePlacementCommands()...)
	return cmd
}
