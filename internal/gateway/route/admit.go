package route

import (
	"hash/crc32"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// mergeAge is how long a write takes in equal ones. Without it, a client
// that keeps retrying could keep one job and its attempts alive for ever.
const mergeAge = 5 * time.Second

// admit decides whether a new request for the cell may wait.
func (d *Dispatcher) admit(c *cellState) bool {
	if c.waiting >= d.cfg.Limits.PerCell || d.stats.Waiting >= d.cfg.Limits.Total {
		d.stats.Full++
		return false
	}
	return true
}

// sheds decides whether a job is shed in place of being sent. Its attempt is given the width of the band that it has passed.
// Only a new request is shed: work that has been accepted is finished.
func (d *Dispatcher) sheds(j *job, l *link, m *msg.Request) (shed bool) {
	if j.sent || j.held || j.Urgent {
		return false
	}
	m.Shed, shed = d.bands.Judge(d.now, l.store, j.Cell, m.Class(), func(hot bool) uint8 {
		if hot && !j.Keyed {
			return uint8(d.rand.Uint32()) // All reads of one hot account have the same body.
		}
		// The body names the account and the key, so a repeat meets the same verdict at every gateway.
		return uint8(crc32.ChecksumIEEE(j.Body))
	})
	return shed
}

// mergeKey is a Request without the caller's patience. The body names the account.
type mergeKey struct {
	body    string
	stamped bool
	stamp   uint64
}

func keyOf(req Request) mergeKey {
	return mergeKey{string(req.Body), req.Stamped, uint64(req.Stamp)}
}

// maybeMerge adds the waiter to an equal write that is held for a switch, so
// that clients' retries do not multiply the work that meets the new home.
func (d *Dispatcher) maybeMerge(req Request, w waiter) bool {
	if !req.Keyed || d.routes[req.Cell].State.Active() || d.outlived(req) {
		return false
	}
	j := d.mergeable[keyOf(req)]
	if j == nil || j.Cell != req.Cell || j.verdict != nil || d.now-j.arrived > mergeAge {
		return false
	}
	w.joinedAfter = d.lastAttempt
	j.waiters = append(j.waiters, w)
	d.reviewBy(j, w.deadline)
	d.stats.Merged++
	return true
}

// markHeld notes that a job has met a switch.
func (d *Dispatcher) markHeld(j *job) {
	if j.held {
		return
	}
	j.held = true
	d.stats.Held++
	if j.Keyed {
		d.mergeable[keyOf(j.Request)] = j
	}
}
