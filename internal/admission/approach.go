package admission

import "time"

// keptBusy is the part of its best rate under which a node is taken to have room.
const keptBusy = 0.8

// approach measures the delay on the way in to a node. A small host fills in its tunnel, its kernel
// or its sockets, while the process sees an empty queue.
type approach struct {
	// least is the shortest delay in this step. first and several say who showed it.
	least   time.Duration
	first   *sender
	several bool

	// delay was last measured at timedAt. It leaves out distance, which is the part that no cut shortens.
	delay, distance, timedAt time.Duration
	// usual and high are the mean and the top of recent steps' least delays. A wait for a core varies widely.
	usual, high time.Duration
	// The node has been idle since steadyAt, with a delay of about steady.
	steadyAt, steady time.Duration
}

func (a *approach) add(from *sender, delay time.Duration) {
	if a.first == nil {
		a.least, a.first = delay, from
	}
	a.least, a.several = min(a.least, delay), a.several || from != a.first
}

// step ends a step's measuring. One sender's word must not hold the others back. excused is taken off the delay.
func (a *approach) step(now time.Duration, senders int, limited bool, excused time.Duration) {
	if limited {
		// The distance may have been a queue after all, so it is tried again.
		a.distance -= a.distance * Step / mostPatience
	}
	if a.several || a.first != nil && senders == 1 {
		a.least = max(a.least-excused, 0)
		a.usual += (a.least - a.usual) * min(now-a.timedAt, meterTime) / meterTime
		a.high = max(a.least, a.high+(a.least-a.high)*min(now-a.timedAt, memory)/memory)
		a.distance = min(a.distance, a.high)
		a.delay, a.timedAt = max(a.least-a.distance, 0), now
	} else if now-a.timedAt > memory {
		a.delay = 0
	}
	a.first, a.several = nil, false
}

// settle takes the delay for distance, and reports that, if it has hardly moved although the node has been idle
// for long enough to drain a queue of that length. It is then a longer way, or a core that something else has.
func (a *approach) settle(now time.Duration, idle bool) bool {
	if !idle || (a.usual-a.steady).Abs() > Step {
		a.steadyAt, a.steady = now, a.usual
	}
	if a.timedAt != now || now-a.steadyAt <= headroom*(a.delay+Step) {
		return false
	}
	a.distance, a.delay = a.high, 0
	return true
}
