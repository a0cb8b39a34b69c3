package check

import (
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

// Survivors tallies the workload's requests that began at a surviving site. Those that first
// tried a lost one wait for their callers' own time-outs, which says nothing of the service.
type Survivors struct {
	// Requests counts the first attempts that were sent, and FailedFirst those of them that failed.
	Requests    int64 `json:"requests"`
	FailedFirst int64 `json:"failed_first"`
	// Rescued counts the requests among FailedFirst that a retry had answered.
	Rescued int64 `json:"rescued"`
	Latencies
}

// Add adds another tally.
func (s *Survivors) Add(o Survivors) {
	s.Requests, s.FailedFirst, s.Rescued = s.Requests+o.Requests, s.FailedFirst+o.FailedFirst, s.Rescued+o.Rescued
	s.add(o.Latencies)
}

// requestID is the same in all of a request's attempts. A read has no key.
type requestID struct {
	account history.Account
	due     time.Duration
}

// callers has the requests that began at a surviving site, failed there, and have had no answer since.
type callers map[requestID]bool

// count adds an attempt to a tally. Attempts must come in the order sent.
func (c callers) count(a *history.Attempt, atLostSite bool, to *Survivors) {
	id := requestID{a.Account, a.Due}
	switch first := a.Try == 0; {
	case a.Purpose != history.Traffic || a.Code == history.Dropped || first && atLostSite:
		return
	case first && a.Code.Failed():
		to.Requests, to.FailedFirst, c[id] = to.Requests+1, to.FailedFirst+1, true
	case first:
		to.Requests++
	case a.Code.Failed() || !c[id]:
		return
	default:
		to.Rescued++
		delete(c, id)
	}
	if a.Code.Decided() {
		to.record(a.Op, a.Received-a.Due, steadyWidth)
	}
}
