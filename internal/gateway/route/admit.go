package route

import (
	"hash/crc32"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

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

// markHeld notes that a job has met a switch.
func (d *Dispatcher) markHeld(j *job) {
	if j.held {
		return
	}
	j.held = true
	d.stats.Held++
}
