package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/wallet/importer"
)

// importRun is one run of `cellgate import`. Its exported fields are the JSON output.
type importRun struct {
	File   *importer.File    `json:"file,omitempty"`
	Import *importer.Summary `json:"import,omitempty"`
	Error  string            `json:"error,omitempty"`

	cluster        *command.Target
	cfg            *config.Cluster
	options        importer.Options
	dryRun, asJSON bool
}

func importCommand() *cobra.Command {
	var r importRun
	cmd := &cobra.Command{
		Use:   "import FILE.csv",
		Short: "Open accounts from a CSV file with the columns id and balance",
		Long: `Open accounts from a CSV file with the columns id and balance, in minor units,
and optionally currency.

The whole file is checked first. Nothing is imported if any row is bad, or if the
file differs from --expect-count and --expect-total. Take those from the system
that the accounts come from: figures from the file itself prove nothing.

An account that exists is never changed, so the command is safe to run again.`,
		Example: `  cellgate import --dry-run accounts.csv
  cellgate import --config cluster.yaml --expect-count 2 --expect-total 125000 accounts.csv
  zcat accounts.csv.gz | cellgate import --dir lab --expect-count 9 --expect-total EUR=700 --expect-total USD=50 -`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return command.Usage(errors.New("name one CSV file, or - for standard input"))
			}
			if err := r.options.Validate(); err != nil {
				return command.Usage(err)
			}
			if want := r.options.Expected; !r.dryRun && (want.Count == nil || want.Totals == nil) {
				return command.Usage(errors.New("pass --expect-count N and --expect-total [CURRENCY=]AMOUNT, as the system that the accounts come from gives them; only --dry-run needs neither"))
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error { return r.report(cmd, r.run(cmd, args[0])) },
	}
	r.cluster = command.AddTarget(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&r.dryRun, "dry-run", false, "only check the file and add it up; needs no cluster")
	flags.Func("expect-count", "the `number` of accounts that the file must have", r.expectCount)
	flags.Func("expect-total", "what the balances must add up to, as `[CURRENCY=]AMOUNT` in minor units; once for each currency", r.options.Expected.AddTotal)
	flags.BoolVar(&r.asJSON, "json", false, "print the result as JSON")
	flags.StringVar(&r.options.Thousands, "thousands", "", "the `mark`, \",\" or \".\", that separates thousands in balances")
	flags.StringVar(&r.options.NumberColumn, "number-column", "", "the `name` of the column after the balance, if it holds numbers of its own")
	flags.BoolVar(&r.options.VerbatimIDs, "verbatim-ids", false, "take ids that look damaged, such as \" ann\" or \"1.2E+15\"")
	return cmd
}

// expectCount reads decimal only: a trailer pads its count with zeros, which an integer flag takes for octal.
func (r *importRun) expectCount(text string) error {
	count, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if err != nil || count < 0 {
		return errors.New("write a whole number, with no separators")
	}
	r.options.Expected.Count = &count
	return nil
}

func (r *importRun) run(cmd *cobra.Command, path string) (err error) {
	// A wrong configuration should not wait for a large file to be checked.
	var gateways importer.Target
	if !r.dryRun {
		r.cfg, err = r.cluster.Load()
		if err != nil {
			return err
		}
		gateways, err = importer.TargetOf(r.cfg)
		if err != nil {
			return err
		}
	}
	r.options.Regions = gateways.Regions
	r.File, err = r.read(cmd, path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer r.File.Close()
	if n := r.File.BadRows.Count; n > 0 {
		return fmt.Errorf("%s: bad rows: %d; nothing was imported", path, n)
	}
	if len(r.File.Differences) > 0 {
		return fmt.Errorf("%s: %s; nothing was imported", path, strings.Join(r.File.Differences, "; "))
	}
	if r.dryRun {
		return nil
	}
	noted := r.note(cmd, path, "begins: %d accounts, %v in all", r.File.Accounts, r.File.Total)
	bar := command.ProgressBar("importing", r.File.Accounts+r.File.Repeats, progressbar.OptionShowCount())
	summary, err := r.File.Send(cmd.Context(), gateways, func(done int64) { _ = bar.Set64(done) })
	_ = bar.Clear()
	r.Import = &summary
	if err != nil {
		return fmt.Errorf("%w; the import is incomplete, and safe to run again", err)
	}
	if noted {
		r.note(cmd, path, "is complete: %d opened, %d already there, %d in conflict", summary.Opened, summary.Existing, summary.Conflicts.Count)
	}
	if n := summary.Conflicts.Count; n > 0 {
		return fmt.Errorf("%s: rows that conflict with an existing account: %d; those accounts were not changed", path, n)
	}
	return nil
}

// note records a step of the import, or warns that it cannot. An import needs no controller, and gateways tell of it later.
func (r *importRun) note(cmd *cobra.Command, path, format string, args ...any) (noted bool) {
	name := strconv.QuoteToASCII(filepath.Base(path)) // A note is one short line.
	err := command.Note(cmd.Context(), r.cfg, fmt.Sprintf("the import of %.100s ", name)+fmt.Sprintf(format, args...))
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: `cellgate events --operators` may lack this import's file and who ran it:", err)
	}
	return err == nil
}

func (r *importRun) read(cmd *cobra.Command, path string) (*importer.File, error) {
	source, size := cmd.InOrStdin(), int64(-1)
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, errors.Unwrap(err)
		}
		defer f.Close()
		if info, err := f.Stat(); err == nil && info.Size() > 0 {
			size = info.Size()
		}
		source = f
	}
	bar := command.ProgressBar("checking", size, progressbar.OptionShowBytes(true))
	defer func() { _ = bar.Clear() }()
	return importer.Read(cmd.Context(), io.TeeReader(source, bar), r.options)
}

func (r *importRun) report(cmd *cobra.Command, failure error) error {
	out := cmd.OutOrStdout()
	if r.asJSON {
		if failure != nil {
			r.Error = failure.Error()
		}
		return errors.Join(failure, json.NewEncoder(out).Encode(r))
	}
	if r.File != nil {
		printBadRows(cmd.ErrOrStderr(), r.File.BadRows)
		for _, p := range r.File.Suspects {
			fmt.Fprintln(cmd.ErrOrStderr(), p)
		}
	}
	if f := r.File; f != nil && f.BadRows.Count == 0 {
		fmt.Fprintf(out, "checked: %d accounts, %v in all, %d repeated rows\n", f.Accounts, f.Total, f.Repeats)
		for _, code := range slices.Sorted(maps.Keys(f.Currencies)) {
			fmt.Fprintf(out, "in %s: %d accounts, %v\n", cmp.Or(code, "the default currency, as their rows name none"), f.Currencies[code].Accounts, f.Currencies[code].Total)
		}
		if len(f.IgnoredColumns) > 0 {
			fmt.Fprintf(out, "ignored columns: %q\n", f.IgnoredColumns)
		}
		if f.IgnoredLines > 0 {
			fmt.Fprintf(out, "ignored lines above the header: %d\n", f.IgnoredLines)
		}
	}
	if s := r.Import; s != nil {
		printBadRows(cmd.ErrOrStderr(), s.Conflicts)
		fmt.Fprintf(out, "imported: %d opened, %d already there, %d in conflict\n", s.Opened, s.Existing, s.Conflicts.Count)
	}
	return failure
}

func printBadRows(w io.Writer, problems importer.Problems) {
	for _, p := range problems.List {
		fmt.Fprintln(w, p)
	}
	if more := problems.Count - int64(len(problems.List)); more > 0 {
		fmt.Fprintf(w, "and %d more rows\n", more)
	}
}
