package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

// reader is a shedder that does nothing but read requests.
type reader struct {
	*shedder
	clock time.Duration
}

func newReader() *reader {
	return &reader{shedder: newShedder(1, nil, func(time.Duration) time.Duration { return 0 }), clock: shedInterval}
}

// arrive has a gateway's requests read now, so long after they were sent.
func (r *reader) arrive(gateway cell.NodeID, n int, delay time.Duration) {
	for range n {
		r.hear(r.clock, msg.To(cell.FirstGuest+gateway), []msg.Message{&msg.Request{Sent: uint32((r.clock - delay).Milliseconds())}})
	}
}

// pass ends an interval, and returns the delay that it showed.
func (r *reader) pass() time.Duration {
	r.clock += shedInterval
	r.tick(r.clock)
	return r.distress().arrivalDelay
}

func TestDelayIsTheStoresOwnOnlyIfNothingOvertookIt(t *testing.T) {
	const stop = 4 * time.Second
	for name, c := range map[string]struct {
		othersFlow bool
		want       time.Duration
	}{
		"a cut link heals":     {othersFlow: true, want: 0},
		"the host stood still": {othersFlow: false, want: stop},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReader()
			r.arrive(1, 10, 0)
			r.arrive(2, 10, 0)
			for range stop / shedInterval {
				if c.othersFlow {
					r.arrive(1, 10, 0)
				}
				r.pass()
			}
			r.arrive(2, 500, stop)
			if got := r.pass(); got != c.want {
				t.Errorf("the store takes its queue for %v, and not %v", got, c.want)
			}
		})
	}
}

// Nine requests in ten pass a queue that grows to a second and stands. The tenth has a way round it.
func TestStandingQueueIsSeenAfterOneHiccup(t *testing.T) {
	for name, hiccup := range map[string]bool{"steady": false, "one interval with no far request": true} {
		t.Run(name, func(t *testing.T) {
			r, blind := newReader(), 0
			for i := range 240 {
				r.arrive(1, 10, 0)
				if !hiccup || i != 60 {
					r.arrive(2, 90, min(time.Duration(i)*25*time.Millisecond, time.Second))
				}
				if delay := r.pass(); i > 60 && delay < time.Second/2 {
					blind++
				}
			}
			if blind > 2 {
				t.Errorf("the queue was not seen in %d of 179 intervals", blind)
			}
		})
	}
}

// A starved store reads each of 60 sockets every 3 s, and finds requests of all ages in it.
func TestSocketsReadInTurn(t *testing.T) {
	r := newReader()
	for i := range 240 {
		for age := 3 * time.Second; age >= 0; age -= 30 * time.Millisecond {
			r.arrive(cell.NodeID(i%60), 1, age)
		}
		r.pass()
	}
	if got := r.distress().arrivalDelay; got < 700*time.Millisecond {
		t.Errorf("three quarters waited 750 ms, and the store sees %v", got)
	}
}

func TestScepticAllowsForAStopAndNotForLightLoad(t *testing.T) {
	one := func(delay time.Duration) *delays {
		var d delays
		d.add(delay)
		return &d
	}
	var stopped sceptic
	stopped.weigh(one(0), 2*time.Second)
	if got := stopped.weigh(one(2*time.Second), shedInterval); got != 2*time.Second {
		t.Errorf("the backlog of a stop of 2 s counts for %v", got)
	}
	var quiet sceptic
	for range 100 {
		for range 4 {
			quiet.weigh(new(delays), shedInterval)
		}
		quiet.weigh(one(0), shedInterval)
	}
	if got := quiet.weigh(one(4*time.Second), shedInterval); got != 0 {
		t.Errorf("a quiet store takes a healed link's backlog for a queue of %v", got)
	}
}

// The clock counts from the machine's start, so a store's first interval seems to have been that long.
func TestScepticSoonForgetsAnIntervalOfDays(t *testing.T) {
	r := newReader()
	r.clock += 48 * time.Hour
	for range 5 * time.Second / shedInterval {
		r.arrive(1, 10, 0)
		r.pass()
	}
	r.arrive(1, 500, 4*time.Second)
	if got := r.pass(); got != 0 {
		t.Errorf("the store takes a healed link's backlog for a queue of %v", got)
	}
}
