package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// place is a job's entry in a link's queue. It is void once the job has another, or none.
type place struct {
	d     *Dispatcher
	job   *job
	store cell.NodeID
	epoch cell.Epoch
}

// wait queues a job for the window. Its callers' deadlines are kept by review.
func (d *Dispatcher) wait(j *job, store cell.NodeID, epoch cell.Epoch) {
	j.place, j.since = &place{d, j, store, epoch}, d.now
	d.enqueue(d.link(store), j.Cell, j.Cost, never, d.callersPatience(j), j.place)
	d.sleep(j, minPatience)
}

// chaseQueued looks into a next hop that takes nothing. Those who have attempts there may be long gone.
func (d *Dispatcher) chaseQueued(j *job) {
	if l := d.link(j.place.store); d.stalled(l) {
		d.way.overdue(l, j.since)
		d.way.ask(j.Cell)
	}
	d.sleep(j, minPatience)
}

// refusal is the outcome for a job whose time runs out in the queue. It is put down to
// load only if the next hop is at work, and the job has not spent its time on a switch.
func (p *place) refusal() Outcome {
	if p.job.held || p.d.stalled(p.d.link(p.store)) {
		return Unavailable
	}
	return Overloaded
}

func (p *place) launch(*link, admission.Backlog) {
	d, j := p.d, p.job
	// If the route has just changed, rerouted is on its way to this job.
	if store, epoch := d.targetOf(j); j.place == p && store == p.store && epoch == p.epoch {
		j.place, j.refusal = nil, Unavailable
		d.send(j, store, epoch)
	}
}

func (p *place) leaves(l *link, _ time.Duration, overdue bool) bool {
	d, j := p.d, p.job
	if j.place != p {
		return true
	}
	if store, epoch := d.targetOf(j); !overdue || store != p.store || epoch != p.epoch {
		return false
	}
	j.place = nil
	d.onSetback(j, attempt{store: p.store, epoch: p.epoch}, d.shed(l))
	return true
}
