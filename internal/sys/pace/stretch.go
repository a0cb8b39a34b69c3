package pace

import "time"

const (
	// On a full machine the processes that share a core take one turn in turnGap between them. Waking then costs about 4% of it.
	turnGap = 1500 * time.Microsecond
	// The stretch grows from nothing to that between these shares of busy time.
	roomy, packed = 0.65, 0.9
	// Each process measures for itself, so they do it less often than a Window.
	stretchEvery = 2 * sampleEvery
	// longestStretch bounds what a request waits on each of its ways.
	longestStretch = 40 * time.Millisecond
)

// Stretch is how much longer each of many like processes on a machine waits between its turns. It is for one goroutine.
//
// A process with few requests wakes for each, which costs several times its work. The kernel serves so small a
// process first, so it never feels that the machine is full, while one that needs much starves: a proxy,
// or a tunnel that carries its packets. See journal/nearly-full-hosts.md.
type Stretch struct {
	// Processes counts those on the machine. With fewer than two, nothing is measured.
	Processes func() int

	meter     *Meter
	sampledAt time.Time
	present   time.Duration
}

// Get also keeps the stretch up to date, so that it needs no wake-up of its own.
func (s *Stretch) Get() time.Duration {
	if time.Since(s.sampledAt) < stretchEvery {
		return s.present
	}
	s.sampledAt = time.Now()
	switch n := s.Processes(); {
	case n < 2:
		s.meter, s.present = nil, 0
	case s.meter == nil:
		s.meter = NewMeter()
	default:
		s.present = follow(s.present, stretchFor(s.meter.Load(), float64(n)/float64(cores())))
	}
	return s.present
}

func stretchFor(load, perCore float64) time.Duration {
	return time.Duration(min(float64(turnGap)*perCore, float64(longestStretch)) * ramp(load, roomy, packed))
}
