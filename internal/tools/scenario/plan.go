// Package scenario runs a cluster under recorded load and faults, and checks and
// reports what happened. A Run does that on a lab, for the demo, the benchmark and
// the drills. A Host does one machine's part of it on a real cluster. Both follow
// the same Plan, with the same steps, samples and report.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// Plan is a load and its timed faults. Times are whole seconds from the start.
// docs/plans.md describes each key.
type Plan struct {
	Users        int           `json:"users"`
	Entries      int           `json:"entries"`
	Days         int           `json:"days,omitempty"`
	Gateways     int           `json:"gateways,omitempty"`
	Standbys     int           `json:"standbys,omitempty"`
	Merchant     float64       `json:"merchant_share,omitempty"`
	Consumer     bool          `json:"consumer,omitempty"`
	Rate         float64       `json:"rate"`
	Workload     load.Workload `json:"workload,omitempty"`
	Seconds      int           `json:"seconds"`
	Steady       []int         `json:"steady"`
	Steps        []Step        `json:"steps"`
	ProbeEvery   string        `json:"probe_every,omitempty"`
	ProbeHosts   int           `json:"probe_hosts,omitempty"`
	HangUpMillis int           `json:"hang_up_ms,omitempty"`
	Balance      bool          `json:"balance,omitempty"`
	PlainHTTP    bool          `json:"plain_http,omitempty"`
	HTTP2        bool          `json:"http2,omitempty"`
	SkewMillis   int           `json:"skew_ms,omitempty"`
	CheckSeconds int           `json:"check_seconds,omitempty"`
	RoundTrips   [][]float64   `json:"round_trips_ms,omitempty"`
	Aims         Aims          `json:"aims,omitzero"`
}

// Step is one thing that happens from At to Until.
type Step struct {
	Do    string `json:"do"`
	At    int    `json:"at"`
	Until int    `json:"until"`
	// On is a regular expression for the whole names of the nodes to act on.
	On string `json:"on,omitempty"`
	// Name gives the step a part of the report.
	Name string `json:"name,omitempty"`
	// Lost, even if it is empty, has the step's outage timed. It lists the sites whose callers are promised nothing.
	Lost        []string `json:"lost,omitzero"`
	Excused     bool     `json:"excused,omitempty"`
	Storm       float64  `json:"storm,omitempty"`
	Surge       float64  `json:"surge,omitempty"`
	Share       float64  `json:"share,omitempty"`
	DelayMillis int      `json:"delay_ms,omitempty"`
}

// Node is one process of the cluster.
type Node struct {
	Name    string    `json:"name"`
	Role    cell.Role `json:"role"`
	Site    string    `json:"site"`
	Host    string    `json:"host"`
	URL     string    `json:"url,omitempty"`
	Metrics string    `json:"metrics"`
	// alias is what a lab's node would be called in a real cluster, so that one plan fits both.
	alias string
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }
func millis(n int) time.Duration  { return time.Duration(n) * time.Millisecond }

// ReadPlan reads a plan. It is strict, so that a misspelt key cannot become a run without its fault.
func ReadPlan(path string) (p Plan, err error) {
	if err := textfile.ReadJSON(path, &p); err != nil {
		return p, err
	}
	if err := p.validate(); err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (p Plan) validate() error {
	_, probeErr := time.ParseDuration(cmp.Or(p.ProbeEvery, "0"))
	short := func(row []float64) bool { return len(row) != len(p.RoundTrips) }
	switch lacking := slices.Index([]bool{p.Users > 0, p.Entries > 0, p.Rate > 0, p.Seconds > 0}, false); {
	case lacking >= 0:
		return fmt.Errorf("a plan needs %q above zero", []string{"users", "entries", "rate", "seconds"}[lacking])
	case p.Steps == nil:
		return errors.New(`a plan needs "steps", which may be []`)
	case min(p.Days, p.Standbys, p.Gateways, p.ProbeHosts, p.SkewMillis, p.CheckSeconds) < 0:
		return errors.New("a count or a time cannot be negative")
	case min(p.Aims.OutageMillis, p.Aims.ReadP99Millis, p.Aims.WriteP99Millis, p.Aims.ServerCores, p.Aims.AnsweredPercent) < 0 || p.Aims.AnsweredPercent > 100:
		return errors.New(`"aims" cannot be negative, nor "answered_percent" over 100`)
	case len(p.Steady) != 2 || p.Steady[0] < 0 || p.Steady[0] >= p.Steady[1] || p.Steady[1] > p.Seconds:
		return errors.New(`"steady" must be [FROM, UNTIL], in whole seconds within the run`)
	case probeErr != nil:
		return fmt.Errorf(`"probe_every": %w`, probeErr)
	case slices.ContainsFunc(p.RoundTrips, short):
		return errors.New(`"round_trips_ms" must have as many numbers in each row as it has rows`)
	}
	for i, s := range p.Steps {
		if err := s.validate(p.Seconds, p.Steps[:i]); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	traffic := p.traffic()
	traffic.Probers = 0 // The number of clients is not known yet.
	return traffic.Validate()
}

func (s Step) validate(end int, earlier []Step) error {
	_, known := actions[s.Do]
	_, patternErr := regexp.Compile(s.On)
	switch {
	case !known:
		return fmt.Errorf(`"do" is %q, and must be one of %s`, s.Do, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	case s.At <= 0 || s.At >= s.Until || s.Until > end:
		return errors.New(`"at" and then "until" must be within the run`)
	case s.Lost != nil && s.Name == "":
		return errors.New(`it has "lost", and so needs a "name"`)
	case patternErr != nil:
		return fmt.Errorf(`"on": %w`, patternErr)
	case (s.Do == "starve") != (s.Share != 0) || s.Share < 0 || s.Share >= 1:
		return errors.New(`"starve", and no other step, needs a "share" between 0 and 1`)
	case (s.Do == "delay-push") != (s.DelayMillis != 0) || s.DelayMillis < 0:
		return errors.New(`"delay-push", and no other step, needs a "delay_ms" above zero`)
	case slices.ContainsFunc(earlier, func(e Step) bool { return e.Storm != 0 && s.Storm != 0 || e.Surge != 0 && s.Surge != 0 }):
		return errors.New("a plan can have one storm and one surge")
	}
	return nil
}

// targets returns those of the nodes that a step names.
func (s Step) targets(nodes []Node) []Node {
	pattern := regexp.MustCompile(s.On)
	pattern.Longest()
	whole := func(name string) bool { return name != "" && pattern.FindString(name) == name }
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !whole(n.Name) && !whole(n.alias) })
}

// fits refuses a step that would touch no node, or that names an unknown site.
func (p Plan) fits(nodes []Node) error {
	if sites := len(sitesOf(nodes)); p.RoundTrips != nil && len(p.RoundTrips) != sites {
		return fmt.Errorf(`"round_trips_ms" has %d rows, and there are %d sites`, len(p.RoundTrips), sites)
	}
	for i, s := range p.Steps {
		if (actions[s.Do] != nil || s.Do == "cut") && len(s.targets(nodes)) == 0 {
			return fmt.Errorf(`step %d needs an "on" that matches the whole name of a node, such as %s`, i+1, nodes[0].Name)
		}
		if s.Do == "wipe" && slices.ContainsFunc(s.targets(nodes), func(n Node) bool { return n.Role != cell.RoleStore }) {
			return fmt.Errorf(`step %d: "wipe" is only for stores`, i+1)
		}
		for _, site := range s.Lost {
			if !slices.Contains(sitesOf(nodes), site) {
				return fmt.Errorf(`step %d: "lost" has %q, which is not a site`, i+1, site)
			}
		}
	}
	return nil
}

// sitesOf returns the nodes' sites, in the order of their names.
func sitesOf(nodes []Node) (sites []string) {
	for _, n := range nodes {
		sites = append(sites, n.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// traffic is the plan's load, for all clients together.
func (p Plan) traffic() load.Options {
	probeEvery, _ := time.ParseDuration(cmp.Or(p.ProbeEvery, "100ms")) // validate has parsed it.
	o := load.Options{
		Users: p.Users, Rate: p.Rate, Workload: p.Workload, Merchant: p.Merchant, Duration: seconds(p.Seconds), HangUp: millis(p.HangUpMillis),
		ProbeEvery: probeEvery, Probers: p.ProbeHosts, LeastBusy: p.Balance, HTTP2: p.HTTP2,
	}
	for _, s := range p.Steps {
		if s.Storm != 0 {
			o.Storm, o.StormFrom, o.StormUntil = s.Storm, seconds(s.At), seconds(s.Until)
		}
		if s.Surge != 0 {
			o.Surge, o.SurgeFrom, o.SurgeUntil = s.Surge, seconds(s.At), seconds(s.Until)
		}
	}
	return o
}

// skew is the checker's allowance between two machines' clocks.
func (p Plan) skew() time.Duration { return cmp.Or(millis(p.SkewMillis), check.DefaultSkew) }

// scenario is what the plan tells the checker.
func (p Plan) scenario() check.Scenario {
	known := check.Scenario{SteadyFrom: seconds(p.Steady[0]), SteadyUntil: seconds(p.Steady[1]), Skew: p.skew()}
	for _, s := range p.Steps {
		if s.Lost != nil {
			known.Faults = append(known.Faults, check.Fault{Name: s.Name, Sites: s.Lost, At: seconds(s.At), Until: seconds(s.Until), Excused: s.Excused})
		}
	}
	return known
}
