package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// Report is the verdict on a whole run, with its measurements.
type Report struct {
	// Unchecked means that the run was only measured, so there is no verdict.
	Unchecked bool `json:"unchecked,omitempty"`
	// Broken counts the violations of each promise, and Violations has examples.
	Broken     map[Promise]int `json:"broken"`
	Violations []Violation     `json:"violations"`
	Counts
	// Failures counts failed attempts at surviving sites, by code and site.
	Failures map[string]int64 `json:"failures"`
	Books    Books            `json:"books"`
	// Outages has an item for each of the scenario's faults.
	Outages    []Outage `json:"outages"`
	LongestGap Gap      `json:"longest_gap"`
	// The rest describes the steady phase. Requests counts the results that
	// arrived in it, without probes and replays, so a backlog cannot inflate the rate.
	Requests          int64       `json:"requests"`
	RequestsPerSecond float64     `json:"requests_per_second"`
	Reads             Percentiles `json:"reads"`
	Writes            Percentiles `json:"writes"`
	ReadsAboveFloor   Percentiles `json:"reads_above_floor"`
	WritesAboveFloor  Percentiles `json:"writes_above_floor"`
	// Parties is empty unless the scenario has a hot account.
	Parties []PartyReport `json:"parties,omitempty"`

	Cells  []CellSummary `json:"-"`
	Series []Second      `json:"-"`
}

// Percentiles are zero where nothing was measured.
type Percentiles struct {
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
}

func (h Histogram) percentiles() Percentiles { return Percentiles{h.Quantile(0.5), h.Quantile(0.99)} }

func (s *Summary) report() *Report {
	r := &Report{
		Failures: s.Failures, Books: s.Books, Cells: s.Cells, Series: s.Series,
		Requests: s.Requests, Unchecked: s.Unchecked, Parties: s.reportParties(),
		Reads: s.Steady.Reads.percentiles(), ReadsAboveFloor: s.AboveFloor.Reads.percentiles(),
		Writes: s.Steady.Writes.percentiles(), WritesAboveFloor: s.AboveFloor.Writes.percentiles(),
	}
	if length := s.Scenario.steadyEnd(s.End) - s.Scenario.SteadyFrom; length > 0 {
		r.RequestsPerSecond = float64(r.Requests) / length.Seconds()
	}
	for _, second := range s.Series {
		r.add(second.Counts)
	}
	for i := range s.Scenario.Faults {
		o := s.outage(i)
		if o.Longest > Bound && !o.Fault.Excused && !s.Unchecked {
			s.violate(WritesResume, fmt.Sprintf("cell %d: site %s could not write for %s after %q", o.Cell, o.Site, o.seconds(), o.Fault.Name))
		}
		r.Outages = append(r.Outages, o)
	}
	if len(s.Cells) > 0 {
		r.LongestGap = slices.MaxFunc(s.Cells, func(a, b CellSummary) int { return cmp.Compare(a.Gap.Length, b.Gap.Length) }).Gap
	}
	r.Broken, r.Violations = s.Broken, s.Violations
	slices.SortFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.String(), b.String()) })
	return r
}

// Passed reports whether every promise held.
func (r *Report) Passed() bool { return len(r.Broken) == 0 && !r.Unchecked }

// Verdict is "PASS", "FAIL" or "NONE", and then what that rests on.
func (r *Report) Verdict() string {
	if r.Unchecked {
		return "NONE (nothing was checked: these are the clients' figures alone)"
	}
	if r.Passed() {
		return fmt.Sprintf("PASS (%d attempts, %d acknowledged writes, %d transfers, %d ledgers)",
			r.Attempts, r.Acknowledged, r.Books.Transfers, r.Books.Accounts)
	}
	return "FAIL (" + listCounts(r.Broken) + ")"
}

func listCounts[K ~string, V int | int64](counts map[K]V) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s: %d", name, counts[name]))
	}
	return strings.Join(items, ", ")
}

func (o Outage) seconds() string {
	switch {
	case o.Longest == 0:
		return "n/a"
	case o.Unended:
		return fmt.Sprintf("%.3f s or more", o.Longest.Seconds())
	}
	return fmt.Sprintf("%.3f s", o.Longest.Seconds())
}

func milliseconds(d time.Duration) string {
	return fmt.Sprintf("%.2f", float64(d)/float64(time.Millisecond))
}

func (p Percentiles) String() string {
	if p.P99 == 0 {
		return "n/a"
	}
	return fmt.Sprintf("p50 %s ms, p99 %s ms", milliseconds(p.P50), milliseconds(p.P99))
}

// Print writes the report. Scripts parse these lines, so their forms never
// change. Any extra lines go just before the verdict, which is last.
func (r *Report) Print(w io.Writer, extra ...string) {
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	for _, v := range r.Violations {
		line("violation: %s", v)
	}
	if len(r.Failures) > 0 {
		line("failures by cause: %s", listCounts(r.Failures))
	}
	if len(r.Books.Outcomes) > 0 {
		line("outcomes: %s", listCounts(r.Books.Outcomes))
	}
	var worst, median Outage
	for _, o := range r.Outages {
		line("outage of %s: %s, cell %d from site %s; nearest-site median %s",
			o.Fault.Name, o.seconds(), o.Cell, o.Site, Outage{Longest: o.NearestMedian}.seconds())
		worst.Longest, worst.Unended = max(worst.Longest, o.Longest), worst.Unended || o.Unended
		median.Longest = max(median.Longest, o.NearestMedian)
	}
	line("write outage: %s", worst.seconds())
	line("nearest-site median outage: %s", median.seconds())
	line("longest gap in a cell's writes: %s", Outage{Longest: r.LongestGap.Length}.seconds())
	line("failed requests at surviving sites: %d", r.FailedAtSurvivors)
	line("generator: %d dropped (%d at surviving sites), %d late", r.Dropped, r.DroppedAtSurvivors, r.Late)
	_, _ = io.WriteString(w, load.Shortfall(r.DroppedAtSurvivors+r.Late, r.DroppedAtSurvivors+r.Attempts))
	line("read latency: %s", r.Reads)
	line("write latency: %s", r.Writes)
	line("read latency above floor: %s", r.ReadsAboveFloor)
	line("write latency above floor: %s", r.WritesAboveFloor)
	line("requests/s: %.0f", r.RequestsPerSecond)
	for _, p := range r.Parties {
		line("%s", p)
	}
	for _, text := range extra {
		line("%s", text)
	}
	line("check: %s", r.Verdict())
}

// SeriesCSV has a row for each second of the run.
func (r *Report) SeriesCSV() []byte {
	csv := []byte("second,requests,answered,failed,failed_at_survivors,dropped,late,read_p50_ms,read_p99_ms,write_p50_ms,write_p99_ms,probes_late_ms")
	var failures []string
	for code := range history.Codes {
		if code.Failed() {
			failures = append(failures, code.String())
		}
	}
	csv = fmt.Appendf(csv, ",%s\n", strings.Join(failures, ","))
	for i, s := range r.Series {
		csv = fmt.Appendf(csv, "%d,%d,%d,%d,%d,%d,%d", i, s.Reads.Total()+s.Writes.Total(), s.Answered, s.Failed, s.FailedAtSurvivors, s.Dropped, s.Late)
		for _, p := range []Percentiles{s.Reads.percentiles(), s.Writes.percentiles()} {
			csv = fmt.Appendf(csv, ",%s,%s", milliseconds(p.P50), milliseconds(p.P99))
		}
		csv = fmt.Appendf(csv, ",%s", milliseconds(s.ProbesLate))
		for _, name := range failures {
			csv = fmt.Appendf(csv, ",%d", s.Codes[name])
		}
		csv = append(csv, '\n')
	}
	return csv
}
