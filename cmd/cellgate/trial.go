package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

func trialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trial",
		Short: "Follow a plan of load and faults on many machines",
		Long: "`configure` writes a folder to copy to every host. You run each other command on every host, and it does that host's part.\n" +
			"Nothing is started on another machine. Hosts serve their results on port 11999 to those who have the folder's secret, without TLS, so use a private network.",
		Example: "  cellgate trial configure hosts.txt plan.json --out cluster\n" +
			"  cellgate trial seed --dir cluster --host 10.0.1.2 --data /data --work /tmp/trial",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(configureCommand(),
		onHost("seed", "Write the plan's history to this host's stores", (*scenario.Host).Seed),
		onHost("start", "Start this host's nodes that are down, and its sampler", (*scenario.Host).StartNodes),
		onHost("align", "Set this host's clock by the first load host's, as root", (*scenario.Host).Align),
		onHost("ready", "Wait for every cell and gateway", (*scenario.Host).Ready),
		onHost("run", "Do this host's part of the plan, then report and check", (*scenario.Host).Run),
		onHost("report", "Gather and print a finished run's figures again", (*scenario.Host).Report),
		onHost("judge", "Check a finished run, which is valid until the next load", (*scenario.Host).Judge),
		onHost("stop", "Kill what start started, keeping the data", (*scenario.Host).Stop),
		onHost("watch", "Sample this host and serve its results; start runs it", (*scenario.Host).Watch))
	return cmd
}

func configureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "configure HOSTS PLAN --out DIR",
		Short:   "Write a cluster's configuration, keys and plan, from lines of HOST SITE ROLE",
		Example: "  cellgate trial configure hosts.txt plan.json --out cluster",
		Args:    cobra.ExactArgs(2),
	}
	out := cmd.Flags().String("out", "", "the `folder` to write, or to update")
	local := cmd.Flags().Duration("history-local", 720*time.Hour, "with --history-at, keep history on the stores for this `long`")
	places := cmd.Flags().StringArray("history-at", nil, "keep older history at this `URL`; repeat it for more places")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := needFlags(cmd, "out"); err != nil {
			return err
		}
		var history *config.History
		if len(*places) > 0 || cmd.Flags().Changed("history-local") {
			history = &config.History{Local: *local, At: *places, MultiSite: len(*places) == 1}
		}
		return scenario.Configure(args[0], args[1], *out, history, cmd.OutOrStdout())
	}
	return cmd
}

func onHost(name, short string, act func(*scenario.Host, context.Context) error) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs, Hidden: name == "watch",
		Example: "  cellgate trial " + name + " --dir cluster --host 10.0.1.2 --data /data --work /tmp/trial",
	}
	h, flags, needed := new(scenario.Host), cmd.Flags(), []string{"dir", "host", "data", "work"}
	flags.StringVar(&h.Dir, "dir", "", "the `folder` that configure wrote")
	flags.StringVar(&h.Name, "host", "", "this machine's `name` in the list of hosts")
	flags.StringVar(&h.Data, "data", "", "a `folder` for the nodes' data")
	flags.StringVar(&h.Work, "work", "", "a `folder` for logs, records and results")
	flags.StringVar(&h.PlanFile, "plan", "", "follow the plan in this `file`, not the configured one")
	flags.StringVar(&h.Binary, "cellgate", "", "the `program` that the nodes run, if not this one")
	if name == "run" || name == "report" || name == "judge" {
		flags.Int64Var(&h.Start, "start", 0, "the agreed start, in Unix `seconds`")
		needed, cmd.Example = append(needed, "start"), cmd.Example+" --start 1800000000"
	}
	if name == "run" {
		flags.BoolVar(&h.NoCheck, "no-check", false, "end with the report, and check nothing")
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := needFlags(cmd, needed...); err != nil {
			return err
		}
		h.Out = cmd.OutOrStdout()
		if err := h.Open(); err != nil {
			return err
		}
		return act(h, cmd.Context())
	}
	return cmd
}

func needFlags(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if f := cmd.Flag(name); f.Value.String() == f.DefValue {
			return command.Usage(fmt.Errorf("%s needs --%s", cmd.Name(), name))
		}
	}
	return nil
}
