package route

import (
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// cellTurn is how often a cell is sent a write, whatever its store sheds.
const cellTurn = time.Second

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
	exempt := j.Write && d.takeTurn(j.Cell)
	if shed && exempt {
		m.Shed = 0 // It stands for no others.
		return false
	}
	return shed
}

// takeTurn reports whether a write is its cell's first in one of this gateway's periods. No band stops that one, or a
// wide band could leave a cell with few callers without any write. The period grows with the number of gateways, so
// that together they let in about one in cellTurn for each cell, however many are asked for.
func (d *Dispatcher) takeTurn(id cell.ID) bool {
	c := &d.cells[id]
	if d.now < c.turnAt {
		return false
	}
	period := cellTurn * time.Duration(max(d.layout.Callers*len(d.layout.Topology.SiteNames), 1))
	// Each gateway's periods begin at another time for each cell, or the turns would come all at once.
	first := time.Duration(rand.NewPCG(d.cfg.Seed, uint64(id)).Uint64() % uint64(period))
	c.turnAt = d.now + period - (d.now+period-first)%period
	return d.now >= first
}

// markHeld notes that a job has met a switch.
func (d *Dispatcher) markHeld(j *job) {
	if j.held {
		return
	}
	j.held = true
	d.stats.Held++
}
