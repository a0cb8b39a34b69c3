package check_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	h "github.com/ferrowise/cellgate/internal/tools/history"
)

// cutWorld loses site a, the probe account's home, from 1 s to 5 s.
func cutWorld() *world {
	w := cleanWorld()
	trips := map[string]map[string]time.Duration{"a": {"b": 4 * ms, "c": 5 * ms}}
	w.scenario = check.Scenario{
		Faults:     []check.Fault{{Name: "cut 1", Sites: []string{"a"}, At: 1000 * ms, InForce: 1002 * ms, Until: 5000 * ms}},
		RoundTrips: trips, Standbys: strings.Split(strings.Repeat("c", 256), ""),
	}
	w.probe(siteB, 900*ms, 950*ms, h.OK)
	w.probe(siteB, 1001*ms, 1010*ms, h.OK) // Sent before the cut was in force.
	w.probe(siteA, 1050*ms, 4000*ms, h.OutcomeUnknown)
	w.probe(siteB, 1100*ms, 1500*ms, h.OK)
	w.probe(siteB, 1200*ms, 1400*ms, h.OK) // Site b's first acknowledgement.
	w.probe(siteC, 1100*ms, 1450*ms, h.OK)
	w.probe(siteC, 1200*ms, 1600*ms, h.CellUnavailable)
	w.probe(siteC, 1300*ms, 1700*ms, h.OK) // Site c's first with none failing later.
	w.probe(siteC, 1800*ms, 1800*ms, h.Dropped)
	return w
}

// TestPrintedLines pins the lines that scripts parse, and the figures in them.
func TestPrintedLines(t *testing.T) {
	var out strings.Builder
	cutWorld().check(t).Print(&out, "extra")
	const want = `failures by cause: cell_unavailable at b: 1, cell_unavailable at c: 1, no_answer at b: 1, outcome_unknown at b: 1
outage of cut 1: 0.700 s, cell 7 from site c; nearest-site median 0.400 s
write outage: 0.700 s
nearest-site median outage: 0.400 s
longest gap in a cell's writes: 0.390 s
failed requests at surviving sites: 4
generator: 1 dropped (1 at surviving sites), 0 late
THE GENERATOR WAS A LIMIT: for want of CPU or connections, 4.0% of its attempts were dropped, or left over 10ms late
read latency: p50 10.10 ms, p99 10.10 ms
write latency: p50 10.10 ms, p99 10.10 ms
read latency above floor: p50 6.00 ms, p99 6.00 ms
write latency above floor: p50 1.00 ms, p99 1.00 ms
requests/s: 11
extra
check: PASS (24 attempts, 12 acknowledged writes, 2 transfers, 4 ledgers)
`
	if out.String() != want {
		t.Errorf("got:\n%s", out.String())
	}
}

func TestGapIsTimedForEachSiteWithinTheFault(t *testing.T) {
	w := cutWorld()
	w.probe(siteB, 2000*ms, 2900*ms, h.OK)
	w.probe(siteC, 9000*ms, 9100*ms, h.OK) // After the fault.
	o := w.check(t).Cells[7].Faults[0]
	if b := o.Sites["b"]; b.Gap != 1400*ms || b.GapFrom != 1500*ms || o.Sites["c"].Gap != 350*ms {
		t.Errorf("got %+v", o.Sites)
	}
	if c := o.Sites["c"]; c.First != 450*ms || c.Length != 700*ms {
		t.Errorf("site c first wrote after %v, and waited %v", c.First, c.Length)
	}
	if want := (check.Codes{"cell_unavailable": 1, "dropped": 1}); !reflect.DeepEqual(o.Codes, want) {
		t.Errorf("the surviving sites' probes had %v, want %v", o.Codes, want)
	}
}

func TestAnUnknownEpochsWaitIsMeasuredApart(t *testing.T) {
	w := cutWorld()
	w.probe(siteB, 6900*ms, 8100*ms, h.UnknownEpoch)
	if s := w.check(t).Series[8]; s.LongestUnknownEpoch != 1200*ms || s.LongestWrite != 0 {
		t.Errorf("the second is %+v", s)
	}
}

func TestLongestWriteIsThatOfASurvivingSite(t *testing.T) {
	w := cutWorld()
	w.probe(siteB, 6900*ms, 8100*ms, h.OK)
	r := w.check(t)
	// The lost site's probe of the first second waited 2.95 s.
	if r.Series[1].LongestWrite != 400*ms || r.Series[4].LongestWrite != 0 || r.Series[8].LongestWrite != 1200*ms {
		t.Errorf("the seconds are %+v", r.Series)
	}
	if got := r.Cells[7].ProbeMillis; len(got) != 7 || got[1] != 400 || got[6] != 1200 {
		t.Errorf("the cell's probes waited %v ms", got)
	}
}

func TestMeasuringGivesTheSameFiguresAndNoVerdict(t *testing.T) {
	options := cutWorld().options(t)
	part, err := check.Summarize(t.Context(), options)
	must(t, err)
	whole, err := check.Merge(part)
	must(t, err)
	own, err := check.Measure(options.Dir, options.Scenario)
	must(t, err)
	r, err := check.Merge(own)
	must(t, err)
	if r.Passed() || !strings.HasPrefix(r.Verdict(), "NONE (nothing was checked") {
		t.Errorf("the verdict is %s", r.Verdict())
	}
	if !reflect.DeepEqual(r.Outages, whole.Outages) || !reflect.DeepEqual(r.Series, whole.Series) || r.Writes != whole.Writes {
		t.Errorf("measured: %+v\nchecked: %+v", r, whole)
	}
	if _, err := check.Merge(part, own); err == nil {
		t.Error("a verdict was given on a part that was only measured")
	}
}

func TestOutageThatNeverEnds(t *testing.T) {
	w := cleanWorld()
	w.scenario.Faults = []check.Fault{{Sites: []string{"a"}, At: time.Second}}
	w.probe(siteB, 40*time.Second, 45*time.Second, h.OutcomeUnknown)
	if r := w.check(t); r.Broken[check.WritesResume] != 1 || !r.Outages[0].Unended || r.Outages[0].Longest != 39*time.Second {
		t.Errorf("%s: %+v", r.Verdict(), r.Outages)
	}
	w.scenario.Faults[0].Excused = true
	if r := w.check(t); !r.Passed() {
		t.Errorf("an excused fault gave %v", r.Violations)
	}
}

func TestPartsMergeIntoTheWhole(t *testing.T) {
	w := cutWorld()
	w.transfer(bob)
	w.unpost(bob) // Only the parts together can see this.
	options := w.options(t)
	whole, err := check.Run(t.Context(), options)
	must(t, err)

	parts := make([]*check.Summary, 7)
	for i := range parts {
		options.Part, options.Parts = i, len(parts)
		part, err := check.Summarize(t.Context(), options)
		must(t, err)
		data, err := json.Marshal(part)
		must(t, err)
		path := filepath.Join(t.TempDir(), "part.json")
		must(t, os.WriteFile(path, data, 0o600))
		parts[i], err = check.ReadSummary(path)
		must(t, err)
	}
	merged, err := check.Merge(parts...)
	must(t, err)
	if merged.Passed() || !reflect.DeepEqual(merged, whole) {
		t.Errorf("merged: %+v\nwhole: %+v", merged, whole)
	}
	if _, err := check.Merge(parts[1:]...); err == nil {
		t.Error("a verdict was given with a part missing")
	}
	if _, err := check.Merge(append(parts, parts[0])...); err == nil {
		t.Error("a verdict was given with a part repeated")
	}
}

func TestRunWithNoAnswersHasNoVerdict(t *testing.T) {
	w := newWorld()
	w.withdraw(1, h.Unsent)
	if r, err := check.Run(t.Context(), w.options(t)); err == nil {
		t.Errorf("got %s", r.Verdict())
	}
}
