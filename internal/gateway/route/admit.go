package route

import (
	"hash/crc32"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Past its limit a cell has a reserve of 1/reserveShare more, of which one account may have 1/reserveShare.
// So an account that fills its cell leaves room for the others.
const reserveShare = 8

// admit decides whether a new request for the cell may wait, and whether that is in the reserve.
func (d *Dispatcher) admit(c *cellState, account uint32) (ok, inReserve bool) {
	reserve := d.cfg.Limits.PerCell / reserveShare
	inReserve = c.waiting >= d.cfg.Limits.PerCell
	if d.stats.Waiting >= d.cfg.Limits.Total ||
		inReserve && (account == 0 || c.waiting >= d.cfg.Limits.PerCell+reserve || d.inReserve[account] >= reserve/reserveShare) {
		d.stats.Full++
		return false, false
	}
	if inReserve {
		d.inReserve[account]++
	}
	return true, inReserve
}

// release undoes admit.
func (d *Dispatcher) release(j *job) {
	d.cells[j.Cell].waiting--
	d.stats.Waiting--
	if account := j.Party.Account; j.inReserve {
		d.inReserve[account]--
		if d.inReserve[account] == 0 {
			delete(d.inReserve, account)
		}
	}
}

// sheds decides whether a job is shed in place of being sent. Its attempt is given the width of the band that it has passed.
// Only a new request is shed: work that has been accepted is finished.
func (d *Dispatcher) sheds(j *job, l *link, m *msg.Request) (shed bool) {
	if j.sent || j.held || j.Urgent {
		return false
	}
	m.Shed, shed = d.bands.Judge(d.now, l.store, m, func(hot bool) uint8 {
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
