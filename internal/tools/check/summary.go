package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	summaryFormat = 1
	// maxExamples bounds the violations kept for each promise. All are counted.
	maxExamples = 10
)

// Summary is the result of checking some of a run's cells.
type Summary struct {
	Format   int           `json:"format"`
	Run      history.Run   `json:"run"`
	Scenario Scenario      `json:"scenario"`
	Cells    []CellSummary `json:"cells"`
	// Unchecked marks a summary from Measure, which has figures and no judgement.
	Unchecked bool `json:"unchecked,omitempty"`
	// Broken counts the violations of each promise, and Violations has examples.
	Broken     map[Promise]int `json:"broken"`
	Violations []Violation     `json:"violations"`
	Books      Books           `json:"books"`
	// Failures counts failed attempts at surviving sites, by code and site.
	Failures map[string]int64 `json:"failures"`
	// Requests counts the results that arrived in the steady phase.
	Requests int64 `json:"requests"`
	// End is when the last answer arrived.
	End        time.Duration `json:"end_ns"`
	Steady     Latencies     `json:"steady"`
	AboveFloor Latencies     `json:"above_floor"`
	Series     []Second      `json:"series"`
	Parties    Parties       `json:"parties,omitempty"`
}

func newSummary(run history.Run, scenario Scenario) *Summary {
	return &Summary{Format: summaryFormat, Run: run, Scenario: scenario, Broken: map[Promise]int{}, Failures: map[string]int64{}}
}

// ReadSummary reads a summary that was saved as JSON.
func ReadSummary(path string) (*Summary, error) {
	s := new(Summary)
	if err := textfile.ReadJSON(path, s); err != nil {
		return nil, err
	}
	mismatched := func(c CellSummary) bool { return len(c.Faults) != len(s.Scenario.Faults) }
	if s.Format != summaryFormat || slices.ContainsFunc(s.Cells, mismatched) {
		return nil, fmt.Errorf("%s is not a summary in format %d", path, summaryFormat)
	}
	return s, nil
}

func (s *Summary) violate(promise Promise, detail string) {
	s.Broken[promise]++
	if s.Broken[promise] <= maxExamples {
		s.Violations = append(s.Violations, Violation{promise, detail})
	}
}

func (s *Summary) add(o *Summary) error {
	if o.Run != s.Run || fmt.Sprint(o.Scenario) != fmt.Sprint(s.Scenario) {
		return errors.New("the parts come from different runs or scenarios")
	}
	examples := map[Promise]int{}
	for _, v := range o.Violations {
		s.violate(v.Promise, v.Detail)
		examples[v.Promise]++
	}
	for promise, n := range o.Broken {
		s.Broken[promise] += n - examples[promise]
	}
	for cause, n := range o.Failures {
		s.Failures[cause] += n
	}
	for i, second := range o.Series {
		s.second(time.Duration(i) * time.Second).add(second)
	}
	s.Cells, s.End = append(s.Cells, o.Cells...), max(s.End, o.End)
	s.Requests += o.Requests
	s.Books.add(o.Books)
	s.Parties.add(o.Parties)
	s.Steady.add(o.Steady)
	s.AboveFloor.add(o.AboveFloor)
	return nil
}

// Merge joins the summaries of a run, which must cover each cell once, and
// gives the verdict. If they are from Measure, it gives their figures alone.
func Merge(parts ...*Summary) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no summaries to merge")
	}
	s := newSummary(parts[0].Run, parts[0].Scenario)
	s.Unchecked = parts[0].Unchecked
	for _, part := range parts {
		if part.Unchecked != s.Unchecked {
			return nil, errors.New("some parts were checked, and some only measured")
		}
		if err := s.add(part); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(s.Cells, func(a, b CellSummary) int { return cmp.Compare(a.Cell, b.Cell) })
	if s.Unchecked {
		return s.report(), nil
	}
	var times [cell.Count]int
	for _, c := range s.Cells {
		times[c.Cell]++
	}
	if id := slices.IndexFunc(times[:], func(n int) bool { return n != 1 }); id >= 0 {
		return nil, fmt.Errorf("each cell must be checked once, and cell %d was checked %d times", id, times[id])
	}
	s.checkBooks()
	r := s.report()
	if r.Answered == 0 && r.Passed() {
		return nil, errors.New("no request was answered, so there is nothing to check")
	}
	return r, nil
}
