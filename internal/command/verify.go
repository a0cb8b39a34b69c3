package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify"
)

// exitPartial is verify's: it found nothing wrong, but could not check everything.
const exitPartial = 4

func verifyCommand(app cellgate.App) *cobra.Command {
	var percent uint
	var all bool
	var cmd *cobra.Command
	cmd = operatorCommand(&cobra.Command{
		Use:   "verify [CELL]",
		Short: "Compare each cell's copies and audit the application's data, while traffic runs",
		Long: `Compare each cell's copies and audit the application's data, while traffic runs.

Every copy is read as it was at one instant, but for the history that an earlier run has read.
Nothing is changed, except that a copy which fails its checksums is set aside and refilled.
Given a CELL, it reads only that cell's copies, and leaves out its transfers with others.
It exits with 0 if all is sound; with 1 if it finds a fault or stalled messages, cannot run,
or a force has not been signed off; and with 4 if it could not check everything, as when a store is down.`,
		Example: `  cellgate verify --dir lab
  cellgate verify 17 --dir lab
  cellgate verify --cpu 10 --json --config /etc/cellgate/cluster.yaml`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *console, args []string) error {
		if percent < 1 || percent > 100 {
			return exitError{exitUsage, errors.New("--cpu is a percentage of one core, from 1 to 100")}
		}
		options := verify.Options{Share: float64(percent) / 100, UseIdle: !cmd.Flags().Changed("cpu"), All: all}
		if len(args) > 0 {
			var err error
			options.Only, err = parseCell(args[0])
			if err != nil {
				return err
			}
		}
		result, err := c.verify(ctx, app, options)
		if err != nil {
			return err
		}
		if err := c.show(result, func(w io.Writer) { printVerified(w, result) }); err != nil {
			return err
		}
		switch result.Verdict {
		case verify.Faulty:
			return errors.New(`the cluster's data is faulty: see "Verify finds a fault" in docs/runbook.md`)
		case verify.Forced:
			return errors.New("a force may have lost acknowledged writes: list them with `cellgate cell lost`, and then run `cellgate cell sign-off CELL --reason TEXT`")
		case verify.Stalled:
			return errors.New(`some messages are not being delivered: see "CellgateTransfersStalled" in docs/runbook.md`)
		case verify.Partial:
			return exitError{exitPartial, errors.New("nothing wrong was found, but not everything was checked")}
		}
		return nil
	})
	cmd.Flags().BoolVar(&all, "all", false, "read all of history again, and all that the nodes' next start needs")
	cmd.Flags().UintVar(&percent, "cpu", 25, "the `percent` of one core that each store may spend on it; unless this is given, an idle store uses more")
	return cmd
}

func (c *console) verify(ctx context.Context, app cellgate.App, options verify.Options) (*verify.Result, error) {
	var (
		bar   *progressbar.ProgressBar
		shown string
	)
	wipe := func() {
		if bar != nil {
			_ = bar.Clear() // Only the display can fail.
		}
	}
	defer wipe()
	options.Progress = func(stage string, done, total int) {
		if stage != shown {
			wipe()
			bar, shown = ProgressBar(stage, int64(max(total, 1)), progressbar.OptionShowCount()), stage
		}
		_ = bar.Set(done)
	}
	result, err := verify.Run(ctx, c.Client, app.In(c.regions), options)
	if err != nil && ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	return result, err
}

func printVerified(w io.Writer, r *verify.Result) {
	b, cells := r.Books, cell.Count
	if r.Only != nil {
		cells = 1
	}
	fmt.Fprintf(w, "As of\t%s\n", r.At.Local().Format(time.DateTime))
	fmt.Fprintf(w, "Copies\tequal in %d of %d cells; read %d copies, %d keys, %.1f MB\n", r.Agreed, cells, r.Copies, r.Keys, float64(r.Bytes)/1e6)
	if r.ColdBytes > 0 {
		fmt.Fprintf(w, "Cold history\tread %.1f MB\n", float64(r.ColdBytes)/1e6)
	}
	if r.Unread > 0 {
		fmt.Fprintf(w, "Not read\t%.1f MB of history, which counts as earlier runs found it; --all reads it again\n", float64(r.Unread)/1e6)
	}
	if b.Text != nil {
		fmt.Fprintln(w, strings.Join(b.Text(r.Exact), "\n"))
	}
	for _, f := range r.Forces {
		fmt.Fprintf(w, "POSSIBLE LOSS\tcell %d was forced in epoch %d, and that has not been signed off\n", f.Cell, f.Epoch)
	}
	for _, s := range r.Stalls {
		fmt.Fprintf(w, "STALLED\t%s\n", s)
	}
	if len(r.Unvouched) > 0 {
		fmt.Fprintf(w, "Unvouched\t%s had no verified home, so what was read may lack acknowledged writes\n", listCells(r.Unvouched))
	}
	if len(r.Moving) > 0 {
		fmt.Fprintf(w, "Moving\t%d copies were not compared: a move was filling or dropping them, and did not end in time\n", len(r.Moving))
	}
	for _, problem := range b.Problems {
		fmt.Fprintf(w, "PROBLEM\t%s\n", problem)
	}
	for _, held := range r.ColdDamage {
		fmt.Fprintf(w, "DAMAGED\tcell %d: %s\n", held.Cell, held.ColdDamaged)
	}
	skipped := map[string][]int{}
	for _, held := range r.Skipped {
		why := held.Store + ": " + held.Skipped
		skipped[why] = append(skipped[why], int(held.Cell))
	}
	for _, why := range slices.Sorted(maps.Keys(skipped)) {
		fmt.Fprintf(w, "Skipped\t%s on %s\n", listCells(skipped[why]), why)
	}
	for _, m := range r.Members {
		for damage := range strings.Lines(m.Damage) {
			fmt.Fprintf(w, "DAMAGED\t%s: %s\n", m.Name, strings.TrimSpace(damage))
		}
		if m.Skipped != "" {
			fmt.Fprintf(w, "Skipped\tthe files of %s: %s\n", m.Name, m.Skipped)
		}
	}
	fmt.Fprintf(w, "Verdict\t%s\n", r.Verdict)
	for _, c := range r.Differing {
		fmt.Fprintf(w, "\nThe copies of cell %d DIFFER at entry %v:\n", c.Cell, c.Mark)
		for _, held := range c.Copies {
			if held.Unreadable != "" {
				fmt.Fprintf(w, "  %s\twrong or unreadable: %s\n", held.Store, held.Unreadable)
			} else {
				fmt.Fprintf(w, "  %s\t%.16s\t%d keys%s\n", held.Store, held.Digest, held.Keys, note(held.Counted, "from which the figures above come"))
			}
		}
	}
}
