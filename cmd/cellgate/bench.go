package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/tools/bench"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure the write outage, latency and CPU cost on a lab",
		Long: "Starts a lab, opens the accounts, runs a steady phase and then the cuts, and checks every answer.\n" +
			"The figures come last, in lines whose forms never change. It exits with 1 unless every promise held.",
		Example: "  cellgate bench --users 1000000 --rate 20000 --cut each\n" +
			"  cellgate bench --workload peers --rate 150000 --cut none\n" +
			"  cellgate bench --plan scripts/plans/smoke.json\n" +
			"  cellgate bench --users 10000 --rate 500 --probe-every 1s   # on two cores",
		Args: cobra.NoArgs,
	}
	var options bench.Options
	shape, output, flags := command.AddLabShape(cmd), addReportOutput(cmd), cmd.Flags()
	addTraffic(cmd, &options.Load)
	flags.StringVar(&options.Dir, "dir", "", "keep the lab and the record in this `folder`, or use the lab there")
	flags.IntVar(&options.Entries, "entries", 0, "seed a new lab with this many ledger entries, instead of importing the users")
	flags.IntVar(&options.Days, "days", 0, "spread those entries over this many days, as lab seed does")
	flags.IntVar(&options.Processes, "processes", 0, "the number of load processes; 0 suits it to the rate")
	flags.DurationVar(&options.Warmup, "warmup", 5*time.Second, "how long the load runs before the steady phase")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "the length of the steady phase")
	flags.StringVar(&options.Cut, "cut", bench.CutLeader, "the `site` to cut after the steady phase: its name, each, leader, hot (the home of user-0) or none")
	flags.IntVar(&options.Cuts, "cuts", 0, "the number of cuts; 0 means one, or one a site with --cut each")
	flags.DurationVar(&options.CutFor, "cut-for", 6*time.Second, "the least time that a cut lasts")
	flags.IntVar(&options.Consumers, "consumers", 0, "have this many consumers follow all events, and compare those with the ledgers")
	flags.DurationVar(&options.Failback, "failback", 2*time.Minute, "the most time to wait, after each cut, for the cells to return")
	plan := flags.String("plan", "", "follow the load and timed faults in this JSON `file`, and report on each step")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		options.Lab, err = shape()
		if err != nil {
			return err
		}
		if options.Lab.Regions && !flags.Changed("workload") {
			options.Load.Workload = load.Regional
		}
		if *plan != "" {
			return followPlan(cmd, *plan, options, output)
		}
		if err := options.Validate(); err != nil {
			return command.Usage(err)
		}
		result, err := bench.Run(cmd.Context(), options)
		if err != nil {
			return command.LabError(err)
		}
		return output.write(result.Report, result, result.Print)
	}
	return cmd
}

func followPlan(cmd *cobra.Command, path string, o bench.Options, output *reportOutput) error {
	planned := []string{"users", "entries", "days", "rate", "workload", "callers", "storm", "hang-up", "probe-every", "warmup", "duration", "cut", "cuts", "cut-for", "failback", "consumers"}
	for _, name := range planned {
		if cmd.Flags().Changed(name) {
			return command.Usage(fmt.Errorf("--%s does not go with --plan, which gives the load and the faults", name))
		}
	}
	plan, err := scenario.ReadPlan(path)
	if err != nil {
		return command.Usage(err)
	}
	if cmd.Flags().Changed("http2") {
		plan.HTTP2 = o.Load.HTTP2
	}
	if o.Processes < 0 || o.Processes > 0 && o.Processes <= plan.ProbeHosts {
		return command.Usage(fmt.Errorf("--processes must be above the plan's %d probe hosts", plan.ProbeHosts))
	}
	steps, report, err := scenario.Follow(cmd.Context(), scenario.Setup{Dir: o.Dir, Shape: o.Lab}, plan, o.Processes, o.Load.Seed)
	if err != nil {
		return command.LabError(err)
	}
	return output.write(report, report, func(w io.Writer) {
		fmt.Fprint(w, steps)
		report.Print(w)
	})
}
