package outbox

import (
	"slices"

	"github.com/ferrowise/cellgate"
)

// undoLog has what the memory held before the changes since BeginWrite.
type undoLog struct {
	on      bool
	summary summary
	queues  []savedQueue
	cursors []savedCursor
}

type savedQueue struct {
	at  *queue
	was queue
}

type savedCursor struct {
	from cellgate.Cell
	was  ID
}

// BeginWrite does the work of that method of a [cellgate.Undoer].
func (o *Outbox) BeginWrite() { o.undo.on, o.undo.summary = true, o.summary }

// EndWrite may undo all that calls of Send, Receive and Settle have done to the Outbox since BeginWrite, however they ended.
func (o *Outbox) EndWrite(undo bool) {
	u := &o.undo
	if undo {
		o.summary = u.summary
		for _, q := range slices.Backward(u.queues) {
			*q.at = q.was
		}
		for _, c := range slices.Backward(u.cursors) {
			o.cursors[c.from] = c.was
		}
	}
	o.owed.endWrite(undo)
	o.loads.endWrite(undo)
	clear(u.queues)
	*u = undoLog{queues: u.queues[:0], cursors: u.cursors[:0]}
}

// DryRun calls write, and then undoes it. It is for a [cellgate.Preloader], whose changes to the state are dropped.
func (o *Outbox) DryRun(write func()) {
	o.BeginWrite()
	defer o.EndWrite(true)
	write()
}

// changeQueue returns a queue that is about to change.
func (o *Outbox) changeQueue(w way) *queue {
	q := o.queue(w)
	if o.undo.on {
		o.undo.queues = append(o.undo.queues, savedQueue{q, *q})
	}
	return q
}

// cacheCursor notes the last id handled in lane 0 from a cell.
func (o *Outbox) cacheCursor(from cellgate.Cell, last ID) {
	if o.undo.on {
		o.undo.cursors = append(o.undo.cursors, savedCursor{from, o.cursors[from]})
	}
	o.cursors[from] = last
}
