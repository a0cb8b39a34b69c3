package route

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A home may keep a read that awaits a result, and says so with msg.Awaiting. Its silence after that
// is no sign of trouble, so it sets off no probe and does not count as the store's latency.

// onAwaiting leaves an attempt with its home for as long as that keeps it.
func (d *Dispatcher) onAwaiting(j *job, a *attempt) {
	a.kept = true
	if a.id == j.current.id {
		j.current = *a
		d.sleep(j, j.since+msg.AwaitTime-d.now)
	}
}

// renew replaces an attempt that its home is about to drop.
func (d *Dispatcher) renew(j *job) {
	d.attempts.remove(j.current.id)
	j.open = slices.DeleteFunc(j.open, func(a attempt) bool { return a.id == j.current.id })
	d.retry(j)
}

// onAwaiting stops chasing an attempt, and passes its reply back for as long as its home may send one.
func (r *Router) onAwaiting(f *forwarded) {
	f.kept, f.expires = true, r.now+msg.AwaitTime+replyGrace
}
