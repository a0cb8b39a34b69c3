package command

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/history"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

func cellAcceptCommand(app cellgate.App) *cobra.Command {
	return copyCommand(&cobra.Command{
		Use:   "accept CELL",
		Short: "Take a stopped store's wrong copy of a cell for the truth",
		Long: `Take a stopped store's wrong copy of a cell for the truth.

It is for a cell whose copies have all failed their audits. The rows stay as they
are, wrong ones too, and get new checksums and digests. Only a row that is behind
the history it counts is worked out afresh, for which it reads the cold ledgers too.
Once the store runs again the cell opens on that copy, and the others are refilled
from it. Run it with --dry-run on each of the cell's stores first, and accept only
one copy.`,
		Example: "  cellgate cell accept 17 --name a-store-1 --dry-run --config /etc/cellgate/cluster.yaml",
	}, func(w io.Writer, cluster *config.Cluster, dir string, id cell.ID, dryRun bool) error {
		places := history.NewPlaces(func() *config.Cluster { return cluster })
		found, err := storage.Accept(dir, id, app.Schema, state.HistoryConfig{Places: places.Of, Keys: places.Keys}, dryRun)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "The state of cell %d is at entry %v.\n", id, found.Applied)
		if found.Altered+len(found.Tables) == 0 {
			fmt.Fprintln(w, "It passes its audit. The store's log says why it was found wrong.")
		}
		for _, table := range found.Tables {
			fmt.Fprintf(w, "The rows of table %q do not add up to its digest.\n", table)
		}
		if found.Altered > 0 {
			fmt.Fprintf(w, "Rows that fail their checksums: %d\n", found.Altered)
		}
		for _, key := range found.Keys {
			fmt.Fprintf(w, "  %q\n", key)
		}
		for _, key := range slices.Sorted(maps.Keys(found.Recounted)) {
			fmt.Fprintf(w, "The row %q is lost or behind its history. Accepting works it out from that.\n", key)
		}
		return nil
	})
}

func cellDiscardCommand() *cobra.Command {
	return copyCommand(&cobra.Command{
		Use:   "discard CELL",
		Short: "Empty a stopped store's copy of a cell, so that it is refilled from another",
		Long: `Empty a stopped store's copy of a cell, so that it is refilled from another.

It settles a dispute that no audit can: the other copy becomes the truth. The state
is set aside in the data folder, and the copy's log is dropped. So do this only
while another store has the cell's writes.`,
		Example: "  cellgate cell discard 17 --name a-store-1 --confirm --config /etc/cellgate/cluster.yaml",
	}, func(w io.Writer, _ *config.Cluster, dir string, id cell.ID, dryRun bool) error {
		last, err := storage.Discard(dir, id, dryRun)
		if err == nil {
			fmt.Fprintf(w, "The copy of cell %d ends at entry %v.\n", id, last)
		}
		return err
	})
}

func cellReviveCommand() *cobra.Command {
	return copyCommand(&cobra.Command{
		Use:   "revive CELL",
		Short: "Put a state that a stopped store has erased, or set aside, back in use",
		Long: `Put a state that a stopped store has erased, or set aside, back in use.

It is for a stuck cell, when "cell force" says that this would lose less. The state
is audited first. Any that the store had in its place is set aside, and its log stays.
A state that was set aside may be one that a dispute or an earlier force gave up:
the store's log says why, under "copy set aside".`,
		Example: "  cellgate cell revive 17 --name a-store-1 --confirm --config /etc/cellgate/cluster.yaml",
	}, func(w io.Writer, _ *config.Cluster, dir string, id cell.ID, dryRun bool) error {
		last, err := storage.Revive(dir, id, dryRun)
		if err == nil {
			fmt.Fprintf(w, "The former state of cell %d is at entry %v, and passes its audit.\n", id, last)
		}
		return err
	})
}

// copyCommand makes cmd change one copy in the data folder of a stopped store.
func copyCommand(cmd *cobra.Command, change func(w io.Writer, cluster *config.Cluster, dir string, id cell.ID, dryRun bool) error) *cobra.Command {
	var name, dir string
	var confirm, dryRun bool
	target, flags := AddTarget(cmd), cmd.Flags()
	flags.StringVar(&name, "name", "", "the `store`, which must be on this machine and stopped")
	flags.StringVar(&dir, "data", "", "its data is in this `folder`, not the configured one")
	flags.BoolVar(&dryRun, "dry-run", false, "describe the copy, and change nothing")
	flags.BoolVar(&confirm, "confirm", false, "make the change")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseCell(args[0])
		if err != nil {
			return err
		}
		if name == "" || confirm == dryRun {
			return Usage(errors.New("give --name STORE, and either --dry-run or --confirm"))
		}
		cluster, err := target.Load()
		if err != nil {
			return err
		}
		dir, claim, err := claimStoreFolder(cluster, name, dir)
		if err != nil {
			return err
		}
		if err := errors.Join(change(cmd.OutOrStdout(), cluster, dir, *id, dryRun), claim.Close()); err != nil {
			return fmt.Errorf("cell %d on %s: %w", *id, name, err)
		}
		if dryRun {
			fmt.Fprintln(cmd.OutOrStdout(), "Nothing was changed.")
		} else {
			fmt.Fprintf(adviceWriter{cmd, cmd.OutOrStdout()}, "Done. Start %s, and run `cellgate verify` once the cell is open.\n", name)
		}
		return nil
	}
	return cmd
}

// claimStoreFolder locks a store's data folder. Files that another user made there would be closed to the store.
func claimStoreFolder(cluster *config.Cluster, name, dir string) (string, io.Closer, error) {
	store, found := cluster.Named(name)
	if !found || store.Role != cell.RoleStore {
		return "", nil, Usage(fmt.Errorf("the cluster has no store named %q", name))
	}
	dir = cmp.Or(dir, store.DataDir)
	var stamp unix.Stat_t
	if err := unix.Stat(filepath.Join(dir, node.StampFile), &stamp); err != nil {
		return "", nil, fmt.Errorf("%s is not a data folder: %s: %w", dir, node.StampFile, err)
	}
	if int(stamp.Uid) != os.Geteuid() {
		return "", nil, fmt.Errorf("run this as the user who runs the store, whose id is %d", stamp.Uid)
	}
	claim, err := node.Claim(dir, cluster.ID, store)
	return dir, claim, err
}
