// Package command is the command line that every application gets: the roles, the
// operator's commands and the lab.
package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/sys/hangup"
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

// Usage marks an error as one in the command line.
func Usage(err error) error { return exitError{exitUsage, err} }

// The groups in which help lists the commands.
const (
	GroupTry    = "Try and test"
	GroupLook   = "Look at a cluster"
	GroupChange = "Change a cluster"
	GroupData   = "Back up and export"
	GroupNodes  = "Set up and run nodes"
)

// Root returns the commands of an application's program.
func Root(app cellgate.App) *cobra.Command {
	root := &cobra.Command{
		Use:           app.Name,
		Short:         "Run " + app.Name + " on Cellgate, across three to nine sites",
		Annotations:   map[string]string{applicationKey: app.Name, regionsKey: strconv.FormatBool(app.WithRegions != nil)},
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if err := app.Check(); err != nil {
		root.DisableFlagParsing, root.RunE = true, func(*cobra.Command, []string) error { return err }
		return root
	}
	Add(root, GroupTry, labCommand())
	Add(root, GroupLook, statusCommand(), cellCommand(app), locateCommand(app), eventsCommand(), topCommand(), capacityCommand(), verifyCommand(app))
	Add(root, GroupChange, applyCommand(app), siteCommand(), rebalanceCommand(), holdCommand(), releaseCommand(), stopCommand(), recoverCommand(), quarantineCommand(), rolloutCommand(), upgradeCommand())
	Add(root, GroupData, backupCommand(app), restoreCommand(app), exportCommand(app))
	Add(root, GroupNodes, initCommand(app), foundCommand(), controllerCommand(), storeCommand(app), routerCommand(), gatewayCommand(app), versionCommand())
	return root
}

// Add puts commands in one of the root's groups.
func Add(root *cobra.Command, group string, commands ...*cobra.Command) {
	if !root.ContainsGroup(group) {
		root.AddGroup(&cobra.Group{ID: group, Title: group + ":"})
	}
	for _, command := range commands {
		command.GroupID = group
		root.AddCommand(command)
	}
}

// The annotations: the root's names the application and says whether it can have regions, and a command that runs a node has its role.
const applicationKey, regionsKey, roleKey = "application", "regions", "role"

// application names the one whose program cmd is a part of.
func application(cmd *cobra.Command) string { return cmd.Root().Annotations[applicationKey] }

// checkRegions refuses regions to an application that would look for their ids in other cells.
func checkRegions(cmd *cobra.Command, wanted bool) error {
	if wanted && cmd.Root().Annotations[regionsKey] != "true" {
		return fmt.Errorf("the application %q cannot have regions, as it does not set App.WithRegions", application(cmd))
	}
	return nil
}

// nameExamples puts the program's own name in the help of cmd and those under it.
func nameExamples(cmd *cobra.Command) {
	cmd.Example = strings.ReplaceAll(cmd.Example, " cellgate ", " "+cmd.Root().Name()+" ")
	for _, sub := range cmd.Commands() {
		nameExamples(sub)
	}
}

// Execute runs a command line, and returns its exit code.
func Execute(ctx context.Context, root *cobra.Command) int {
	nameExamples(root)
	// Cobra has no type for its errors, but raises them all before this hook.
	parsed := false
	root.PersistentPreRun = func(cmd *cobra.Command, _ []string) {
		parsed = true
		if cmd.Annotations[roleKey] == "" {
			hangup.Release()
		}
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(root.ErrOrStderr(), root.Name()+":", pasteable(cmd, err.Error()))
	if !parsed {
		fmt.Fprintf(root.ErrOrStderr(), "See `%s --help`.\n", cmd.CommandPath())
		return exitUsage
	}
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return exitFailed
}

// Main runs the process's command line, and exits.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := Execute(ctx, root)
	stop()
	os.Exit(code)
}
