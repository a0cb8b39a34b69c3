package admin

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// Severity says what a Finding means for callers.
type Severity string

// The severities, the gravest first.
const (
	// Outage means that callers are not being served. It fails both checks.
	Outage Severity = "outage"
	// Risk means that a restart could do harm. It fails SafeToRestart.
	Risk Severity = "risk"
	// Notice needs someone's attention, and fails no check.
	Notice Severity = "notice"
)

var severities = []Severity{Outage, Risk, Notice}

// Finding is something that is wrong with a cluster. The command line, the page
// and the metrics all show the same findings, so none can miss what another sees.
type Finding struct {
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
}

// Rule looks for one kind of Finding.
type Rule struct {
	Code     string
	Severity Severity
	// find returns the detail, or "" if all is well.
	find func(*Status) string
}

// Diagnose applies the Rules, and returns the findings, the gravest first.
func (s *Status) Diagnose() []Finding {
	findings := []Finding{}
	for _, severity := range severities {
		for _, rule := range Rules {
			if rule.Severity != severity {
				continue
			}
			if detail := rule.find(s); detail != "" {
				findings = append(findings, Finding{rule.Code, severity, detail})
			}
		}
	}
	return findings
}

// Check returns nil if callers are being served. Planned moves do not count against that.
func (s *Status) Check() error { return refuse(s.Diagnose(), Outage) }

// SafeToRestart returns nil if any one node can be stopped without a failed request,
// can be started again, and the cells are back from the last restart.
func (s *Status) SafeToRestart() error {
	// A new program may be the cure of these, so they must not hold up its restarts.
	ofProgram := func(f Finding) bool {
		return f.Code == codePoison || f.Code == codeMessagesStalled || f.Code == codeTimersFailing ||
			f.Code == codeOutsideRegion && !slices.ContainsFunc(s.Regions, Region.isLeaving)
	}
	return refuse(slices.DeleteFunc(s.Diagnose(), ofProgram), Outage, Risk)
}

func refuse(findings []Finding, grave ...Severity) error {
	var errs []error
	for _, f := range findings {
		if slices.Contains(grave, f.Severity) {
			errs = append(errs, errors.New(f.Detail))
		}
	}
	return errors.Join(errs...)
}

// Doubt says why the status may lack some of the cells' records, such as their forces. It is empty if there is no reason.
func (s *Status) Doubt() string {
	behind := cells("have later records at the stores", func(c Cell) bool { return c.Wait == failover.WaitMemberBehind })
	return cmp.Or(noLeader(s), recordsLost(s), recordsUnconfirmed(s), behind(s))
}

// CheckCells is Check without the gateways and the nodes' files.
func (s *Status) CheckCells() error {
	for _, find := range []func(*Status) string{noLeader, recordsLost, cellsClosed} {
		if detail := find(s); detail != "" {
			return errors.New(detail)
		}
	}
	return nil
}
