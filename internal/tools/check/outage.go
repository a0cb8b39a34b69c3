package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

// CellSummary is how one cell came through the run.
type CellSummary struct {
	Cell cell.ID `json:"cell"`
	// Faults has an item for each of the scenario's faults.
	Faults []CellOutage `json:"faults,omitempty"`
	// Gap is the longest time in which no probe from any site was acknowledged.
	// It measures a fault whose instant is not known.
	Gap Gap `json:"gap"`
	// ProbeMillis has the longest wait of a surviving site's probe, by the second in which it was sent.
	ProbeMillis []int64 `json:"probe_ms,omitempty"`
}

// CellOutage is one fault's effect on one cell.
type CellOutage struct {
	// Home is the last site that served the cell before the fault.
	Home string `json:"home"`
	// Sites has the wait of each surviving site that probed the cell.
	Sites map[string]Wait `json:"sites"`
	// Codes counts those sites' probes that fell due during the fault and were not
	// acknowledged, and Late is the most by which one of their probes left late.
	Codes Codes         `json:"codes,omitempty"`
	Late  time.Duration `json:"late_ns"`
}

// Wait is the time from a fault to the first acknowledgement of a probe sent
// after it, with none failing later while the fault lasted.
type Wait struct {
	Length time.Duration `json:"ns"`
	// Unended means that the probes stopped first, so Length is a lower bound.
	Unended bool `json:"unended,omitempty"`
	// First is the time to the first such acknowledgement, whatever failed later. It is zero if there was none.
	First time.Duration `json:"first_ns,omitempty"`
	// Gap is the longest time between acknowledgements of the probes sent while
	// the fault lasted. It times a fault that reached each cell at its own instant.
	Gap     time.Duration `json:"gap_ns"`
	GapFrom time.Duration `json:"gap_from_ns"`
}

// Gap is a time in which a cell acknowledged no probe.
type Gap struct {
	Cell   cell.ID       `json:"cell"`
	From   time.Duration `json:"from_ns"`
	Length time.Duration `json:"ns"`
}

func (c *cellCheck) outages(bySent []*history.Attempt) CellSummary {
	var probes []*history.Attempt
	bySite := map[string][]*history.Attempt{}
	for _, a := range bySent {
		if a.Purpose == history.Probe && a.Code != history.Dropped {
			probes, bySite[c.Sites[a.From]] = append(probes, a), append(bySite[c.Sites[a.From]], a)
		}
	}
	s := CellSummary{Cell: c.ID, Gap: c.longestGap(probes), ProbeMillis: c.longestWaits(probes)}
	for _, f := range c.summary.Scenario.Faults {
		o := CellOutage{Sites: map[string]Wait{}}
		for _, a := range bySent {
			if a.Code.Served() && a.Received < f.At {
				o.Home = c.Sites[a.Site]
			}
			if a.Purpose == history.Probe && f.covers(a.Due) && !c.summary.Scenario.lostDuring(c.Sites[a.From], f) {
				o.Late = max(o.Late, a.Sent-a.Due)
				if a.Code != history.OK {
					o.Codes.count(a.Code.String(), 1)
				}
			}
		}
		for site, probes := range bySite {
			if w, probed := wait(probes, f); probed && !c.summary.Scenario.lostDuring(site, f) {
				gap := c.longestGap(sentDuring(probes, f))
				w.Gap, w.GapFrom = gap.Length, gap.From
				o.Sites[site] = w
			}
		}
		s.Faults = append(s.Faults, o)
	}
	return s
}

func (c *cellCheck) longestWaits(probes []*history.Attempt) (millis []int64) {
	for _, p := range probes {
		if i := secondOf(p.Sent); c.survivorsWrite(p) {
			millis = append(millis, make([]int64, max(0, i+1-len(millis)))...)
			millis[i] = max(millis[i], (p.Received - p.Sent).Milliseconds())
		}
	}
	return millis
}

// lostDuring reports whether a site was lost to f, or to a fault that overlaps it.
func (s *Scenario) lostDuring(site string, f Fault) bool {
	return slices.ContainsFunc(s.Faults, func(o Fault) bool {
		return slices.Contains(o.Sites, site) && (f.Until == 0 || o.At <= f.Until) && (o.Until == 0 || o.Until >= f.At)
	})
}

func sentDuring(bySent []*history.Attempt, f Fault) []*history.Attempt {
	return slices.DeleteFunc(slices.Clone(bySent), func(p *history.Attempt) bool { return !f.covers(p.Sent) })
}

func (f Fault) covers(t time.Duration) bool { return t >= f.At && (f.Until == 0 || t < f.Until) }

func wait(bySent []*history.Attempt, f Fault) (w Wait, probed bool) {
	w.Unended = true
	var first time.Duration
	for _, p := range bySent {
		if p.Sent < max(f.At, f.InForce) {
			continue
		}
		if p.Code == history.OK && (first == 0 || p.Received-f.At < first) {
			first = p.Received - f.At
		}
		switch {
		case p.Code == history.OK && (w.Unended || p.Received-f.At < w.Length):
			w = Wait{Length: p.Received - f.At}
		case p.Code != history.OK && (w.Unended || f.Until == 0 || p.Sent < f.Until):
			w = Wait{Length: p.Sent - f.At, Unended: true}
		}
		probed = true
	}
	w.First = first
	return w, probed
}

func (c *cellCheck) longestGap(bySent []*history.Attempt) Gap {
	gap := Gap{Cell: c.ID}
	if len(bySent) == 0 {
		return gap
	}
	// The first and last probes bound a gap that has no acknowledgement on one side.
	times := []time.Duration{bySent[0].Sent}
	for _, p := range bySent {
		if p.Code == history.OK {
			times = append(times, p.Received)
		}
	}
	slices.Sort(times)
	times = append(times, max(times[len(times)-1], bySent[len(bySent)-1].Sent))
	for i, from := range times[:len(times)-1] {
		if length := times[i+1] - from; length > gap.Length {
			gap.From, gap.Length = from, length
		}
	}
	return gap
}

// Outage is one fault's effect on the cluster.
type Outage struct {
	Fault Fault `json:"fault"`
	// Longest is the write outage: the longest wait of any surviving site for any
	// cell. It is zero if nothing probed.
	Longest time.Duration `json:"longest_ns"`
	Unended bool          `json:"unended"`
	Site    string        `json:"site"`
	Cell    cell.ID       `json:"cell"`
	// NearestMedian is the median wait, from the site nearest the lost one, for
	// the cells whose home was lost. It needs the scenario's round trips.
	NearestMedian time.Duration `json:"nearest_median_ns"`
}

func (s *Summary) outage(i int) Outage {
	o := Outage{Fault: s.Scenario.Faults[i]}
	nearest := s.Scenario.nearest(o.Fault)
	var fromNearest []time.Duration
	for _, c := range s.Cells {
		for site, w := range c.Faults[i].Sites {
			if cmp.Or(cmp.Compare(w.Length, o.Longest), cmp.Compare(o.Site, site)) > 0 {
				o.Longest, o.Site, o.Cell = w.Length, site, c.Cell
			}
			o.Unended = o.Unended || w.Unended
			if nearest != "" && site == nearest && c.Faults[i].Home == o.Fault.Sites[0] {
				fromNearest = append(fromNearest, w.Length)
			}
		}
	}
	slices.Sort(fromNearest)
	if len(fromNearest) > 0 {
		o.NearestMedian = fromNearest[len(fromNearest)/2]
	}
	return o
}
