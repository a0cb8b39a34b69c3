package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

func cellLostCommand(app cellgate.App) *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "lost [CELL]",
		Short: "List the writes that forces have lost",
		Long: `List the writes that forces have lost.

A store sets them aside when it learns of a force. The last few may never have been
acknowledged, and a caller may since have sent one again: look its key up first.
It exits with 4 if the list may be short, as when a store is down or its disk is gone.`,
		Example: `  cellgate cell lost --dir lab
  cellgate cell lost 17 --json --dir lab`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *console, args []string) error {
		unwanted := func(verify.Force) bool { return false }
		if len(args) > 0 {
			id, err := parseCell(args[0])
			if err != nil {
				return err
			}
			unwanted = func(f verify.Force) bool { return f.Cell != *id }
		}
		l, err := verify.ListLost(ctx, c.Client)
		if err != nil {
			return err
		}
		l.Forces = slices.DeleteFunc(l.Forces, unwanted)
		if err := l.SearchStates(ctx, c.Client, app.In(c.regions).Tables); err != nil {
			return err
		}
		if err := Show(c.out, c.json, l, func(w io.Writer) { printLost(w, l, app.In(c.regions).Tables) }); err != nil {
			return err
		}
		if !l.Complete() {
			return exitError{exitPartial, errors.New("more may have been lost than is listed")}
		}
		return nil
	})
}

func printLost(w io.Writer, l *verify.Losses, tables []cellgate.Table) {
	if l.Doubt != "" {
		fmt.Fprintf(w, "Forces may be missing from this list: %s\n", l.Doubt)
	} else if len(l.Forces) == 0 {
		fmt.Fprintln(w, "No force awaits a sign-off, and no store that answered holds lost writes.")
	}
	for _, f := range l.Forces {
		if !f.KeptKnown() {
			fmt.Fprintf(w, "Cell %d, forced in epoch %d%s: its record does not say what it kept, so no write can be called lost; "+
				"--json has %d from before it to look up, under \"unsure\"\n", f.Cell, f.Epoch, note(f.SignedOff, "signed off"), len(f.Unsure))
			continue
		}
		fmt.Fprintf(w, "Cell %d, forced in epoch %d%s: %d writes after entry %v, set aside by %s\n", f.Cell, f.Epoch,
			note(f.SignedOff, "signed off"), len(f.Writes), f.Kept, cmp.Or(strings.Join(f.Stores, ", "), "no store"))
		printUnshown(w, f)
		if len(f.Writes) > 0 {
			printRows(w, tables[0].Columns, f.Writes)
		}
	}
	for _, store := range slices.Sorted(maps.Keys(l.Unasked)) {
		fmt.Fprintf(w, "Not asked: %s: %s\n", store, l.Unasked[store])
	}
}

// printUnshown says what a force has lost, or may have, beyond its list.
func printUnshown(w io.Writer, f verify.Force) {
	if f.Unlisted > 0 {
		fmt.Fprintf(w, "  %d more log entries are lost, and no store that answered can list them\n", f.Unlisted)
		for _, store := range slices.Sorted(maps.Keys(f.Unsearched)) {
			fmt.Fprintf(w, "  the old state of %s was not searched: %s\n", store, f.Unsearched[store])
		}
	}
	if f.Searched > 0 {
		fmt.Fprintf(w, "  %d lost entries were trimmed: their rows are listed, but not those that changed no row, as a decline or a cancel does\n", f.Searched)
	}
	if f.Rowless > 0 {
		fmt.Fprintf(w, "  %d lost entries did something that changed no row, as an opening with 0, a decline, a cancel or a message between cells does\n", f.Rowless)
	}
	if f.Undecided != nil {
		fmt.Fprintf(w, "  nothing shows whether the old log of %s was kept; --json has its last %d writes to look up, under \"unsure\"\n", strings.Join(f.Undecided, " or "), len(f.Unsure))
	}
	if f.PairUnheard {
		fmt.Fprintln(w, "  neither of the old pair has come back with its log, so more may be lost")
	}
	if f.PairUnverified {
		fmt.Fprintln(w, "  not all of the old pair have shown their logs, and those that did had restarted, so the list is whole only if their disks were")
	}
}

// printRows prints values as JSON, so that no caller's text can pass for a line or a column.
func printRows(w io.Writer, columns []string, rows []audit.LostWrite) {
	fmt.Fprintf(w, "  %s\n", strings.ToUpper(strings.Join(columns, "\t")))
	for _, row := range rows {
		values := make([]string, len(columns))
		for i, column := range columns {
			values[i] = string(row[column])
		}
		fmt.Fprintf(w, "  %s\n", strings.Join(values, "\t"))
	}
}
