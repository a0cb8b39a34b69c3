package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

func seedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seed",
		Short: "Write a long history straight to new stores",
		Long: "Gives user-0, user-1 and so on a made-up history, far faster than the API could. The stores must never have run.\n" +
			"With --dir it seeds a whole lab, creating it if need be. With --config and --name it seeds one store of a real\n" +
			"cluster: run it for every store, with the same history, before any node starts.",
		Example: "  cellgate lab seed --users 1000000 --entries 10000000 --dir /tmp/lab && cellgate lab up --dir /tmp/lab\n" +
			"  cellgate lab seed --users 40000000 --entries 400000000 --config cluster.yaml --name a-store-1",
		Args: cobra.NoArgs,
	}
	var (
		history wallet.SeedSpec
		store   storeToSeed
	)
	shape, flags := command.AddLabShape(cmd), cmd.Flags()
	flags.IntVar(&history.Users, "users", 0, "the number of accounts")
	flags.IntVar(&history.Entries, "entries", 0, "the number of ledger entries in all; each account has at least one")
	flags.IntVar(&history.AgedCells, "aged-cells", 0, "give this many cells, from cell 0, a longer history")
	flags.IntVar(&history.AgedEntries, "aged-entries", 0, "the further entries of each account in those cells")
	cmd.MarkFlagsRequiredTogether("aged-cells", "aged-entries")
	flags.IntVar(&history.Days, "days", 0, "spread the entries over this many days, and put those that are old enough straight in the places of history")
	until := flags.Time("until", time.Time{}, []string{time.RFC3339, time.DateOnly}, "the `time` at which those days end; now by default, and required with --config")
	flags.Uint64Var(&history.Seed, "seed", 0, "picks the amounts and keys")
	flags.StringVar(&store.config, "config", "", "a real cluster's configuration `file`")
	flags.StringVar(&store.name, "name", "", "the `name` of the store to seed, with --config")
	flags.StringVar(&store.data, "data", "", "that store's data `folder`, if not the configured one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := shape()
		if err != nil {
			return err
		}
		dir := cmd.Flag("dir").Value.String()
		start, copies := time.Now(), int64(0)
		bar := command.ProgressBar("seeding copies", 1, progressbar.OptionShowCount())
		progress := func(done, total int64) {
			copies = done
			bar.ChangeMax64(total)
			_ = bar.Set64(done)
		}
		history.UntilMicro = cmp.Or(*until, start).UnixMicro()
		switch {
		case !until.IsZero() && (history.Days == 0 || until.After(start)):
			return command.Usage(errors.New("--until needs --days, and cannot be in the future"))
		case until.IsZero() && history.Days != 0 && store.config != "":
			return command.Usage(errors.New("with --config, --days needs --until, so that every store gets the same history"))
		case dir != "" && store == storeToSeed{}:
			err = lab.Seed(cmd.Context(), dir, options, history, progress)
		case dir == "" && store.config != "" && store.name != "":
			err = store.seed(cmd.Context(), history, progress)
		default:
			return command.Usage(errors.New("give either --dir DIR, or --config FILE and --name STORE"))
		}
		_ = bar.Clear()
		if err != nil {
			return command.LabError(err)
		}
		aged := ""
		if history.AgedCells > 0 {
			aged = fmt.Sprintf(" Each account in cells 0 to %d has %d more.", history.AgedCells-1, history.AgedEntries)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d copies of cells in %.1f s. The cluster starts with %d users and %d entries.%s\n",
			copies, time.Since(start).Seconds(), history.Users, max(history.Users, history.Entries), aged)
		return err
	}
	return cmd
}

// storeToSeed names one store of a real cluster.
type storeToSeed struct{ config, name, data string }

func (s storeToSeed) seed(ctx context.Context, history lab.History, progress func(done, total int64)) error {
	cluster, err := config.Load(s.config)
	if err != nil {
		return err
	}
	if err := cluster.CheckApplication(service.App.Name); err != nil {
		return err
	}
	store, ok := cluster.Named(s.name)
	if !ok || store.Role != cell.RoleStore {
		return command.Usage(fmt.Errorf("%s has no store named %q", s.config, s.name))
	}
	if s.data != "" {
		store.DataDir = s.data
	}
	return lab.SeedStores(ctx, cluster, []config.Node{store}, history, progress)
}
