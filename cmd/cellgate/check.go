package main

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// partProgressEvery is how often a part tells of its progress, which goes to a log.
const partProgressEvery = 10 * time.Second

var errBroken = errors.New("a promise was broken")

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check {--record DIR | --merge SUMMARY...}",
		Short: "Check a load's record and the final ledgers against every promise",
		Long: "Checks what `cellgate load` recorded against the ledgers, which it reads through the gateways.\n" +
			"Run it when the load has ended and every fault is healed. It exits with 1 unless every promise held.",
		Example: "  cellgate check --dir /tmp/lab --record /tmp/record\n" +
			"  cellgate check --config cluster.yaml --record record --scenario scenario.json --cells 3/16 > part-3.json\n" +
			"  cellgate check --merge part-*.json --series series.csv",
	}
	var options check.Options
	gateways, output, flags := addGateways(cmd), addReportOutput(cmd), cmd.Flags()
	flags.StringVar(&options.Dir, "record", "", "the record's `folder`")
	scenario := flags.String("scenario", "", "a JSON `file` of the run's faults and round trips (default: "+check.ScenarioFile+" in the record, if any)")
	flags.Var(&partFlag{&options.Part, &options.Parts}, "cells", "check only the cells that leave I when divided by N, and print a summary for --merge")
	merge := flags.Bool("merge", false, "give the verdict from the summaries that --cells printed")
	measure := flags.Bool("measure", false, "check nothing, but print a summary for --merge of the figures in this client's own record")
	cmd.RunE = func(cmd *cobra.Command, files []string) (err error) {
		if *merge != (len(files) > 0) || *merge == (options.Dir != "") {
			return command.Usage(errors.New("give either --record DIR, or --merge and the summaries' files"))
		}
		if *measure && (*merge || options.Parts != 0) {
			return command.Usage(errors.New("--measure takes a whole record, so it goes with neither --merge nor --cells"))
		}
		if *merge {
			return mergeSummaries(files, output)
		}
		options.Scenario, err = loadScenario(*scenario, options.Dir)
		if err != nil {
			return err
		}
		if *measure {
			summary, err := check.Measure(options.Dir, options.Scenario)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(summary)
		}
		t, err := gateways()
		if err != nil {
			return err
		}
		bar := command.ProgressBar("checking cells", cell.Count, progressbar.OptionShowCount())
		options.Ledgers, options.Progress = check.API(t), func(done, total int) {
			bar.ChangeMax(total)
			_ = bar.Set(done) // A bar that cannot be drawn is no reason to stop.
		}
		summary, err := summarize(cmd, options)
		if err != nil {
			return err
		}
		if options.Parts == 0 {
			return output.merged(summary)
		}
		if err := json.NewEncoder(cmd.OutOrStdout()).Encode(summary); err != nil || len(summary.Broken) == 0 {
			return err
		}
		return errBroken
	}
	return cmd
}

// summarize checks the cells. A part may have only one, so it also counts ledgers aloud.
func summarize(cmd *cobra.Command, options check.Options) (summary *check.Summary, err error) {
	options.Reading = new(check.Reading)
	done := make(chan struct{})
	go func() {
		defer close(done)
		summary, err = check.Summarize(cmd.Context(), options)
	}()
	for {
		select {
		case <-done:
			return summary, err
		case <-time.After(partProgressEvery):
			if options.Parts != 0 {
				cmd.PrintErrf("read %d of %d ledgers in the cells begun\n", options.Reading.Done.Load(), options.Reading.Known.Load())
			}
		}
	}
}

func loadScenario(path, record string) (check.Scenario, error) {
	if path != "" {
		return check.ReadScenario(path)
	}
	scenario, err := check.ReadScenario(filepath.Join(record, check.ScenarioFile))
	if errors.Is(err, fs.ErrNotExist) {
		return scenario, nil
	}
	return scenario, err
}

func mergeSummaries(files []string, output *reportOutput) (err error) {
	parts := make([]*check.Summary, len(files))
	for i, path := range files {
		parts[i], err = check.ReadSummary(path)
		if err != nil {
			return err
		}
	}
	return output.merged(parts...)
}

// reportOutput is how check and bench give their findings.
type reportOutput struct {
	cmd    *cobra.Command
	asJSON bool
	series string
}

func addReportOutput(cmd *cobra.Command) *reportOutput {
	o := &reportOutput{cmd: cmd}
	cmd.Flags().BoolVar(&o.asJSON, "json", false, "print the report as JSON")
	cmd.Flags().StringVar(&o.series, "series", "", "write each second's traffic and latency to this CSV `file`")
	return o
}

func (o *reportOutput) merged(parts ...*check.Summary) error {
	report, err := check.Merge(parts...)
	if err != nil {
		return err
	}
	return o.write(report, report, func(w io.Writer) { report.Print(w) })
}

// write gives the findings as whole in JSON or by printText, and fails if the
// report does.
func (o *reportOutput) write(report *check.Report, whole any, printText func(io.Writer)) (err error) {
	if o.asJSON {
		err = json.NewEncoder(o.cmd.OutOrStdout()).Encode(whole)
	} else {
		printText(o.cmd.OutOrStdout())
	}
	if o.series != "" {
		err = errors.Join(err, os.WriteFile(o.series, report.SeriesCSV(), 0o600))
	}
	if len(report.Broken) > 0 {
		return errors.Join(err, errBroken)
	}
	return err
}
