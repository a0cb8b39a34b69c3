package main

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/tools/soak"
)

// soakGCPercent saves the load much of its CPU. The Go client allocates, and keeps little.
const soakGCPercent = 800

func soakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Keep a lab under load through an hour of faults, and blame each late answer",
		Long: "Starts a lab, sends recorded traffic through the Go client, makes a random fault at intervals, and rolls every node in the middle.\n" +
			"It exits with 1 unless every answer is right, 99.999% come within 2 s, and memory, open files and logs end level.",
		Example: "  cellgate soak --rate 2000\n" +
			"  cellgate soak --duration 3m --faults slow-disk --rollout=false\n" +
			"  taskset -c 0,1 cellgate soak --cores 2,3 --duration 30s --faults= --rollout=false --rate 20000   # is that within capacity?",
		Args: cobra.NoArgs,
	}
	var options soak.Options
	var all []string
	for _, kind := range soak.Kinds {
		all = append(all, string(kind))
	}
	shape, flags := command.AddLabShape(cmd), cmd.Flags()
	flags.StringVar(&options.Dir, "dir", "", "keep the lab and the record in this `folder`, or use the lab there")
	flags.IntVar(&options.Users, "users", 100_000, "the number of accounts")
	flags.Float64Var(&options.Rate, "rate", 1000, "requests a second")
	flags.DurationVar(&options.Duration, "duration", time.Hour, "how long requests fall due")
	flags.DurationVar(&options.Every, "every", 20*time.Second, "the time from one fault to the next; each lasts up to half of it")
	flags.BoolVar(&options.Rollout, "rollout", true, "restart every node with the command rollout, from the middle on")
	flags.Uint64Var(&options.Seed, "seed", 0, "repeat an earlier run's faults and load; 0 draws new ones")
	kinds := flags.StringSlice("faults", all, "the `kinds` of fault to draw from")
	cores := flags.String("cores", "", "confine the nodes to this `list` of cores, such as 2,3; the load and the proxies keep this command's")
	program := flags.String("program", "", "have the nodes run the program in this `file`, instead of this one")
	logMiB := flags.Uint16("log-mib", 128, "have stores trim their logs above `N` MiB, so that those fill early in the run")
	asJSON := flags.Bool("json", false, "print JSON, with the attempts of each cause's slowest request")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		options.Shape, err = shape()
		if err != nil {
			return err
		}
		options.Shape.Cores, options.Shape.Binary, options.Shape.StoreFlags = *cores, *program, []string{fmt.Sprint("--log-mib=", *logMiB)}
		for _, kind := range *kinds {
			options.Kinds = append(options.Kinds, soak.Kind(kind))
		}
		if err := options.Validate(); err != nil {
			return command.Usage(err)
		}
		debug.SetGCPercent(soakGCPercent)
		result, err := soak.Run(cmd.Context(), options)
		if err != nil {
			return command.LabError(err)
		}
		return errors.Join(command.Show(cmd.OutOrStdout(), *asJSON, result, result.Print), result.Verdict())
	}
	return cmd
}
