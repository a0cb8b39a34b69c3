package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// ackDelay is how long a kernel may keep an acknowledgement back, which
	// lengthens a round trip though nothing is queued.
	ackDelay = 40 * time.Millisecond
	// A path's floor is its shortest round trip in the last floorLife or two, so
	// a delay that no throttling removes is taken to be the new distance.
	floorLife = 15 * time.Second
	// A site's delay counts for freshFor after a packet has shown it.
	freshFor = 500 * time.Millisecond
	// leastSites must all be slow before this node's own host is blamed.
	leastSites = 3
)

// pathInfo is the kernel's view of a connection.
type pathInfo struct {
	// roundTrip and its variation are smoothed over the last few packets.
	roundTrip, variation, shortest time.Duration
	ackedBytes                     uint64
}

// slowness is how much longer than at its best a round trip may well take now.
func (p pathInfo) slowness() time.Duration { return max(p.roundTrip+4*p.variation-p.shortest, 0) }

// pathFloor follows one connection's round trip.
type pathFloor struct {
	ackedBytes uint64
	// least and earlier are the shortest until turnAt, and in the floorLife before.
	least, earlier, turnAt time.Duration
}

// excess returns the round trip above the floor, if a packet has measured it since the last call.
func (f *pathFloor) excess(now time.Duration, p pathInfo) (_ time.Duration, fresh bool) {
	if p.ackedBytes <= f.ackedBytes {
		return 0, false
	}
	f.ackedBytes = p.ackedBytes
	if now >= f.turnAt {
		f.least, f.earlier, f.turnAt = p.roundTrip, cmp.Or(f.least, p.roundTrip), now+floorLife
	}
	f.least = min(f.least, p.roundTrip)
	return p.roundTrip - min(f.least, f.earlier), true
}

// siteDelays has the latest excess on the way to each site.
type siteDelays [cell.Sites]struct{ excess, at time.Duration }

// note keeps the worst of a site's paths, since quiet ones are slow to show a change.
func (d *siteDelays) note(now time.Duration, site cell.Site, excess time.Duration) {
	if s := &d[site]; s.at != now || excess > s.excess {
		s.excess, s.at = excess, now
	}
}

// shared is the delay that every site has. A slow peer, a lossy link or a cut
// leaves some site unharmed, and so does not count.
func (d *siteDelays) shared(now time.Duration) time.Duration {
	var fresh []time.Duration
	for _, s := range d {
		if s.at != 0 && now-s.at <= freshFor {
			fresh = append(fresh, s.excess)
		}
	}
	if len(fresh) < leastSites {
		return 0
	}
	return max(slices.Min(fresh)-ackDelay, 0)
}

// HostDelay measures how long this node's packets queue outside the process: in
// its kernel, a tunnel or its network card. A host can run out of packets while
// the process has time to spare. Only one goroutine may call it.
func (w *Net) HostDelay(now time.Duration) time.Duration {
	for _, p := range w.peers.Load().byID {
		for i := range p.links {
			if c := p.links[i].current.Load(); c != nil {
				if excess, fresh := c.floor.excess(now, c.socket.path()); fresh {
					w.delays.note(now, p.site, excess)
				}
			}
		}
	}
	return w.delays.shared(now)
}
