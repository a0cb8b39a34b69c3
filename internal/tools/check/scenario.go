package check

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

const (
	// Bound is the promised limit on a write outage.
	Bound = 30 * time.Second
	// DefaultSkew is the allowance for the difference between machines' clocks.
	DefaultSkew = 50 * time.Millisecond
	// Rejoin is how long a site still counts as lost after its fault has ended.
	Rejoin = 5 * time.Second
)

// Scenario is what the checker cannot learn from the record. All of it is
// optional. Times count from the run's start.
type Scenario struct {
	Faults []Fault `json:"faults,omitempty"`
	// Latency and rate are reported for the steady phase, from SteadyFrom to
	// SteadyUntil. If that is zero, it ends at the first fault or the run's end.
	SteadyFrom  time.Duration `json:"steady_from_ns,omitempty"`
	SteadyUntil time.Duration `json:"steady_until_ns,omitempty"`
	// RoundTrips between sites, and the standby site of each cell in the steady
	// phase, give the network's floor under each request.
	RoundTrips map[string]map[string]time.Duration `json:"round_trips_ns,omitempty"`
	Standbys   []string                            `json:"standbys,omitempty"`
	// Hot has the requests of history.Hot, its cell-mates and the others reported apart.
	Hot bool `json:"hot,omitempty"`
	// Skew bounds how far apart two machines' clocks were. Zero means DefaultSkew.
	Skew time.Duration `json:"skew_ns,omitempty"`
}

// Fault is something that was done to the cluster.
type Fault struct {
	Name string `json:"name"`
	// Sites are lost to the fault, so nothing is promised to their callers.
	Sites []string `json:"sites,omitempty"`
	// The fault took effect between At and InForce. The outage is timed from At,
	// and only a write sent after both can end it.
	At      time.Duration `json:"at_ns"`
	InForce time.Duration `json:"in_force_ns,omitempty"`
	// Until is when the fault ended. Zero means that it outlasted the run.
	Until time.Duration `json:"until_ns,omitempty"`
	// Excused marks a fault through which a cell may rightly wait beyond Bound.
	Excused bool `json:"excused,omitempty"`
}

// ScenarioFile is the name of the scenario in a record's folder.
const ScenarioFile = "scenario.json"

// Save puts the scenario in a record's folder, so that it can be checked again.
func (s *Scenario) Save(record string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(record, ScenarioFile), data, 0o600)
}

// ReadScenario reads a scenario from a JSON file.
func ReadScenario(path string) (s Scenario, err error) {
	if err := textfile.ReadJSON(path, &s); err != nil {
		return s, err
	}
	for _, f := range s.Faults {
		if f.At <= 0 || f.Until != 0 && f.Until < f.At {
			return s, fmt.Errorf("%s: fault %q needs at_ns above zero, and no until_ns before it", path, f.Name)
		}
	}
	return s, nil
}

// lost reports whether a site was lost at any time from sent to received.
func (s *Scenario) lost(site string, sent, received time.Duration) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool {
		return slices.Contains(f.Sites, site) && received >= f.At && (f.Until == 0 || sent < f.Until+Rejoin)
	})
}

// steadyEnd returns the end of the steady phase of a run that ended at end.
func (s *Scenario) steadyEnd(end time.Duration) time.Duration {
	if s.SteadyUntil != 0 {
		return min(end, s.SteadyUntil)
	}
	for _, f := range s.Faults {
		end = min(end, f.At)
	}
	return end
}

// nearest returns the site with the shortest round trip to a lost one, if that is known.
func (s *Scenario) nearest(f Fault) (nearest string) {
	if len(f.Sites) != 1 {
		return ""
	}
	trips := s.RoundTrips[f.Sites[0]]
	for site, trip := range trips {
		if site != f.Sites[0] && (nearest == "" || trip < trips[nearest] || trip == trips[nearest] && site < nearest) {
			nearest = site
		}
	}
	return nearest
}
