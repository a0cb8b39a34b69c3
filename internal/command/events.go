package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const followEventsEvery = 500 * time.Millisecond

// eventFilter picks the events to print.
type eventFilter struct {
	cell  *cell.ID
	since time.Duration
	// operators asks for the lasting record of operators' actions.
	operators bool
	// last is the most to print of those that have happened already.
	last uint
}

// apply returns the events to print, out of one or more. If others that were asked for are missing, it also says why.
func (f eventFilter) apply(events []admin.Event) (shown []admin.Event, missing string) {
	oldest, full := events[0], len(events) >= failover.MaxActions
	shown = slices.DeleteFunc(events, func(e admin.Event) bool {
		return f.cell != nil && (e.Cell == nil || *e.Cell != *f.cell) || f.since > 0 && time.Since(e.Time) > f.since
	})
	switch n := uint(len(shown)); {
	case f.last > 0 && n > f.last:
		return shown[n-f.last:], fmt.Sprintf("These are the last %d of %d events: --last 0 prints all.", f.last, n)
	case f.operators && full && (f.since == 0 || time.Since(oldest.Time) < f.since),
		!f.operators && f.since > 0 && oldest.Seq > 1 && time.Since(oldest.Time) < f.since:
		return shown, "Events before " + oldest.Time.Local().Format(time.DateTime) + " are no longer kept. The log of the member that led then has them."
	}
	return shown, ""
}

func eventsCommand() *cobra.Command {
	var (
		filter eventFilter
		id     string
		follow bool
	)
	var cmd *cobra.Command
	cmd = operatorCommand(&cobra.Command{
		Use:   "events",
		Short: "List the cells' moves and operators' changes, with cause, time and who asked",
		Example: `  cellgate events --dir lab
  cellgate events --operators --dir lab
  cellgate events --cell 17 --follow --dir lab
  cellgate events --since 10m --json --dir lab   # one object on each line`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) (err error) {
		if filter.since < 0 {
			return exitError{exitUsage, errors.New("--since is how far back to look, such as 10m")}
		}
		if filter.operators && id != "" {
			return exitError{exitUsage, errors.New("--operators lists no moves, so it takes no --cell")}
		}
		if (filter.since > 0 || filter.operators) && !cmd.Flags().Changed("last") {
			filter.last = 0
		}
		if id != "" {
			filter.cell, err = parseCell(id)
			if err != nil {
				return err
			}
		}
		status, err := c.view(ctx)
		if err != nil {
			return err
		}
		if filter.operators && status.Version < version.V2 {
			fmt.Fprintln(c.progress, "Until `cellgate upgrade finalize`, moves still push these out, and gateways' imports are not recorded.")
		}
		after, err := c.printEvents(ctx, 0, filter)
		if err != nil || !follow {
			return err
		}
		return c.followEvents(ctx, after, eventFilter{cell: filter.cell, operators: filter.operators})
	})
	flags := cmd.Flags()
	flags.StringVar(&id, "cell", "", "only this `cell`'s moves")
	flags.BoolVar(&filter.operators, "operators", false, "only operators' changes and imports, which no number of moves pushes out")
	flags.DurationVar(&filter.since, "since", 0, "only events this recent")
	flags.UintVar(&filter.last, "last", 50, "only the latest `N`; 0, which is the default with --since or --operators, for all that are kept")
	flags.BoolVarP(&follow, "follow", "f", false, "go on printing events as they happen")
	return cmd
}

// followEvents outlasts the loss of the controller, which is when it is watched.
func (c *console) followEvents(ctx context.Context, after uint64, filter eventFilter) error {
	for failing := false; clock.Sleep(ctx, followEventsEvery); {
		var err error
		after, err = c.printEvents(ctx, after, filter)
		if err != nil && !failing && !errors.Is(err, context.Canceled) {
			fmt.Fprintln(c.progress, "Trying again:", err)
		}
		failing = err != nil
	}
	return nil
}

// printEvents prints the events above a Seq, and returns the latest Seq.
func (c *console) printEvents(ctx context.Context, after uint64, filter eventFilter) (uint64, error) {
	list := c.Events
	if filter.operators {
		list = c.Actions
	}
	events, err := list(ctx, after)
	if err != nil || len(events) == 0 {
		return after, err
	}
	after = events[len(events)-1].Seq
	shown, missing := filter.apply(events)
	for _, e := range shown {
		if err := c.show(e, func(w io.Writer) { printEvent(w, e) }); err != nil {
			return after, err
		}
	}
	if missing != "" {
		fmt.Fprintln(c.progress, missing)
	}
	return after, nil
}

func printEvent(w io.Writer, e admin.Event) {
	fmt.Fprint(w, e.Time.Local().Format("2006-01-02 15:04:05.000"), "  ")
	if e.Cell == nil {
		fmt.Fprintf(w, "%s: %s\n", e.By, e.Note)
		return
	}
	fmt.Fprintf(w, "cell %-3d  epoch %-3d  %-11s  %s + %s  %s%s%s\n", *e.Cell, e.Epoch, e.State, e.Home, e.Standby,
		e.Cause, note(e.Store != "", e.Store), note(e.By != "", "asked by "+e.By))
}
