package check

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

// The parties are those whom a request of the workload concerns, as payer or payee. Each is measured in each phase.
var (
	parties = []string{hotAccount, cellMates, otherCells}
	phases  = []string{steadyPhase, laterPhase}
)

const (
	hotAccount, cellMates, otherCells = "hot account", "cell-mates", "other cells"
	steadyPhase, laterPhase           = "steady", "afterwards"
)

// Parties has the figures of each party in each phase, by both names.
type Parties map[string]*Party

// Party is what some requests met.
type Party struct {
	Counts
	Writes Histogram `json:"writes,omitempty"`
	// Credits has the times from payers' answers until a read was sent that showed the credit.
	Credits Histogram `json:"credits,omitempty"`
}

func (p *Parties) of(name string) *Party {
	if *p == nil {
		*p = Parties{}
	}
	if (*p)[name] == nil {
		(*p)[name] = new(Party)
	}
	return (*p)[name]
}

func (p *Parties) add(o Parties) {
	for name, theirs := range o {
		ours := p.of(name)
		ours.add(theirs.Counts)
		ours.Writes.Add(theirs.Writes)
		ours.Credits.Add(theirs.Credits)
	}
}

func partyName(party, phase string) string { return party + ", " + phase }

// partyOf returns the figures to which an attempt or a notice belongs, or nil.
func (c *cellCheck) partyOf(a *history.Attempt) *Party {
	s := c.summary
	if !s.Scenario.Hot || a.Purpose != history.Traffic || a.Sent < s.Scenario.SteadyFrom {
		return nil
	}
	party, phase := otherCells, steadyPhase
	switch hotCell := history.Hot.Cell(c.Regions); {
	case a.Account == history.Hot || a.Other == history.Hot:
		party = hotAccount
	case c.ID == hotCell || a.Other != 0 && a.Other.Cell(c.Regions) == hotCell:
		party = cellMates
	}
	if a.Sent >= s.Scenario.steadyEnd(math.MaxInt64) {
		phase = laterPhase
	}
	return s.Parties.of(partyName(party, phase))
}

func (c *cellCheck) measureParty(a *history.Attempt, counts Counts) {
	if p := c.partyOf(a); p != nil {
		p.add(counts)
		if a.Op.Writes() && a.Code.Decided() {
			p.Writes.record(a.Received-a.Due, steadyWidth)
		}
	}
}

// measureCredits follows the reading of the ledger. A credit that no read has shown counts as late by the time until the last.
func (a *account) measureCredits() {
	if len(a.answered) == 0 {
		return
	}
	reads := slices.DeleteFunc(slices.Clone(a.attempts), func(at *history.Attempt) bool { return !at.Op.Reads() || at.Code != history.OK })
	shown, highest := make([]uint64, len(reads)), uint64(0)
	for i, read := range reads {
		highest = max(highest, read.Version)
		shown[i] = highest
	}
	notices := map[history.Key]*history.Attempt{}
	for _, notice := range a.answered {
		notices[notice.Key] = notice
	}
	for _, e := range a.ledger {
		notice := notices[e.Key]
		if notice == nil || len(reads) == 0 {
			continue
		}
		first := sort.Search(len(reads)-1, func(i int) bool { return shown[i] >= e.Version })
		if p := a.partyOf(notice); p != nil {
			p.Credits.record(reads[first].Sent-notice.Sent, steadyWidth)
		}
	}
}

// PartyReport sums up one Party.
type PartyReport struct {
	Name string `json:"name"`
	Counts
	WritesPerSecond float64     `json:"writes_per_second"`
	Writes          Percentiles `json:"writes"`
	Credits         Percentiles `json:"credits"`
}

func (s *Summary) reportParties() (reports []PartyReport) {
	steadyEnd := s.Scenario.steadyEnd(s.End)
	for _, phase := range phases {
		length := steadyEnd - s.Scenario.SteadyFrom
		if phase == laterPhase {
			length = s.End - steadyEnd
		}
		for _, party := range parties {
			// A load that ends with its steady phase takes a moment to stop.
			if p := s.Parties[partyName(party, phase)]; p != nil && length > 0 && (phase == steadyPhase || len(s.Scenario.Faults) > 0) {
				rate := float64(p.Acknowledged) / max(length, time.Second).Seconds()
				reports = append(reports, PartyReport{partyName(party, phase), p.Counts, rate, p.Writes.percentiles(), p.Credits.percentiles()})
			}
		}
	}
	return reports
}

func (p PartyReport) String() string {
	failed := 100 * float64(p.FailedAtSurvivors) / float64(max(p.Attempts, 1))
	return fmt.Sprintf("%s: %.0f writes/s; %.3f%% failed; writes %s; credits %s", p.Name, p.WritesPerSecond, failed, p.Writes, p.Credits)
}
