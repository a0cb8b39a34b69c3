// Command cellgate runs, operates and tests a Cellgate cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	exitFailed  = 1 // the command ran, and failed or found a problem
	exitUsage   = 2 // the command line is wrong
	exitRefused = 3 // the cluster refused a change, and nothing was changed
)

// exitError gives an error an exit code other than exitFailed.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cellgate",
		Short:         "A wallet service that survives the loss of a site",
		Example:       "  cellgate demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("Try and test", demoCommand(), labCommand(), drillCommand(), benchCommand(), loadCommand(), checkCommand())
	group("Look at a cluster", statusCommand(), cellCommand(), locateCommand(), eventsCommand(), verifyCommand())
	group("Change a cluster", siteCommand(), rebalanceCommand(), holdCommand(), releaseCommand(), stopCommand(), recoverCommand(), importCommand())
	group("Set up and run nodes", initCommand(), controllerCommand(), storeCommand(), routerCommand(), gatewayCommand(), versionCommand())
	return root
}

// execute runs a command line, and returns its exit code.
func execute(ctx context.Context, root *cobra.Command) int {
	// Cobra has no type for its errors, but raises them all before this hook.
	parsed := false
	root.PersistentPreRun = func(*cobra.Command, []string) { parsed = true }
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(root.ErrOrStderr(), "cellgate:", err)
	if !parsed {
		fmt.Fprintf(root.ErrOrStderr(), "See `%s --help`.\n", cmd.CommandPath())
		return exitUsage
	}
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return exitFailed
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := execute(ctx, rootCommand())
	stop()
	os.Exit(code)
}
