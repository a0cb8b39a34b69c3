package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/tools/demo"
)

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Lose a site under traffic, and check that nothing else is lost",
		Long: "Starts five sites in a temporary folder, sends wallet traffic, cuts a site off, heals it, and checks\n" +
			"every answer. It takes about a minute, and cleans up after itself, on Ctrl-C too.",
		Example: "  cellgate demo\n  cellgate demo --site a --regions\n  cellgate demo --stay    # then cut and heal sites from the web page",
		Args:    cobra.NoArgs,
	}
	site := cmd.Flags().String("site", "c", "the `site` to cut off, a to e")
	stay := cmd.Flags().Bool("stay", false, "stay up after the verdict, until Ctrl-C, and let the web page cut and heal sites")
	regions := cmd.Flags().Bool("regions", false, "give each site a region, and have its users call at home")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// A closed terminal or pipe must end in the clean-up too. SIGPIPE cannot
		// end the run, as a closed socket raises it as well.
		signal.Ignore(syscall.SIGPIPE)
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
		defer stop()
		err := demo.Run(ctx, demo.Options{Site: *site, Stay: *stay, Regions: *regions, Out: cmd.OutOrStdout(), Live: fitsBoard(os.Stdout)})
		if err != nil && ctx.Err() != nil {
			return errors.New("interrupted")
		}
		return command.LabError(err)
	}
	return cmd
}

// fitsBoard reports whether f is a terminal that can show the demo's board.
func fitsBoard(f *os.File) bool {
	width, height, err := term.GetSize(int(f.Fd()))
	return err == nil && width >= demo.BoardWidth && height >= demo.BoardHeight &&
		os.Getenv("TERM") != "dumb" && os.Getenv("NO_COLOR") == ""
}
