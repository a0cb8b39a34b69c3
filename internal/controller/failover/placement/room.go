package placement

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// copyBytes is the room that a new copy needs: a quarter more than the largest present one,
// since the cell grows meanwhile and its tables are rewritten.
func (d *Round) copyBytes(r cell.Record) (bytes uint64) {
	for _, id := range place.Of(r).Stores() {
		bytes = max(bytes, d.Store(id).Usage(r.Cell).Bytes)
	}
	return bytes + bytes/4 + 1
}

// holders names the stores of a record whose copies already show in their free space.
func (d *Round) holders(r cell.Record) place.Placement {
	stores := place.Of(r).Stores()
	for role, id := range stores {
		if s := d.Store(id); s.Up() && (!s.HasCopy(r.Cell) || s.Measured() && s.Usage(r.Cell).Bytes == 0) {
			stores[role] = 0
		}
	}
	return place.From(stores)
}

// fits reports whether a store has room for a cell, after the copies that it is getting.
func (d *Round) fits(r cell.Record, s *facts.Store) bool {
	if s.HasCopy(r.Cell) {
		return true
	}
	if d.promised == nil {
		d.promised = make(map[cell.NodeID]uint64)
		for _, other := range d.Records {
			held := d.holders(other)
			for _, id := range [...]cell.NodeID{other.Standby.Store, other.Second.Store, other.Spare, other.Plan.Standby.Store, d.proposals[other.Cell].spare} {
				if id != 0 && !held.Has(id) {
					d.promised[id] += d.copyBytes(other)
				}
			}
		}
	}
	if r.Names(s.ID) {
		return d.copyBytes(r) <= d.health.Gauges(s).Room
	}
	return d.promised[s.ID]+d.copyBytes(r) <= d.health.Gauges(s).Room
}

// promise counts a copy that has been proposed in this round.
func (d *Round) promise(r cell.Record, s *facts.Store) {
	if d.promised != nil && !s.HasCopy(r.Cell) {
		d.promised[s.ID] += d.copyBytes(r)
	}
}

// A store refuses writes when it runs out of room, so one that its cells' growth has taken into its reserve
// is relieved. Its spares go to other stores at once, and it erases each as soon as it is no longer
// named. If that is not enough it leaves its pairs, and those copies then go as spares too.

// shedSparesFor is how long an overfull store is given to make room by losing spares, which pauses no cell.
const shedSparesFor = 10 * time.Second

// limit is the most that a store may do for now.
func (d *Round) limit(s *facts.Store) place.Limit {
	limit := d.State.Settings().Limit(s.Node)
	if d.health.Of(s).NoRoomFor >= shedSparesFor {
		return min(limit, place.SparesOnly)
	}
	return limit
}

func (d *Round) overfull(s *facts.Store) bool { return d.health.Of(s).Has(health.NoRoom) }

// diskCost is what some stores' lack of disk holds against a pair.
func (d *Round) diskCost(stores ...cell.NodeID) (c cost) {
	for _, id := range stores {
		c += when(d.overfull(d.Store(id)), costOverfull) + when(d.health.Exhausted(d.Store(id)), costExhausted)
	}
	return c
}
