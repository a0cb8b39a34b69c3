package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/rollout"
)

const rolloutHelp = `Restart every node on a new program, canary cells first, and undo that if it does badly.

--run is run by sh on this machine, once for each node, with CELLGATE_NODE, CELLGATE_HOST,
CELLGATE_ROLE and CELLGATE_SITE set. It must install the program, stop the node with SIGTERM,
start it, and then return. It may be run twice for a node, and for up to 64 nodes at once.

One store goes first, and gets back only the canary cells until they have baked. Then come
the members, each site's stores, the routers and the gateways. The first member and the
first gateway bake too.

It stops, and runs --undo for each node in turn, if a command fails, more requests fail than
before, a call is quarantined, a node keeps going down or stays down, or a store does not
restart, catch up or keep up. While anything else is wrong with the cluster, it waits.
After an interruption, run the same command again.`

func rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout --run COMMAND",
		Short: "Restart every node on a new program, canary cells first",
		Long:  rolloutHelp,
		Example: `  cellgate rollout --dir prod --bake 15m \
    --run 'ssh $CELLGATE_HOST "v2/install.sh && systemctl restart cellgate-$CELLGATE_ROLE@$CELLGATE_NODE"' \
    --undo 'ssh $CELLGATE_HOST "v1/install.sh && systemctl restart cellgate-$CELLGATE_ROLE@$CELLGATE_NODE"'`,
		Args: cobra.NoArgs,
	}
	o, flags := rollout.Options{}, cmd.Flags()
	o.Execute = o.Shell
	flags.StringVar(&o.Run, "run", "", "the `command` that restarts a node on the new program (required)")
	flags.StringVar(&o.Undo, "undo", "", "the `command` that restarts a node on the old one")
	canary := flags.String("canary", "", "the `cells` that go first, as numbers and ranges such as 17,40-43 (default four of one store's)")
	flags.DurationVar(&o.Bake, "bake", time.Minute, "how long to watch the canary cells, and later the first member and the first gateway")
	flags.DurationVar(&o.Timeout, "timeout", 2*time.Minute, "how long a command may take, and then its node to come back")
	flags.StringSliceVar(&o.Skip, "skip", nil, "leave this `node` alone, such as a gateway whose machine is down")
	flags.StringVar(&o.Record, "record", "", "keep the progress in this `file` (default rollout.json, beside the configuration)")
	flags.StringVar(&o.By, "by", "", "the `name` to record in the events (default user@host)")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		switch {
		case strings.TrimSpace(o.Run) == "":
			return Usage(errors.New("say how to restart a node with --run 'COMMAND'"))
		case o.Bake < 0 || o.Timeout <= 0:
			return Usage(errors.New("--bake cannot be negative, and --timeout must be positive"))
		case flags.Changed("canary"):
			cells, err := event.ParseCells(*canary)
			if err != nil {
				return Usage(fmt.Errorf("--canary: %w", err))
			}
			o.Canary = cells
		}
		began, cfg := time.Now(), c.config
		o.Cluster, o.Nodes = &admin.Session{Client: c.Client}, slices.Concat(cfg.Members(), cfg.Stores(), cfg.Routers(), cfg.Gateways())
		o.By, o.Record = cmp.Or(o.By, whoAsks()), cmp.Or(o.Record, filepath.Join(filepath.Dir(c.configPath), "rollout.json"))
		o.Say = func(line string) { fmt.Fprintln(c.progress, time.Now().Format(time.TimeOnly), line) }
		switch err := rollout.Run(ctx, o); {
		case errors.Is(err, rollout.ErrBusy):
			return exitError{exitRefused, err}
		case errors.Is(err, rollout.ErrInvalid):
			return Usage(err)
		case err != nil:
			return err
		}
		took := time.Since(began).Round(time.Second)
		return c.show(map[string]any{"seconds": took.Seconds()}, func(w io.Writer) {
			fmt.Fprintf(w, "Done in %v. `cellgate upgrade status` says whether there is a version to finalize.\n", took)
		})
	})
}
