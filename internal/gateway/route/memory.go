package route

import (
	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// These return the memory that Submit and Receive will need, so that a driver can prefetch a batch's. It must not use it.

type (
	// CellState is the Dispatcher's record of a cell, Job that of a request, and Slot the place that leads to a Job.
	CellState = cellState
	Job       = job
	Slot      = slot[*job]
)

// MemoryOfCell is for a request or a reply.
func (d *Dispatcher) MemoryOfCell(id cell.ID) (*CellState, *cell.Route, *admission.HeardBand) {
	return &d.cells[id], &d.routes[id], d.bands.MemoryOf(id)
}

// SlotOf returns what JobOf will probably read, or nil.
func (d *Dispatcher) SlotOf(attempt uint64) *Slot {
	if d.attempts.len() == 0 {
		return nil
	}
	return d.attempts.inRing(attempt)
}

// JobOf returns nil unless the attempt is open.
func (d *Dispatcher) JobOf(attempt uint64) *Job {
	if j := d.attempts.find(attempt); j != nil {
		return *j
	}
	return nil
}

// Caller returns whom the job is to answer.
func (j *job) Caller() Caller { return j.caller }
