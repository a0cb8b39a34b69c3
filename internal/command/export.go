package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// exportBallastBytes is like a store's ballast. An export's rows are all garbage, and its heap is small.
const exportBallastBytes = 32 << 20

// exportRun is one run of `export`.
type exportRun struct {
	app          cellgate.App
	names        []string
	from         *source
	format, into string
	keyFile      string
	table        cellgate.Table
	report       *cellgate.Report
	// cursor is the value of --follow. If that was given none, it is the argument at cursorAt, which is otherwise -1.
	cursor   string
	cursorAt int
}

// noCursor stands for the value of a --follow that has none. It is what the help shows.
const noCursor = "FILE"

func exportCommand(app cellgate.App) *cobra.Command {
	r := &exportRun{app: app, cursorAt: -1}
	for _, table := range app.Tables {
		r.names = append(r.names, table.Name)
	}
	for _, report := range app.Reports {
		r.names = append(r.names, report.Name)
	}
	cmd := &cobra.Command{
		Use:   "export " + strings.Join(r.names, "|") + " --from URL",
		Short: "Print a table from a backup, at one cut or as a feed",
		Long: `Print a table from a backup, at one cut or as a feed. It needs no cluster.

With --follow it gives every row, and then each as it is written, until interrupted,
and goes on from there when it is run again.

--follow --into FOLDER writes finished, numbered files, which you may move or delete.
No crash loses a row or gives one twice. Leave FOLDER/.feed alone: it keeps the place.

--follow FILE prints the rows to a pipe, at least once, and keeps its place in that file.
A run that fails may end within a row. With both, a new folder starts where FILE stopped.

In CSV, text that starts with = + - @ ' or a space gets an apostrophe before it, so
that no spreadsheet runs it. JSON Lines has text exactly.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := r.run(cmd)
			if errors.Is(err, archive.ErrLocked) {
				return fmt.Errorf("%w\nname that file with --archive-key", err)
			} else if errors.Is(err, backup.ErrFeedToFile) {
				return Usage(fmt.Errorf("%w: add --into FOLDER, which goes on from %s", err, r.cursor))
			}
			return explainGap(err)
		},
	}
	for _, name := range r.names {
		cmd.Example += fmt.Sprintf("  cellgate export %s --from file:///srv/backup --format jsonl\n", name)
	}
	cmd.Example = strings.TrimSuffix(cmd.Example, "\n")
	r.from = addSource(cmd)
	cmd.Args, cmd.ValidArgs = r.parse, r.names
	flags := cmd.Flags()
	flags.StringVar(&r.format, "format", string(backup.CSV), "csv or jsonl")
	flags.StringVar(&r.into, "into", "", "have a feed write its rows as files in this `folder`")
	flags.StringVar(&r.keyFile, "archive-key", "", "the `file` that the cluster has as archive_key, if it has one")
	flags.Func("follow", "go on as a feed; without --into, name the ``file that keeps its place", func(value string) error {
		r.cursor, r.cursorAt = value, -1
		if value == noCursor {
			r.cursor, r.cursorAt = "", flags.NArg()
		}
		return nil
	})
	flags.Lookup("follow").NoOptDefVal = noCursor
	return cmd
}

func (r *exportRun) parse(cmd *cobra.Command, args []string) error {
	if len(args) == 2 && r.cursorAt >= 0 && r.cursorAt < len(args) {
		r.cursor, args = args[r.cursorAt], []string{args[1-r.cursorAt]}
	}
	flags, i := cmd.Flags(), slices.Index(r.names, strings.Join(args, " "))
	switch follows := flags.Changed("follow"); {
	case i < 0:
		return Usage(fmt.Errorf("name the table to export: %s", strings.Join(r.names, "|")))
	case r.format != string(backup.CSV) && r.format != string(backup.JSONLines):
		return Usage(errors.New("--format is csv or jsonl"))
	case flags.Changed("into") && (!follows || r.into == "" || r.into[0] == '-'):
		return Usage(errors.New("--into takes the name of a folder, and needs --follow"))
	case follows && (r.cursor == "" && r.into == "" || flags.Changed("at")):
		return Usage(errors.New("--follow needs --into FOLDER, or the name of a file for its place, and cannot go with --at"))
	case i < len(r.app.Tables):
		r.table = r.app.Tables[i]
	case follows:
		return Usage(fmt.Errorf("%s sums up one cut, and cannot go with --follow", r.names[i]))
	default:
		r.report = &r.app.Reports[i-len(r.app.Tables)]
	}
	return nil
}

func (r *exportRun) run(cmd *cobra.Command) error {
	var keys archive.Keys
	if r.keyFile != "" {
		keys = func() (*keyring.Ring, error) { return keyring.Load(r.keyFile) }
	}
	a, at, err := r.from.open(cmd, r.app, keys)
	if cmd.Flags().Changed("follow") && cmd.Context().Err() != nil {
		return nil //nolint:nilerr // A signal is how a feed ends.
	}
	if err != nil {
		return err
	}
	ballast = make([]byte, exportBallastBytes)
	export := backup.Export{Archive: a, Table: r.table, Format: backup.Format(r.format), Out: cmd.OutOrStdout(), Schema: r.app.Schema, AcceptLoss: r.from.acceptLoss}
	export.Note = func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
	switch {
	case r.into != "":
		return export.FollowInto(cmd.Context(), r.into, r.cursor)
	case r.cursor != "":
		return export.Follow(cmd.Context(), r.cursor)
	}
	m, err := r.from.cut(cmd.Context(), a, at)
	if err == nil && r.report != nil {
		err = export.Report(cmd.Context(), m, *r.report)
	} else if err == nil {
		err = export.At(cmd.Context(), m)
	}
	if err != nil {
		return err
	}
	export.Note(fmt.Sprint("exported ", describeCut(m)))
	if absent := m.Absent(); len(absent) > 0 {
		return exitError{exitPartial, fmt.Errorf("the export is incomplete: it leaves out %d cells", len(absent))}
	}
	return nil
}
