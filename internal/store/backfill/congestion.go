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
	// Every window falls to one piece at each multiple of measurePeriod on the clock. Paths that share a link thus
	// empty its queue together, and none comes to take the queue for the link's own delay.
	measurePeriod = 30 * time.Second
)

// congestionWindow is how many bytes a path may have in flight. It yields to delay, as LEDBAT does (RFC 6817):
// what a round trip takes beyond the shortest lately seen is a queue. TCP alone would fill that to the brim.
type congestionWindow struct {
	bytes int
	// least is the shortest round trip in this period, and leastBefore in the last that had any.
	least, leastBefore time.Duration
	usedAt             time.Time
}

// limit returns the window, for a path that has something to send.
func (w *congestionWindow) limit(now time.Time) int {
	newPeriod := !now.Truncate(measurePeriod).Equal(w.usedAt.Truncate(measurePeriod))
	if newPeriod && w.least != 0 {
		w.least, w.leastBefore = 0, w.least
	}
	// After a pause, the link may not be what it was.
	if now.Sub(w.usedAt) >= idleAfter {
		w.bytes = min(cmp.Or(w.bytes, firstWindowBytes), firstWindowBytes)
	} else if newPeriod {
		w.bytes = pieceBytes
	}
	w.usedAt = now
	return w.bytes
}

// acknowledged takes the round trip of a piece that settled so many of the bytes that were in flight. In one round
// trip the window moves by what would bring the queue to the target, but at most doubles.
func (w *congestionWindow) acknowledged(roundTrip time.Duration, bytes, flyingBytes int) {
	roundTrip = max(roundTrip, time.Microsecond)
	w.least = min(cmp.Or(w.least, roundTrip), roundTrip)
	queue := roundTrip - min(w.least, cmp.Or(w.leastBefore, w.least))
	gain := min(float64(targetDelay-queue)/float64(roundTrip), 1)
	next := w.bytes + int(gain*float64(bytes))
	// A window that is not used has not been shown to fit.
	w.bytes = max(pieceBytes, min(next, max(w.bytes, 2*flyingBytes), maxWindowBytes))
}
