//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
)

// second counts the attempts that ended in one second, outside the cut site.
type second struct {
	codes [history.Codes]int
	// bystanders counts the failures in cells that were neither stopped nor hot.
	attempts, served, bystanders, late int
	// latencies are those of the attempts that were served.
	latencies []time.Duration
}

// tally reads the record into one entry for each whole second. It also finds the
// longest that a cell failed every write that it was sent.
func (r *run) tally(o load.Options) (seconds []second, longestGap time.Duration, err error) {
	seconds = make([]second, o.Duration/time.Second)
	for id := range cell.Count {
		c, err := history.ReadCell(o.Dir, cell.ID(id))
		if err != nil {
			return nil, 0, err
		}
		longestGap = max(longestGap, r.starved(c))
		for _, a := range c.Attempts {
			if i := int(a.Received / time.Second); i < len(seconds) && a.Op != history.Notice && !r.lost(c, &a) {
				seconds[i].add(&a, r.cut.stopped[id] || r.hot && c.ID == history.Users.Account(0).Cell())
			}
		}
	}
	return seconds, longestGap, nil
}

// starved returns the longest time from a write's failing to the cell's next
// acknowledgement of one, or to its last failure if none followed.
func (r *run) starved(c *history.Cell) (longest time.Duration) {
	writes := slices.DeleteFunc(slices.Clone(c.Attempts), func(a history.Attempt) bool {
		return a.Op == history.Notice || !a.Op.Writes() || r.lost(c, &a)
	})
	slices.SortFunc(writes, func(a, b history.Attempt) int { return cmp.Compare(a.Received, b.Received) })
	since := never
	for _, a := range writes {
		if longest = max(longest, a.Received-since); a.Code.Served() {
			since = never
		} else if a.Code.Failed() {
			since = min(since, a.Received)
		}
	}
	return longest
}

// lost reports whether an attempt went to a gateway that was cut off.
func (r *run) lost(c *history.Cell, a *history.Attempt) bool {
	return c.Sites[a.From] == r.cut.site && r.cut.covers(a.Received, check.Rejoin)
}

// covers reports whether a time is in the cut, or within grace of its end.
func (c *cut) covers(at, grace time.Duration) bool {
	return c.site != "" && at >= c.at && (c.until == 0 || at < c.until+grace)
}

func (s *second) add(a *history.Attempt, involved bool) {
	s.attempts++
	s.codes[a.Code]++
	if load.Late(a) {
		s.late++
	}
	switch {
	case a.Code.Served():
		s.served++
		s.latencies = append(s.latencies, a.Received-a.Sent)
	case a.Code.Failed() && !involved:
		s.bystanders++
	}
}

func (s *second) percentile(p int) int64 {
	if len(s.latencies) == 0 {
		return 0
	}
	slices.Sort(s.latencies)
	return s.latencies[min(len(s.latencies)*p/100, len(s.latencies)-1)].Milliseconds()
}

func (r *run) printTraffic(o load.Options) error {
	seconds, starved, err := r.tally(o)
	if err != nil {
		return err
	}
	fmt.Println("  s offered served    429    503    504 other bystand  late   p50   p99   max |  lag unprot unsettled    rss | store cpu%/admitted%")
	for i, s := range seconds[:min(len(seconds), max(len(r.samples)-1, 0))] {
		before, now := r.samples[i], r.samples[i+1]
		fmt.Printf("%3d %7d %6d %6d %6d %6d %5d %7d %5d %5d %5d %5d | %4d %6d %9d %6d |", i, s.attempts, s.served,
			s.codes[history.Overloaded], s.codes[history.CellUnavailable], s.codes[history.OutcomeUnknown],
			s.codes[history.Dropped]+s.codes[history.Unsent]+s.codes[history.NoAnswer], s.bystanders, s.late, s.percentile(50), s.percentile(99), s.percentile(100),
			now.lagMillis, now.unprotected, now.unsettled, now.storeRSS>>20)
		for _, n := range r.info.Nodes {
			if isStore(n) {
				fmt.Printf(" %3.0f/%-3.0f", 100*(now.cpu[n.Name]-before.cpu[n.Name]), 100*now.admitted[n.Name])
			}
		}
		fmt.Println()
	}
	fmt.Printf("longest that a cell failed every write: %.2f s\n", starved.Seconds())
	return nil
}

func isStore(n lab.Node) bool { return n.Role == cell.RoleStore }
