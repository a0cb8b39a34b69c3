package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

const (
	// A rate is met if all but rateSlack of it is served. The workload's own wrong stamps take some of that.
	rateSlack = 0.01
	// A probe that leaves over probesTooLate after its time may have lengthened an outage visibly.
	probesTooLate = 50 * time.Millisecond
)

// Aims are what a plan's report is held against. One that is zero is left out.
type Aims struct {
	OutageMillis    float64 `json:"outage_ms,omitempty"`
	AnsweredPercent float64 `json:"answered_percent,omitempty"`
	ReadP99Millis   float64 `json:"read_p99_ms,omitempty"`
	WriteP99Millis  float64 `json:"write_p99_ms,omitempty"`
	ServerCores     float64 `json:"server_cores,omitempty"`
}

// part is the steady phase or a named step, in whole seconds.
type part struct {
	name       string
	begin, end int
}

func (p Plan) parts() []part {
	named := each(where(p.Steps, func(s Step) bool { return s.Name != "" }), func(s Step) part { return part{s.Name, s.At, s.Until} })
	return append([]part{{"steady", p.Steady[0], p.Steady[1]}}, named...)
}

func (r *report) series(p part) []check.Second {
	return r.traffic.Series[min(p.begin, len(r.traffic.Series)):min(p.end, len(r.traffic.Series))]
}

// survivors tallies a part's requests that began at surviving sites: all, and those answered in seconds with no outage.
func (r *report) survivors(p part) (all, outside check.Survivors) {
	for i, s := range r.series(p) {
		all.Add(s.Survivors)
		second := seconds(p.begin + i)
		if !slices.ContainsFunc(r.traffic.Outages, func(o check.Outage) bool { return o.Fault.At < second+time.Second && second < o.Fault.At+o.Longest }) {
			outside.Add(s.Survivors)
		}
	}
	return all, outside
}

func p99(h check.Histogram) float64 { return 1000 * h.Quantile(0.99).Seconds() }

func median(h check.Histogram) float64 { return 1000 * h.Quantile(0.5).Seconds() }

// figure writes a whole number, of which zero means that nothing was measured.
func figure(value float64) string {
	if value == 0 {
		return "n/a"
	}
	return fmt.Sprintf("%.0f", value)
}

// shortfall is the generator's, as load.Shortfall words it.
func shortfall(series []check.Second) string {
	var behind, due int64
	for _, s := range series {
		behind, due = behind+s.DroppedAtSurvivors+s.Late, due+s.DroppedAtSurvivors+s.Attempts
	}
	return load.Shortfall(behind, due)
}

// aim writes an aim's line, unless the plan has no such aim.
func (r *report) aim(wanted float64, met bool, format string, args ...any) {
	if wanted != 0 {
		r.line(" %s "+format, append([]any{map[bool]string{true: "met   ", false: "MISSED"}[met]}, args...)...)
	}
}

// aims says of each aim whether it was met. What was not measured has not met its aim.
func (r *report) aims() {
	aims, parts := r.plan.Aims, r.plan.parts()
	if aims == (Aims{}) {
		return
	}
	listed := func(values []float64) string { return strings.Join(each(values, figure), ", ") }
	r.line("\naims (a list has a figure for each part above)")
	rates := each(parts, func(p part) (mean float64) {
		for _, s := range r.series(p) {
			mean += served(s) / float64(p.end-p.begin)
		}
		return mean
	})
	r.aim(r.plan.Rate, slices.Min(rates) >= (1-rateSlack)*r.plan.Rate, "served/s: %s; aim %.0f", listed(rates), r.plan.Rate)
	for _, o := range r.traffic.Outages {
		took := 1000 * o.Longest.Seconds()
		r.aim(aims.OutageMillis, took > 0 && took <= aims.OutageMillis && !o.Unended, "outage of %s: %.0f ms; aim %g", o.Fault.Name, math.Ceil(took), aims.OutageMillis)
	}
	all, _ := r.survivors(part{end: math.MaxInt})
	answered := 100 * float64(all.Requests-all.FailedFirst) / float64(max(all.Requests, 1))
	r.aim(aims.AnsweredPercent, answered >= aims.AnsweredPercent,
		"answered at surviving sites at the first attempt: %.4f%% (%d of %d were not, and %d never); aim %g",
		answered, all.FailedFirst, all.Requests, all.FailedFirst-all.Rescued, aims.AnsweredPercent)
	latency := func(kind string, wanted float64, of func(check.Survivors) check.Histogram) {
		took := each(parts, func(p part) float64 { _, outside := r.survivors(p); return p99(of(outside)) })
		r.aim(wanted, slices.Min(took) > 0 && slices.Max(took) <= wanted, "%s p99 at surviving sites, outside outages: %s ms; aim %g", kind, listed(took), wanted)
	}
	latency("read", aims.ReadP99Millis, func(s check.Survivors) check.Histogram { return s.Reads })
	latency("write", aims.WriteP99Millis, func(s check.Survivors) check.Histogram { return s.Writes })
	r.aim(aims.ServerCores, r.serverCores > 0 && r.serverCores <= aims.ServerCores, "server cores: %.0f; aim %g", r.serverCores, aims.ServerCores)
	r.generator(parts)
}

// generator says whether the figures can be taken for the service's.
func (r *report) generator(parts []part) {
	var faults []string
	for _, p := range parts {
		if shortfall(r.series(p)) != "" {
			faults = append(faults, fmt.Sprintf("over 1%% of its attempts were late or dropped in %q", p.name))
		}
	}
	for i, o := range r.traffic.Outages {
		if slices.ContainsFunc(r.traffic.Cells, func(c check.CellSummary) bool {
			return c.Faults[i].Late > probesTooLate || c.Faults[i].Codes["dropped"] > 0
		}) {
			faults = append(faults, fmt.Sprintf("probes were dropped or over %v late in %q", probesTooLate, o.Fault.Name))
		}
	}
	if faults == nil {
		r.line(" the generator kept up")
	} else {
		r.line(" THE GENERATOR WAS A LIMIT: %s", strings.Join(faults, "; "))
	}
}
