package placement

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Loss foretells what the loss of a site would leave. Its stores are zero if no other has said how it is.
type Loss struct {
	// Busiest is the store that would have least time to spare. It would use Cores, and its machine be Busy, as a share.
	Busiest     cell.NodeID
	Cores, Busy float64
	// Overloaded has the stores that would not keep up.
	Overloaded []cell.NodeID
	// Fullest is the store that would have least Room, once the lost copies were made again.
	Fullest cell.NodeID
	Room    uint64
	// Unabsorbed counts the cells that would find no room for a third copy.
	Unabsorbed int
}

// Losses foretells the loss of each site, by site. It goes by where cells are now, not where they belong.
func (d *Round) Losses() []Loss {
	var present place.Table
	for _, r := range d.Records {
		present[r.Cell] = place.Of(r)
	}
	planner := d.newPlanner(d.State.Settings(), &present, func(cell.ID) bool { return false }, func(*facts.Store, *place.Store) {})
	losses := d.absorb()
	for lost := range d.Topology.Sites().All {
		growth := planner.Growth(lost)
		for i, s := range d.Stores {
			if s.Site != lost && s.Up() && s.Measured() {
				d.bear(&losses[lost], s, growth[i])
			}
		}
	}
	return losses
}

// bear multiplies a store's use of the processor by the growth of its load. Fixed costs and
// other processes' work are multiplied too, which errs on the safe side.
func (d *Round) bear(loss *Loss, s *facts.Store, growth float64) {
	now := d.health.Gauges(s)
	busy := growth * max(now.Busy, now.MachineBusy)
	if loss.Busiest == 0 || busy > loss.Busy {
		loss.Busiest, loss.Busy, loss.Cores = s.ID, busy, growth*now.Busy*now.Cores
	}
	if busy >= health.NearFull || d.health.Of(s).Has(health.Strained) {
		loss.Overloaded = append(loss.Overloaded, s.ID)
	}
}

// absorb gives the copies of each site, in turn, to the stores with most room.
func (d *Round) absorb() []Loss {
	losses := make([]Loss, len(d.Topology.SiteNames))
	type sized struct {
		bytes uint64
		sites cell.SiteSet
		cell.Locality
	}
	all := make([]sized, d.Topology.Cells())
	for i, r := range d.Records {
		all[i].bytes, all[i].Locality = d.copyBytes(r), d.Topology.Locality(r.Cell)
		for _, id := range place.Of(r).Stores() {
			all[i].sites.Add(d.Store(id).Site)
		}
	}
	slices.SortStableFunc(all, func(x, y sized) int { return cmp.Compare(y.bytes, x.bytes) })
	takers := slices.DeleteFunc(slices.Clone(d.Stores), func(s *facts.Store) bool { return !s.Up() || d.State.Settings().Limit(s.Node) == place.NoCopies })
	for lost := range d.Topology.Sites().All {
		room := make([]uint64, len(takers))
		for i, s := range takers {
			room[i] = d.health.Gauges(s).Room
		}
		for _, c := range all {
			roomiest := -1
			for i, s := range takers {
				if c.sites.Has(lost) && !c.sites.Has(s.Site) && c.Allows(s.Site) && (roomiest < 0 || room[i] > room[roomiest]) {
					roomiest = i
				}
			}
			if roomiest >= 0 && c.bytes <= room[roomiest] {
				room[roomiest] -= c.bytes
			} else if roomiest >= 0 {
				losses[lost].Unabsorbed++
			}
		}
		for i, s := range takers {
			if loss := &losses[lost]; s.Site != lost && (loss.Fullest == 0 || room[i] < loss.Room) {
				loss.Fullest, loss.Room = s.ID, room[i]
			}
		}
	}
	return losses
}
