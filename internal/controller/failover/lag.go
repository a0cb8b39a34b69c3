package failover

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file judges a pair by its writes. A path that loses large packets, or is too
// thin, still lets probes through, so the standby is never silent for long.
//
// Overload delays writes too. But a home refuses new ones while the oldest has waited
// as long as minLag, so a queue of its own making drains. And overload shows on most
// pairs at once, or else on stores that do far more than the others.

const (
	// A pair lags while its delay is above minLag, and stallFactor times the usual.
	minLag = 2 * time.Second
	// After lagNoted without a break it has a setback, and after lagLimit it is given up.
	// The time between lets all of a store's pairs tell on it before any plan is made.
	lagNoted, lagLimit = 2 * time.Second, 5 * time.Second
	// stoppedAfter is the delay from which a cell is said to take no writes.
	stoppedAfter = 5 * time.Second
)

// pairDelay is the age of the oldest uncommitted write or, in case none is waiting,
// what one could expect.
func pairDelay(h *msg.HomeReport) time.Duration {
	if h == nil {
		return 0
	}
	return max(h.Uncommitted.Age, h.Standby.RoundTrip, h.Standby.Quiet)
}

// usual is what most of the cluster manages.
type usual struct {
	// delay is the pairs' lower quartile, since three sound sites hold only 30% of them.
	delay time.Duration
	// work is the median store's.
	work uint64
}

// norm is worked out at most once in a round, and only if some pair may lag.
func (d *round) norm() *usual {
	if d.usual != nil {
		return d.usual
	}
	delays, work := []time.Duration{0}, []uint64{0}
	for _, r := range d.records(d.state) {
		if h := d.homeReport(r); h != nil {
			delays = append(delays, pairDelay(h))
		}
	}
	for _, s := range d.stores {
		if s.up() && s.beat.Paired {
			work = append(work, s.beat.Load.Work)
		}
	}
	slices.Sort(delays)
	slices.Sort(work)
	d.usual = &usual{delays[len(delays)/4], work[len(work)/2]}
	return d.usual
}

// lags reports whether a pair's delay stands out, and whether either store's work does.
func (d *round) lags(r cell.Record) (lags, busy bool) {
	home, standby, delay := d.store(r.Home.Store), d.store(r.Standby.Store), pairDelay(d.homeReport(r))
	if delay < minLag || !home.calm() || !standby.calm() {
		return false, false
	}
	return delay >= stallFactor*d.norm().delay, max(home.beat.Load.Work, standby.beat.Load.Work) > busyFactor*d.norm().work
}

// noteSilence notes the setback of a pair that is given up because its standby is silent.
func (d *round) noteSilence(r cell.Record) {
	d.noteSetback(r.Home.Store, r.Standby.Store)
	if lags, busy := d.lags(r); lags && !busy {
		d.noteDelay(r.Home.Store, r.Standby.Store, symptomLag)
	}
}

// watchLag follows an active cell's delay, and reports whether its pair should be given up.
func (d *round) watchLag(r cell.Record) bool {
	w := d.watch(r.Cell)
	lags, busy := d.lags(r)
	if !lags {
		w.promptAt = d.clock
		return false
	}
	lagged := d.clock - max(w.promptAt, w.since)
	if busy {
		lagged -= maxStall - lagLimit
	}
	if lagged >= lagNoted {
		d.noteDelay(r.Home.Store, r.Standby.Store, symptomDelay)
	}
	if lagged >= lagLimit {
		d.noteDelay(r.Home.Store, r.Standby.Store, symptomLag)
	}
	return lagged >= lagLimit
}

// watchSpare keeps cells from going back to a badly linked store while it is still so.
// It is in no pair by then, but as a spare it is sent the same entries.
func (d *round) watchSpare(r cell.Record) {
	h, spare := d.homeReport(r), d.store(r.Spare)
	if h != nil && max(h.Spare.Quiet, h.Spare.RoundTrip) >= minLag && spare.calm() && d.lagsWidely(spare) {
		d.noteDelay(r.Home.Store, spare.ID, symptomLag)
	}
}

// Stopped reports whether the cell's writes wait too long for its standby to be of use.
func (s CellStatus) Stopped() bool { return !s.Disputed() && pairDelay(s.Home) >= stoppedAfter }

func (d *round) explainStopped(r cell.Record, h *msg.HomeReport) *Wait {
	return &Wait{
		WaitNotCommitting,
		fmt.Sprintf("%s has waited %v for %s", d.names(r.Home.Store), pairDelay(h).Round(time.Second), d.names(r.Standby.Store)),
		"if this lasts, no sound store can take over: check both stores' disks, and the link between them for lost large packets or saturation",
	}
}
