// Command cellgate runs, operates and tests a cluster whose application is the wallet.
package main

import (
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/wallet/service"
)

// rootCommand adds, to the commands that every application gets, the tools that speak the wallet's API.
func rootCommand() *cobra.Command {
	root := command.Root(service.App)
	root.Use, root.Short, root.Example = "cellgate", "A wallet service that survives the loss of a site", "  cellgate demo"
	command.Add(root, command.GroupTry, demoCommand(), drillCommand(), soakCommand(), benchCommand(), trialCommand(), loadCommand(), checkCommand())
	command.Add(root, command.GroupChange, importCommand(), resendCommand())
	command.Add(root, command.GroupData, relayCommand())
	lab, _, _ := root.Find([]string{"lab"})
	lab.AddCommand(seedCommand())
	return root
}

func main() { command.Main(rootCommand()) }
