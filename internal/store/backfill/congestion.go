package backfill

import (
	"cmp"
	"time"
)

const (
	// targetDelay is the queue that copying may keep on a link. Beats, leases and the log all wait in it.
	targetDelay = 100 * time.Millisecond
	// A first window holds a link of 1.5 Mbit/s for 175 ms. The largest is half of a connection's queue.
	firstWindowBytes, maxWindowBytes = 32 << 10, 8 << 20
	// piecesPerWindow keeps each burst short beside the round trip.
	piecesPerWindow = 8
	// At each multiple of measurePeriod on the clock, every window falls to one part in measureShare of what the
	// empty link holds. Paths that share a link thus empty its queue together, and none comes to take the queue for
	// the link's own delay. Nor is a route that has grown longer taken for a queue for more than two periods.
	measurePeriod, measureShare = 5 * time.Second, 4
	// maxJitter bounds the delay that is put down to jitter and loss. With targetDelay, it is well short of what
	// makes a path late. One part in jitterDecay is forgotten at each acknowledgement.
	maxJitter, jitterDecay = 300 * time.Millisecond, 64
	// A queue lets pieces out about a round trip in piecesPerWindow apart. Those that were held together come closer.
	heldTogether = 2 * piecesPerWindow
)

// congestionWindow is how many bytes a path may have in flight. It yields to delay, as LEDBAT does (RFC 6817):
// what a round trip takes beyond the shortest lately seen, and beyond the link's jitter, is a queue. TCP alone would
// fill that to the brim.
type congestionWindow struct {
	bytes int
	// least is the shortest round trip in this period, and leastBefore in the last that had any.
	least, leastBefore time.Duration
	// jitter is what a round trip may take beyond those with no queue on the link.
	jitter time.Duration
	// lastTrip is the latest round trip, which ended at lastAt.
	lastTrip       time.Duration
	usedAt, lastAt time.Time
}

// limit returns the window, for a path that has something to send.
func (w *congestionWindow) limit(now time.Time) int {
	newPeriod := !now.Truncate(measurePeriod).Equal(w.usedAt.Truncate(measurePeriod))
	// After a pause, the link may not be what it was.
	if now.Sub(w.usedAt) >= idleAfter {
		w.bytes = min(cmp.Or(w.bytes, firstWindowBytes), firstWindowBytes)
	} else if newPeriod {
		if empty := w.emptyTrip(); empty < w.lastTrip {
			w.bytes = int(float64(w.bytes) * float64(empty) / float64(w.lastTrip))
		}
		w.bytes = max(pieceBytes, w.bytes/measureShare)
	}
	if newPeriod && w.least != 0 {
		w.least, w.leastBefore = 0, w.least
	}
	w.usedAt = now
	return w.bytes
}

// leastTrip is the shortest round trip lately seen, or zero before the first.
func (w *congestionWindow) leastTrip() time.Duration {
	return min(cmp.Or(w.least, w.leastBefore), cmp.Or(w.leastBefore, w.least))
}

// emptyTrip is the longest that a round trip takes with no queue.
func (w *congestionWindow) emptyTrip() time.Duration { return w.leastTrip() + w.jitter }

// acknowledged takes the round trip of a piece that settled so many bytes, and whose leaving put flyingBytes in flight.
// In one round trip the window moves by what would bring the queue to the target, but at most doubles.
func (w *congestionWindow) acknowledged(now time.Time, roundTrip time.Duration, bytes, flyingBytes int) {
	roundTrip = max(roundTrip, time.Microsecond)
	w.measure(now, roundTrip)
	queue := roundTrip - w.emptyTrip()
	gain := min(float64(targetDelay-queue)/float64(roundTrip), 1)
	next := w.bytes + int(gain*float64(bytes))
	// The piece tells of the flight that it left in, not of a window that is unused or has grown since.
	fits := int(float64(flyingBytes) * float64(w.emptyTrip()+targetDelay) / float64(roundTrip))
	// Only whole pieces count, since a path sends one into any room. With little queue there is room to try one more.
	if queue < targetDelay/2 {
		fits = max(fits, flyingBytes+pieceBytes)
	}
	w.bytes = max(pieceBytes, min(next, max(w.bytes, fits-fits%pieceBytes), maxWindowBytes))
}

// measure learns the link's delay and jitter from a round trip.
//
// A queue lets pieces out one by one. A packet that is late or lost holds up those behind it on its connection, and
// they then arrive together, though they left apart. So where a trip ends on the heels of a much longer one, the
// difference was no queue. It counts twice, since the shorter trip was mostly held up too, and so are answers.
func (w *congestionWindow) measure(now time.Time, roundTrip time.Duration) {
	w.least = min(cmp.Or(w.least, roundTrip), roundTrip)
	w.jitter -= w.jitter / jitterDecay
	// In a flooded link, a small piece can be on the heels of a large one that left long before.
	flooded := roundTrip > w.leastTrip()+maxJitter+targetDelay
	if saved := w.lastTrip - roundTrip; !flooded && now.Sub(w.lastAt) < min(saved, roundTrip)/heldTogether {
		w.jitter = min(max(w.jitter, 2*saved), maxJitter)
	}
	w.lastTrip, w.lastAt = roundTrip, now
}
