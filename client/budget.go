package client

import "sync/atomic"

// One call in callsPerHedge may be hedged, and mostHedges at once.
const callsPerHedge, mostHedges = 10, 200

// hedgeBudget keeps hedges from feeding an overload. When the cluster or the caller's own process is full,
// every call is slow, and to send each three times would keep it so. The zero value is a full budget.
type hedgeBudget struct {
	// debt is in calls.
	debt atomic.Int64
}

// earn follows each new call.
func (b *hedgeBudget) earn() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// spend reports whether there may be one more hedge.
func (b *hedgeBudget) spend() bool {
	if b.debt.Load() >= mostHedges*callsPerHedge {
		return false
	}
	b.debt.Add(callsPerHedge)
	return true
}
