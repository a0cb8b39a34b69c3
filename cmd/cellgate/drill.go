package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/tools/drill"
)

func drillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill DRILL|quick|ci|all...",
		Short: "Break a lab on purpose, under load, and check every promise",
		Long: "Each drill starts a lab of its own, sends recorded traffic, runs a schedule of faults, and checks every answer.\n" +
			"It never touches a running cluster. It exits with 1 if a drill fails, and keeps that drill's logs and record.",
		Example: "  cellgate drill --list\n  cellgate drill site-cut\n  cellgate drill random --faults 200 --seed 7\n" +
			"  cellgate drill ci --parallel 12 --json > drills.json",
	}
	var options drill.Options
	flags := cmd.Flags()
	list := flags.Bool("list", false, "list the drills, and run none")
	asJSON := flags.Bool("json", false, "print JSON")
	flags.StringVar(&options.Dir, "in", "", "make the drills' folders in this `folder`, instead of the temporary one")
	flags.BoolVar(&options.Keep, "keep", false, "keep the logs and records of drills that pass")
	flags.Float64Var(&options.Rate, "rate", drill.DefaultRate, "requests a second, apart from probes")
	flags.Uint64Var(&options.Seed, "seed", 0, "repeat an earlier run's choices; 0 draws new ones")
	flags.IntVar(&options.Faults, "faults", drill.DefaultFaults, "how many faults a random drill makes")
	flags.IntVar(&options.Routers, "routers", 0, "send requests through a host's router, and `N` routers in each site")
	flags.BoolVar(&options.HTTP2, "http2", false, "send the load over HTTP/2")
	flags.BoolVar(&options.Events, "events", false, "follow all events in every drill, and compare them with the ledgers")
	flags.IntVar(&options.Parallel, "parallel", 1, "how many drills run at once; each needs about four cores")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if len(names) == 0 {
			if !*list {
				return command.Usage(errors.New("name a drill or a set: see `cellgate drill --list`"))
			}
			names = []string{string(drill.All)}
		}
		drills, err := drill.Select(names...)
		err = errors.Join(err, options.Validate())
		if err != nil {
			return command.Usage(err)
		}
		out := cmd.OutOrStdout()
		if *list {
			return command.Show(out, *asJSON, drills, func(w io.Writer) { listDrills(w, drills) })
		}
		options.Progress = cmd.ErrOrStderr()
		results := drill.RunAll(cmd.Context(), drills, options)
		return errors.Join(command.Show(out, *asJSON, results, func(w io.Writer) { printDrills(w, results) }), drill.Verdict(results))
	}
	return cmd
}

func listDrills(w io.Writer, drills []drill.Drill) {
	fmt.Fprintln(w, "DRILL\tSET\tWHAT HAPPENS")
	for _, d := range drills {
		fmt.Fprintf(w, "%s\t%s\t%s\n", d.Name, d.Set, d.Summary)
	}
}

func printDrills(w io.Writer, results []drill.Result) {
	fmt.Fprintln(w, "\nDRILL\tOUTCOME\tFAULTS\tWRITES CHECKED\tSLOWEST RESUME\tTOOK\tSEED")
	for _, r := range results {
		var writes int64
		if r.Check != nil {
			writes = r.Check.Acknowledged
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%.1f s\t%v\t%d\n", r.Name, r.Outcome, r.Faults, writes, r.SlowestResume.Seconds(), r.Took.Round(time.Second), r.Seed)
	}
	for _, r := range results {
		if r.Reason != "" {
			fmt.Fprintf(w, "\n%s: %s\n", r.Name, r.Reason)
		}
		if r.Dir != "" {
			fmt.Fprintf(w, "The logs and record of %s are in %s\n", r.Name, r.Dir)
		}
	}
}
