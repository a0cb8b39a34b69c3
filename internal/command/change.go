package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/user"
	"slices"
	"strconv"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func newChange(op failover.Op) *admin.Change { return &admin.Change{Request: failover.Request{Op: op}} }

func noArguments([]string) error { return nil }

func addChangeFlags(cmd *cobra.Command, req *admin.Change) {
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "check the change and show it, but do not make it")
	cmd.Flags().StringVar(&req.By, "by", "", "the `name` to record in the events (default user@host)")
}

// changeCommand makes cmd ask the leader for one kind of change, and wait for the
// cells that it moves. Flags are bound to req, and prepare adds the arguments.
func changeCommand(cmd *cobra.Command, req *admin.Change, prepare func(args []string) error) *cobra.Command {
	return changeCommandBy(cmd, req, prepare, (*admin.Client).Change)
}

// changer makes a change. If it makes only a part, it returns both an outcome and an error.
type changer func(*admin.Client, context.Context, admin.Change) (*admin.Outcome, error)

func changeCommandBy(cmd *cobra.Command, req *admin.Change, prepare func(args []string) error, change changer) *cobra.Command {
	var (
		noWait  bool
		timeout time.Duration
	)
	flags := cmd.Flags()
	addChangeFlags(cmd, req)
	moves := !slices.Contains([]failover.Op{failover.OpHold, failover.OpRelease, failover.OpStop, failover.OpSignOff, failover.OpRetry, failover.OpDrop}, req.Op)
	if moves {
		flags.BoolVar(&noWait, "no-wait", false, "return once the change is recorded")
		flags.DurationVar(&timeout, "timeout", 0, "stop waiting after this long; the work goes on")
	}
	return operatorCommand(cmd, func(ctx context.Context, c *console, args []string) error {
		if err := prepare(args); err != nil {
			return err
		}
		if timeout < 0 {
			return exitError{exitUsage, errors.New("--timeout cannot be negative")}
		}
		if req.By == "" {
			req.By = whoAsks()
		}
		outcome, failure := change(c.Client, ctx, *req)
		if outcome == nil {
			return changeError(failure)
		}
		if err := c.show(outcome, func(w io.Writer) { printOutcome(w, outcome, moves) }); err != nil {
			return err
		}
		if req.DryRun || noWait || !moves || len(outcome.Cells) == 0 {
			return failure
		}
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return cmp.Or(c.await(ctx, req.Request, outcome), failure)
	})
}

// changeError gives exitRefused only where it is certain that nothing changed.
func changeError(err error) error {
	p, ok := errors.AsType[*admin.Problem](err)
	switch {
	case !ok || p.Code == admin.CodeUnauthorized:
		return err
	case p.Code == admin.CodeUnknown:
		return fmt.Errorf("%w; `cellgate events` will show it if it did", err)
	case p.Status == http.StatusBadRequest:
		return exitError{exitUsage, err}
	}
	return exitError{exitRefused, fmt.Errorf("refused: %w", err)}
}

func whoAsks() string {
	name := "operator"
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	if host, err := os.Hostname(); err == nil {
		name += "@" + host
	}
	return name
}

// printOutcome describes a change; moves says that its purpose is to move cells.
func printOutcome(w io.Writer, o *admin.Outcome, moves bool) {
	heading, verb := "Recorded", "Moving"
	if o.DryRun {
		heading, verb = "Dry run", "Would move"
	}
	fmt.Fprintf(w, "%s: %s\n", heading, o.Summary)
	for _, warning := range o.Warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
	if len(o.Cells) > 0 {
		fmt.Fprintln(w, verb, listCells(o.Cells))
	} else if moves {
		fmt.Fprintln(w, "No cell has to move.")
	}
	if o.DryRun && o.Losses != nil {
		fmt.Fprintln(w, "To do this, give --accept-loss in place of --dry-run")
	}
	if o.DryRun && o.Keeps != "" {
		fmt.Fprintln(w, "To do just this, give --accept-loss --keeps", o.Keeps, "in place of --dry-run")
	}
}

// When no cell has arrived for a while, await says what one of them waits for.
const explainAfter, explainAgain = 5 * time.Second, time.Minute

// await shows progress until the change's cells have arrived.
func (c *console) await(ctx context.Context, req failover.Request, outcome *admin.Outcome) error {
	start, bar := time.Now(), ProgressBar("moving cells", int64(len(outcome.Cells)), progressbar.OptionShowCount())
	last, explainAt := admin.Progress{}, start.Add(explainAfter)
	err := c.Await(ctx, req, outcome, func(p admin.Progress) {
		if p.Done != last.Done {
			explainAt = time.Now().Add(explainAfter)
		} else if time.Now().After(explainAt) && p.Waiting != "" {
			_ = bar.Clear()
			fmt.Fprintln(c.progress, "Waiting:", p.Waiting)
			explainAt = time.Now().Add(explainAgain)
		}
		last = p
		_ = bar.Set(p.Done) // Only the display can fail.
	})
	_ = bar.Clear()
	if ctx.Err() != nil && err != nil {
		return fmt.Errorf("stopped waiting with %d of %d cells done (%s). The work goes on: `cellgate status` shows it, and `cellgate stop` ends it",
			last.Done, len(outcome.Cells), last.Waiting)
	}
	if err == nil && !c.json {
		fmt.Fprintf(c.out, "Done in %v\n", time.Since(start).Round(100*time.Millisecond))
	}
	return err
}

// ifEpochFlag adds --if-epoch to a command that can name a cell.
func ifEpochFlag(cmd *cobra.Command, req *admin.Change) {
	cmd.Flags().Uint64Var((*uint64)(&req.IfEpoch), "if-epoch", 0, "refuse unless the cell is in this `epoch`")
}

func parseCell(text string) (*cell.ID, error) {
	n, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return nil, exitError{exitUsage, fmt.Errorf("a cell is a number from 0 to %d, not %q", cell.Count-1, text)}
	}
	return new(cell.ID(n)), nil
}

// commandGroup returns a command that only holds others. Cobra would answer a
// misspelt one with help and success.
func commandGroup(use, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: use, Short: short, RunE: func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return exitError{exitUsage, fmt.Errorf("%s has no command %q", cmd.CommandPath(), args[0])}
		}
		return cmd.Help()
	}}
	group.FParseErrWhitelist.UnknownFlags = true // They are the misspelt command's.
	group.AddCommand(commands...)
	return group
}
