package route

import "time"

const (
	// The host's router is timed at most once in timingGap, and a result holds for timingLife.
	timingGap  = 50 * time.Millisecond
	timingLife = 5 * timingGap
)

// timing measures the round trip to a router.
type timing struct {
	// open says that the question sent at asked has had no answer. took is the last one's time.
	open        bool
	asked, took time.Duration
}

func (t *timing) answered(now time.Duration) {
	if t.open {
		t.open, t.took = false, now-t.asked
	}
}

// HostDelay is the round trip to the router on the gateway's own host, or zero if there is none.
// No network is in it, nor the gateway's own wait, so it shows how short of processor time the router is. It is measured
// only while somebody asks.
func (d *Dispatcher) HostDelay(now time.Duration) time.Duration {
	r, ok := d.way.(*routers)
	if !ok || d.layout.HostRouter == 0 || !r.first.up {
		return 0
	}
	t := &r.first.timing
	if t.open {
		return max(max(t.took, now-t.asked)-d.net.ownDelay(), 0)
	}
	if now-t.asked > t.took+timingLife {
		t.took = 0
	}
	if now-t.asked >= timingGap {
		d.now, t.open, t.asked = now, true, now
		r.subscribe(r.first)
	}
	return max(t.took-d.net.ownDelay(), 0)
}
