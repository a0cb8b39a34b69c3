package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/node"
)

// timeLayout is RFC 3339, as --at takes it.
const timeLayout = "2006-01-02T15:04:05.000000Z07:00"

// source is an archive and a time in it, as flags give them.
type source struct {
	url, at             string
	partial, acceptLoss bool
}

func addSource(cmd *cobra.Command) *source {
	s := new(source)
	cmd.Flags().StringVar(&s.url, "from", "", "the archive's `URL`: file:///FOLDER or s3://BUCKET/PREFIX")
	cmd.Flags().StringVar(&s.at, "at", "", "take the newest cut with no write after this `time`, such as 2027-01-31T09:30:00Z")
	cmd.Flags().BoolVar(&s.partial, "partial", false, "take the newest partial cut, which lacks the last writes of some cells, and can have half of a transfer")
	cmd.Flags().BoolVar(&s.acceptLoss, "accept-loss", false, "take the cut even if some cells lack history, and name those")
	cmd.Args = cobra.NoArgs
	return s
}

func (s *source) open(cmd *cobra.Command, app cellgate.App, keys archive.Keys) (a *archive.Archive, at time.Time, err error) {
	url, err := archiveURL("--from", s.url)
	if err != nil {
		return nil, at, err
	}
	if _, err := keys.Ring(); err != nil {
		return nil, at, err
	}
	if s.partial && (cmd.Flags().Changed("at") || cmd.Flags().Changed("follow")) {
		return nil, at, Usage(errors.New("--partial goes with neither --at nor --follow"))
	}
	if cmd.Flags().Changed("at") {
		at, err = time.Parse(time.RFC3339, strings.Replace(s.at, " ", "T", 1))
		if err != nil || at.IsZero() {
			return nil, at, Usage(fmt.Errorf("--at %q is not a time with its zone, such as 2027-01-31T09:30:00Z", s.at))
		}
	}
	a, err = archive.OpenPatiently(cmd.Context(), url, func(err error) {
		fmt.Fprintln(cmd.ErrOrStderr(), "cannot read the archive, and will try again:", err)
	})
	if err != nil {
		return nil, at, err
	} else if a.Application != app.Name {
		return nil, at, fmt.Errorf("the archive is of the application %q, and this program is %q", a.Application, app.Name)
	}
	a.Keys = keys
	return a, at, nil
}

// cut returns the one that the flags select.
func (s *source) cut(ctx context.Context, a *archive.Archive, at time.Time) (*archive.Manifest, error) {
	if s.partial {
		return a.NewestOfAll(ctx)
	}
	return a.Newest(ctx, at)
}

// explainGap names the way out of a backup.ErrHistoryGap.
func explainGap(err error) error {
	if errors.Is(err, backup.ErrHistoryGap) {
		return exitError{exitRefused, fmt.Errorf("%w\nto go on without those rows, add --accept-loss", err)}
	}
	return err
}

// cutTaken describes the cut that was restored or exported.
type cutTaken struct {
	Cut uint64 `json:"cut"`
	// It has every write that is dated before Earliest, or was acknowledged before Acknowledged, and none from after Latest.
	Earliest     time.Time `json:"earliest,omitzero"`
	Acknowledged time.Time `json:"acknowledged_before"`
	Latest       time.Time `json:"latest"`
	// Lost lists the cells whose last writes a partial cut lacks.
	Lost []int `json:"lost_cells,omitempty"`
	// Absent lists those of them of which it has nothing. The times say nothing of these.
	Absent []int `json:"absent_cells,omitempty"`
}

func describeCut(m *archive.Manifest) cutTaken {
	acknowledged, latest := m.Times()
	return cutTaken{m.Cut, m.WholeBefore(), acknowledged, latest, m.LostCells(), m.Absent()}
}

func (c cutTaken) String() string {
	if len(c.Lost) > 0 {
		return fmt.Sprintf("the partial cut %d, with the writes acknowledged before %s and none after %s; the cells %v end early, as after a force%s",
			c.Cut, c.Acknowledged.Format(timeLayout), c.Latest.Format(timeLayout), c.Lost, noteAbsent(c.Absent))
	}
	if c.Earliest.IsZero() {
		return fmt.Sprintf("cut %d, with the writes acknowledged before %s and none after %s (a cell has been closed since the backup began)",
			c.Cut, c.Acknowledged.Format(timeLayout), c.Latest.Format(timeLayout))
	}
	text := fmt.Sprintf("cut %d, with the writes before %s and none after %s", c.Cut, c.Earliest.Format(timeLayout), c.Latest.Format(timeLayout))
	if c.Acknowledged.After(c.Earliest) {
		text += " (a cell was closed; it also has all that were acknowledged before " + c.Acknowledged.Format(timeLayout) + ")"
	}
	return text
}

func noteAbsent(cells []int) string {
	if len(cells) == 0 {
		return ""
	}
	return fmt.Sprintf(", and it has nothing of the cells %v", cells)
}

// commaList gives cells as a flag takes them.
func commaList(cells []int) string {
	list := make([]string, len(cells))
	for i, id := range cells {
		list[i] = strconv.Itoa(id)
	}
	return strings.Join(list, ",")
}

// leftClosed is the error of a restore whose cut lacks some cells.
func leftClosed(cells []int) error {
	return exitError{exitPartial, fmt.Errorf("%d cells stay closed, since the cut has nothing of them; the others serve, but `resend` and `backup start` need all\n"+
		"if no sound cut or old cluster has them, run this again with --give-up %s, which opens them empty and loses all their accounts", len(cells), commaList(cells))}
}

func restoreCommand(app cellgate.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from URL",
		Short: "Fill a new cluster from a backup",
		Long: `Fill a new cluster from a backup.

The cluster must be running and hold no data, and may have any number of stores. It
serves once it has the hot state and can tell old keys from new. Its stores then fetch the
history: keep the archive until all are up and status lacks history_borrowed. The command pins that
history in the archive, so that it cannot expire. If it cannot write there, it loads all history first.
If it is interrupted, run it again. It lists what was in flight at the cut.
Afterwards, start a backup to a new place.`,
		Example: `  cellgate restore --from file:///srv/backup --dir lab
  cellgate restore --from s3://ledger/eu --at 2027-01-31T09:30:00Z --config cluster.yaml`,
	}
	from := addSource(cmd)
	whole := cmd.Flags().Bool("whole", false, "load and check all history before serving, which is far slower")
	unpinned := cmd.Flags().Bool("unpinned", false, "serve first without pinning the history; safe only if no cluster writes to the archive any more")
	giveUp := cmd.Flags().IntSlice("give-up", nil, "open these `cells` empty, of which a partial cut has nothing; otherwise they stay closed")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		a, at, err := from.open(cmd, app, c.config.ArchiveKeys)
		if err != nil {
			return err
		}
		if a.Regions != c.regions.String() {
			return exitError{exitRefused, fmt.Errorf("the archive's regions are [%s], and this cluster's are [%v]: make the cluster with the same names and counts, in the same order", a.Regions, c.regions)}
		}
		bar := progressbar.NewOptions64(1, progressbar.OptionSetDescription("restoring"), progressbar.OptionShowBytes(true),
			progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
		restore := backup.Restore{Cluster: c.Client, Archive: a, At: at, Partial: from.partial, Whole: *whole, Unpinned: *unpinned, MemoryBytes: node.MemoryBytes(), Progress: func(done, total int64) {
			if bar.GetMax64() != total+1 {
				bar.ChangeMax64(total + 1) // It is not full until the cells are open.
			}
			_ = bar.Set64(done)
		}}
		restore.GiveUp, restore.Schema, restore.AcceptLoss = *giveUp, app.Schema, from.acceptLoss
		restore.Note = func(text string) { fmt.Fprintln(c.progress, text) }
		inFlight := watchFlights(app, &restore)
		m, err := restore.Run(ctx)
		_ = bar.Clear()
		if errors.Is(err, archive.ErrLocked) {
			return fmt.Errorf("%w\ngive this cluster that file as its archive_key", err)
		} else if err != nil {
			return explainGap(err)
		}
		restored := struct {
			cutTaken
			InFlight      *flights `json:"in_flight,omitempty"`
			BorrowedBytes int64    `json:"borrowed_bytes,omitempty"`
			Pin           string   `json:"pin,omitempty"`
			Closed        []int    `json:"closed_cells,omitempty"`
		}{describeCut(m), inFlight, restore.InheritedBytes(), restore.PinName(), restore.Closed()}
		err = c.show(restored, func(w io.Writer) {
			fmt.Fprintf(w, "restored %v\n", restored.cutTaken)
			if restored.InFlight != nil {
				restored.InFlight.print(w, restored.cutTaken, c.config.ArchiveKeyFile())
			}
			if restored.BorrowedBytes > 0 {
				fmt.Fprintln(w, "the stores are now fetching the history: keep this archive until every store is up and `status` does not find history_borrowed")
			}
			if restored.Pin != "" {
				fmt.Fprintf(w, "if the archive's own cluster still runs, then let that history expire: backup unpin --from '%s' %s\n", a.URL, restored.Pin)
			}
			fmt.Fprintln(w, "this cluster has no backup yet: run `backup start` with a new place")
			fmt.Fprintln(w, `before callers return, follow "Sending lost writes again" in docs/backup.md: a write that is sent too soon can be declined for good`)
		})
		if err == nil && restored.Closed != nil {
			return leftClosed(restored.Closed)
		}
		return err
	})
}
