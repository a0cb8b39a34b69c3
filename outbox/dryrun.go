package outbox

import "slices"

// undoLog has what a DryRun has changed in memory, beyond the summary and a cursor.
type undoLog struct {
	on     bool
	queues []savedQueue
}

type savedQueue struct {
	at  *queue
	was queue
}

// DryRun calls write, and then undoes all that its calls of Send, Receive and Settle have done to the Outbox, however
// they ended. It is for a [cellgate.Preloader], whose changes to the state are dropped.
func (o *Outbox) DryRun(write func()) {
	defer o.endDryRun(o.summary)
	o.undo.on = true
	write()
}

func (o *Outbox) endDryRun(was summary) {
	u := &o.undo
	u.on, o.summary = false, was
	for _, q := range slices.Backward(u.queues) {
		*q.at = q.was
	}
	clear(u.queues)
	u.queues = u.queues[:0]
}

// changeQueue returns a queue that is about to change.
func (o *Outbox) changeQueue(w way) *queue {
	q := o.queue(w)
	if o.undo.on {
		o.undo.queues = append(o.undo.queues, savedQueue{q, *q})
	}
	return q
}
