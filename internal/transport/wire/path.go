package wire

import "time"

// pathInfo is the kernel's view of a connection.
type pathInfo struct {
	// roundTrip and its variation are smoothed over the last few packets.
	roundTrip, variation, shortest time.Duration
}

// slowness is how much longer than at its best a round trip may well take now.
func (p pathInfo) slowness() time.Duration { return max(p.roundTrip+4*p.variation-p.shortest, 0) }
