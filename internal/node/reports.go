package node

import (
	"maps"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

const (
	// ReportLife lets a report that is a little late stand in for the next.
	ReportLife = 2500 * time.Millisecond
	maxReports = 1 << 14
)

// Reports keeps the latest Traffic of each node that reports to a router or a member.
// The zero value is ready for use, by any goroutine.
type Reports struct {
	mu     sync.Mutex
	latest map[cell.NodeID]report
}

type report struct {
	msg.Traffic
	at time.Time
}

// Hear takes a report. A gateway speaks only for itself.
func (r *Reports) Hear(now time.Time, from cell.NodeID, m *msg.Traffic) {
	heard := report{*m, now}
	if h := &heard.Health; from >= cell.FirstGuest && from < cell.FirstRouterGuest {
		one := func(n int) int { return min(max(n, 0), 1) }
		h.Processes, h.Ready, h.ReloadFailed, heard.Routers = 1, one(h.Ready), one(h.ReloadFailed), nil
		if len(h.Builds) > 0 {
			h.Builds = []msg.Build{{Version: h.Builds[0].Version, Processes: 1}}
		}
		h.Outdated = nil
		if h.Supports < version.Newest && len(h.Rollout.Oldest) > 0 {
			h.Outdated = []string{h.Rollout.Oldest[0].Name}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		r.latest = map[cell.NodeID]report{}
	}
	if _, known := r.latest[from]; m.Span > 0 && (known || len(r.latest) < maxReports) {
		r.latest[from] = heard
	}
}

// Fresh returns the reports that still stand. A guest's ends with its connection,
// as by then its gateways may report by another way, and would count twice.
func (r *Reports) Fresh(now time.Time, connected func(cell.NodeID) bool) map[cell.NodeID]msg.Traffic {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.latest, func(from cell.NodeID, heard report) bool {
		return now.Sub(heard.at) > ReportLife || from >= cell.FirstGuest && !connected(from)
	})
	fresh := make(map[cell.NodeID]msg.Traffic, len(r.latest))
	for from, heard := range r.latest {
		fresh[from] = heard.Aged(now.Sub(heard.at))
	}
	return fresh
}
