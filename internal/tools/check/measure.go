package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

const (
	// The width of the buckets, in percent.
	steadyWidth, seriesWidth = 1, 5
	maxSeries                = 7 * 24 * time.Hour
)

// Measure takes the figures of whichever clients recorded in dir, and checks
// nothing. It needs no cluster and no other client's files, as a cell's probes
// all come from one client. Merge joins the clients' summaries.
func Measure(dir string, scenario Scenario) (total *Summary, err error) {
	for id := range cell.Count {
		record, err := history.ReadShare(dir, cell.ID(id))
		if err != nil {
			return nil, err
		}
		c, _, requests := measureCell(record, scenario)
		if !slices.ContainsFunc(requests, func(a *history.Attempt) bool { return a.Purpose == history.Probe }) {
			c.summary.Cells = nil
		}
		total = cmp.Or(total, newSummary(record.Run, scenario))
		if err := total.add(c.summary); err != nil {
			return nil, err
		}
	}
	total.Unchecked = true
	return total, nil
}

// Codes counts attempts by the name of their code.
type Codes map[string]int64

func (c *Codes) count(name string, n int64) {
	if *c == nil {
		*c = Codes{}
	}
	(*c)[name] += n
}

// Counts tallies attempts. Retries are counted as attempts of their own.
type Counts struct {
	Attempts int64 `json:"attempts"`
	Answered int64 `json:"answered"`
	// Acknowledged counts the answers that acknowledged a write.
	Acknowledged int64 `json:"acknowledged"`
	Failed       int64 `json:"failed"`
	// FailedAtSurvivors leaves out the gateways of a site while it was lost.
	FailedAtSurvivors int64 `json:"failed_at_survivors"`
	// Dropped and Late are the generator's own shortfalls.
	Dropped            int64 `json:"dropped"`
	DroppedAtSurvivors int64 `json:"dropped_at_survivors"`
	Late               int64 `json:"late"`
}

func (n *Counts) add(o Counts) {
	n.Attempts += o.Attempts
	n.Answered += o.Answered
	n.Acknowledged += o.Acknowledged
	n.Failed += o.Failed
	n.FailedAtSurvivors += o.FailedAtSurvivors
	n.Dropped += o.Dropped
	n.DroppedAtSurvivors += o.DroppedAtSurvivors
	n.Late += o.Late
}

// Latencies are the times from when requests fell due to their result, retries included.
type Latencies struct {
	Reads  Histogram `json:"reads,omitempty"`
	Writes Histogram `json:"writes,omitempty"`
}

func (l *Latencies) record(op history.Op, d time.Duration, width int) {
	if op.Writes() {
		l.Writes.record(d, width)
	} else {
		l.Reads.record(d, width)
	}
}

func (l *Latencies) add(o Latencies) {
	l.Reads.Add(o.Reads)
	l.Writes.Add(o.Writes)
}

// Second is what was answered in one second of the run.
type Second struct {
	Counts
	Latencies
	// Survivors has the requests whose first attempt went to a site that was not lost.
	Survivors Survivors `json:"survivors,omitzero"`
	// Codes divides FailedAtSurvivors.
	Codes Codes `json:"codes,omitempty"`
	// ProbesLate is the most by which a surviving site's probe left late.
	ProbesLate time.Duration `json:"probes_late_ns,omitempty"`
	// LongestWrite is the longest that a surviving site's attempt at a write was with the cluster, whatever its answer.
	LongestWrite time.Duration `json:"longest_write_ns,omitempty"`
	// LongestUnknownEpoch is the same for writes stamped with an epoch that never existed. They are
	// kept apart, since their refusal waits for both of the pair and would hide the other writes' times.
	LongestUnknownEpoch time.Duration `json:"longest_unknown_epoch_ns,omitempty"`
}

func (s *Second) add(o Second) {
	s.Counts.add(o.Counts)
	s.Latencies.add(o.Latencies)
	s.Survivors.Add(o.Survivors)
	for name, n := range o.Codes {
		s.Codes.count(name, n)
	}
	s.ProbesLate, s.LongestWrite = max(s.ProbesLate, o.ProbesLate), max(s.LongestWrite, o.LongestWrite)
	s.LongestUnknownEpoch = max(s.LongestUnknownEpoch, o.LongestUnknownEpoch)
}

func secondOf(at time.Duration) int { return int(min(max(at, 0), maxSeries) / time.Second) }

func (s *Summary) second(at time.Duration) *Second {
	i := secondOf(at)
	for len(s.Series) <= i {
		s.Series = append(s.Series, Second{})
	}
	return &s.Series[i]
}

func (c *cellCheck) measure(attempts []*history.Attempt) {
	s := c.summary
	steadyEnd := s.Scenario.steadyEnd(math.MaxInt64)
	callers := callers{}
	for _, a := range attempts {
		second, counts := s.second(a.Received), c.count(a)
		callers.count(a, s.Scenario.lost(c.Sites[a.From], a.Sent, a.Received), &second.Survivors)
		second.Counts.add(counts)
		c.measureParty(a, counts)
		if c.survivorsWrite(a) {
			longest := &second.LongestWrite
			if a.Code == history.UnknownEpoch {
				longest = &second.LongestUnknownEpoch
			}
			*longest = max(*longest, a.Received-a.Sent)
		}
		if counts.FailedAtSurvivors > 0 {
			s.Failures[a.Code.String()+" at "+c.Sites[a.From]]++
			second.Codes.count(a.Code.String(), 1)
		}
		if a.Purpose == history.Probe && !s.Scenario.lost(c.Sites[a.From], a.Due, a.Sent) {
			second.ProbesLate = max(second.ProbesLate, a.Sent-a.Due)
		}
		s.End = max(s.End, a.Received)
		if a.Purpose != history.Traffic || !a.Code.Decided() {
			continue
		}
		second.record(a.Op, a.Received-a.Due, seriesWidth)
		if a.Received >= s.Scenario.SteadyFrom && a.Received < steadyEnd {
			s.Requests++
		}
		if a.Due >= s.Scenario.SteadyFrom && a.Due < steadyEnd {
			s.Steady.record(a.Op, a.Received-a.Due, steadyWidth)
			if floor, known := c.networkFloor(a); known {
				s.AboveFloor.record(a.Op, a.Received-a.Due-floor, steadyWidth)
			}
		}
	}
}

// survivorsWrite reports whether an attempt is a write that left a site which was not lost.
func (c *cellCheck) survivorsWrite(a *history.Attempt) bool {
	return a.Op.Writes() && a.Code != history.Dropped && !c.summary.Scenario.lost(c.Sites[a.From], a.Sent, a.Received)
}

func (c *cellCheck) count(a *history.Attempt) Counts {
	one := func(is bool) int64 {
		if is {
			return 1
		}
		return 0
	}
	dropped, failed := a.Code == history.Dropped, a.Code.Failed()
	survivor := (dropped || failed) && !c.summary.Scenario.lost(c.Sites[a.From], a.Sent, a.Received)
	return Counts{
		Attempts: one(!dropped), Answered: one(!dropped && !failed), Acknowledged: one(a.Code == history.OK && a.Op.Writes()),
		Failed: one(failed), FailedAtSurvivors: one(failed && survivor),
		Dropped: one(dropped), DroppedAtSurvivors: one(dropped && survivor), Late: one(load.Late(a)),
	}
}

// networkFloor is the least time in which a request can be answered: the round
// trip to the home, and for a write the home's round trip to the standby.
func (c *cellCheck) networkFloor(a *history.Attempt) (floor time.Duration, known bool) {
	s := &c.summary.Scenario
	if s.RoundTrips == nil || int(c.ID) >= len(s.Standbys) {
		return 0, false
	}
	fromHome := s.RoundTrips[c.Sites[a.Site]]
	floor = fromHome[c.Sites[a.From]]
	if a.Op.Writes() {
		floor += fromHome[s.Standbys[c.ID]]
	}
	return floor, true
}
