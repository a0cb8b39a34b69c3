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
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return exitError{exitUsage, err} })
	for _, command := range []func() *cobra.Command{
		// One line for each command.
		storeCommand,
		initCommand,
		versionCommand,
		gatewayCommand,
		controllerCommand,
		statusCommand,
		cellCommand,
		locateCommand,
		eventsCommand,
		siteCommand,
		rebalanceCommand,
		holdCommand,
		releaseCommand,
		stopCommand,
		recoverCommand,
		verifyCommand,
		importCommand,
		labCommand,
		loadCommand,
		checkCommand,
		benchCommand,
		demoCommand,
		drillCommand,
	} {
		root.AddCommand(command())
	}
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "cellgate:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	os.Exit(exitFailed)
}
