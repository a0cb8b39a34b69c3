package failover

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// room is what more copies may take of a store's disk. One that has not said is believed to have enough.
func (s *store) room() uint64 {
	switch {
	case s.beat.Full:
		return 0
	case !s.measured:
		return math.MaxInt64
	}
	return s.freeBytes
}

// copyBytes is the room that a new copy needs: a quarter more than the largest present one,
// since the cell grows meanwhile and its tables are rewritten.
func (d *round) copyBytes(r cell.Record) (bytes uint64) {
	for _, id := range place.Of(r).Stores() {
		bytes = max(bytes, d.store(id).copies[r.Cell].Bytes)
	}
	return bytes + bytes/4 + 1
}

// holders names the stores of a record whose copies already show in their free space.
func (d *round) holders(r cell.Record) Placement {
	stores := place.Of(r).Stores()
	for role, id := range stores {
		if s := d.store(id); s.up() && (!s.hasCopy(r.Cell) || s.measured && s.copies[r.Cell].Bytes == 0) {
			stores[role] = 0
		}
	}
	return place.From(stores)
}

// fits reports whether a store has room for a cell, after the copies that it is getting.
func (d *round) fits(r cell.Record, s *store) bool {
	if s.hasCopy(r.Cell) {
		return true
	}
	if d.promised == nil {
		d.promised = make(map[cell.NodeID]uint64)
		for _, other := range d.records(d.state) {
			held := d.holders(other)
			for _, id := range [...]cell.NodeID{other.Standby.Store, other.Spare, other.Plan.Standby.Store, d.watch(other.Cell).proposedSpare} {
				if id != 0 && !held.Has(id) {
					d.promised[id] += d.copyBytes(other)
				}
			}
		}
	}
	if r.Names(s.ID) {
		return d.copyBytes(r) <= s.room()
	}
	return d.promised[s.ID]+d.copyBytes(r) <= s.room()
}

// promise counts a copy that has been proposed in this round.
func (d *round) promise(r cell.Record, s *store) {
	if d.promised != nil && !s.hasCopy(r.Cell) {
		d.promised[s.ID] += d.copyBytes(r)
	}
}

// Unabsorbed counts, for each site, the cells that would find no room for a third copy if it were lost.
func (b *Coordinator) Unabsorbed(now time.Duration, state *State) (cells [cell.Sites]int) {
	d := b.newRound(now, time.Time{}, state)
	type sized struct {
		bytes uint64
		sites siteSet
	}
	all := make([]sized, d.topology.Cells())
	for i, r := range d.records(state) {
		all[i].bytes = d.copyBytes(r)
		for _, id := range place.Of(r).Stores() {
			all[i].sites.add(d.store(id).Site)
		}
	}
	slices.SortStableFunc(all, func(x, y sized) int { return cmp.Compare(y.bytes, x.bytes) })
	takers := slices.DeleteFunc(slices.Clone(d.stores), func(s *store) bool { return !s.up() || state.settings.limit(s.Node) == place.NoCopies })
	for lost := range cell.Site(cell.Sites) {
		room := make([]uint64, len(takers))
		for i, s := range takers {
			room[i] = s.room()
		}
		for _, c := range all {
			roomiest := -1
			for i, s := range takers {
				if c.sites[lost] && !c.sites[s.Site] && (roomiest < 0 || room[i] > room[roomiest]) {
					roomiest = i
				}
			}
			if roomiest >= 0 && c.bytes <= room[roomiest] {
				room[roomiest] -= c.bytes
			} else if roomiest >= 0 {
				cells[lost]++
			}
		}
	}
	return cells
}
