package soak

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// marks are the times above which requests are counted, to show how near the Limit they come.
var marks = [...]time.Duration{Limit / 4, Limit / 2, Limit * 3 / 4}

// shownCauses is how many of a fault's the report has room for.
const shownCauses = 4

// Result is what a soak found.
type Result struct {
	Seed     uint64        `json:"seed,string"`
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
	Requests int64         `json:"requests"`
	// Late counts those that missed the Limit, of which Unanswered had no answer at all.
	Late       int64 `json:"late"`
	Unanswered int64 `json:"unanswered"`
	// Slower counts those that took over a quarter, a half and three quarters of the Limit.
	Slower  [len(marks)]int64 `json:"slower"`
	Slowest time.Duration     `json:"slowest_ns"`
	// Unprovoked has the late requests from before the first fault.
	Unprovoked Blamed   `json:"unprovoked"`
	Faults     []Blamed `json:"faults"`
	// Rollout is nil if there was none.
	Rollout *Rollout `json:"rollout,omitempty"`
	// Levels is empty if the soak was too short to tell.
	Levels       []Level       `json:"levels"`
	PrintedBytes int64         `json:"printed_bytes"`
	Check        *check.Report `json:"check"`
}

func (r *Result) count(c load.Call) {
	took := c.Ended - c.Due
	r.Requests++
	r.Slowest = max(r.Slowest, took)
	if isLate(c) {
		r.Late++
	}
	if !c.Answered {
		r.Unanswered++
	}
	for i, mark := range marks {
		if took > mark {
			r.Slower[i]++
		}
	}
}

// Verdict returns an error that names each aim that was missed.
func (r *Result) Verdict() error {
	var missed []error
	if !r.Check.Passed() {
		missed = append(missed, fmt.Errorf("promises were broken: %v", r.Check.Broken))
	}
	if allowed := r.Requests * lateInMillion / 1e6; r.Late > allowed {
		missed = append(missed, fmt.Errorf("%d requests were late, and %d may be", r.Late, allowed))
	}
	if r.Rollout != nil && r.Rollout.Failure != "" {
		missed = append(missed, fmt.Errorf("the rollout did not finish: %s", r.Rollout.Failure))
	}
	for _, l := range r.Levels {
		if l.Grew {
			missed = append(missed, fmt.Errorf("a %s's use grew from %.0f to %.0f (%s)", l.Role, l.Quarters[1], l.Quarters[3], l.Resource))
		}
	}
	return errors.Join(missed...)
}

// Print writes the report, whose columns are separated by tabs.
func (r *Result) Print(w io.Writer) {
	if r.Late > 0 {
		fmt.Fprintln(w, "\nAT, S\tFAULT\tLATE\tDUE AFTER, S\tSLOWEST, S\tCAUSE")
	}
	for _, f := range slices.Insert(slices.Clone(r.Faults), 0, r.Unprovoked) {
		at, name := fmt.Sprintf("%.0f", f.At.Seconds()), f.String()
		rest := f.Late
		for _, c := range f.Causes[:min(len(f.Causes), shownCauses)] {
			rest -= c.Late
			fmt.Fprintf(w, "%s\t%s\t%d\t%.1f to %.1f\t%.1f\t%s\n", at, name, c.Late,
				(c.From - f.At).Seconds(), (c.Until - f.At).Seconds(), (c.Slowest.Ended - c.Slowest.Due).Seconds(), c.What)
			at, name = "", ""
		}
		if rest > 0 {
			fmt.Fprintf(w, "\t\t%d\t\t\tother causes, which --json lists\n", rest)
		}
	}
	r.printKinds(w)
	r.printLevels(w)
	fmt.Fprintf(w, "\nrequests: %d, at %.0f a second for %v, with the seed %d\n", r.Requests, r.Rate, r.Duration, r.Seed)
	if o := r.Rollout; o != nil {
		fmt.Fprintf(w, "rollout: %d restarts and %d stops in %.0f s, from %.0f s on; %s\n",
			o.Restarted, len(o.Stops), o.Took.Seconds(), o.At.Seconds(), cmp.Or(o.Failure, "finished"))
	}
	fmt.Fprintf(w, "answered within %v: %.5f%% (%d late, of which %d unanswered)\n",
		Limit, 100-100*float64(r.Late)/float64(max(r.Requests, 1)), r.Late, r.Unanswered)
	for i, mark := range marks {
		fmt.Fprintf(w, "over %v: %d; ", mark, r.Slower[i])
	}
	fmt.Fprintf(w, "slowest: %.2f s\ncheck: %s\n", r.Slowest.Seconds(), r.Check.Verdict())
	for _, v := range r.Check.Violations {
		fmt.Fprintln(w, v)
	}
}

func (r *Result) printKinds(w io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintln(w, "\nKIND\tFAULTS\tWITH LATE REQUESTS\tLATE")
	}
	for _, kind := range append(slices.Clone(Kinds), rolled) {
		var faults, harmful, late int64
		for _, f := range r.Faults {
			if f.Kind == kind {
				faults, harmful, late = faults+1, harmful+min(f.Late, 1), late+f.Late
			}
		}
		if faults > 0 {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", kind, faults, harmful, late)
		}
	}
}

func (r *Result) printLevels(w io.Writer) {
	if r.Levels == nil {
		fmt.Fprintf(w, "\nGrowth is judged only in a soak of %v or more.\n", 4*leastSamples*watchEvery)
		return
	}
	fmt.Fprintln(w, "\nROLE\tUSE\tFIRST QUARTER\tSECOND\tTHIRD\tLAST\t")
	for _, l := range r.Levels {
		verdict := "level"
		if l.Grew {
			verdict = "GREW"
		}
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", l.Role, l.Resource, l.Quarters[0], l.Quarters[1], l.Quarters[2], l.Quarters[3], verdict)
	}
	fmt.Fprintf(w, "All nodes together logged %d kB of text.\n", r.PrintedBytes/1000)
}
