package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A leap passes the epochs that lost records may have used. The known epochs alone cannot
// ensure that: members on a backup would repeat a leap which only a missing site saw. So a
// leap also goes as far as the leader's wall clock, in microseconds. A cell's epochs rise far
// more slowly, so none is ahead of a right clock. The epoch travels in the command, and
// applying it reads no clock. See journal/controller-restart.md.

const (
	// leastLeap is the least that a leap adds to a doubted record's epoch, whatever the clock says.
	leastLeap = 1 << 20
	// clockLimit, in the year 2168, is where a clock is ignored. That leaves 2^32 leaps below
	// 2^53, up to which JSON clients read integers exactly.
	clockLimit = 1 << 52
)

// clockOrigin is when the clock's epoch is zero. Moving it forward would lower later leaps.
var clockOrigin = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// leapFrom returns the epoch to leap to. highest is the highest known, and doubted the highest among
// cells that may have lost records. A leap is not due until the clock is leastLeap past that, which takes about
// a second at most. Going ahead of the clock instead would use epochs on which a later leap could land.
func leapFrom(highest, doubted cell.Epoch, wall time.Time) (epoch cell.Epoch, due bool) {
	micros := wall.Sub(clockOrigin).Microseconds()
	if micros < int64(highest) || micros >= clockLimit {
		return highest + leastLeap, true // This clock is wrong, or an earlier leap's was.
	}
	return cell.Epoch(micros), cell.Epoch(micros) >= doubted+leastLeap
}

// highestEpochs returns the highest that the state or any store knows: in any cell, and in
// those that may have lost records. A cell that has just leapt need not hold up the others.
func (d *round) highestEpochs() (highest, doubted cell.Epoch) {
	for id := range d.records(d.state) {
		r := &d.state.records[id]
		known := max(r.Epoch, d.cells[id].epoch)
		highest = max(highest, known)
		if d.mayBeOutdated(*r) {
			doubted = max(doubted, known)
		}
	}
	return highest, doubted
}

// mayBeOutdated reports whether a record may have successors that the members have lost.
func (d *round) mayBeOutdated(r cell.Record) bool { return d.state.unconfirmed[r.Cell] || d.behind(r) }

// leap seals a cell in an epoch from leapFrom.
func (d *round) leap(latest cell.Record, epoch cell.Epoch) cell.Record {
	sealed := d.isolate(latest)
	sealed.Epoch = epoch
	return sealed
}
