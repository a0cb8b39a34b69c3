package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

// A refused job that stays on the same route pauses before its next attempt.
const (
	firstPause = 40 * time.Millisecond
	maxPause   = 800 * time.Millisecond
)

func (r *Router) onReply(from cell.NodeID, m *msg.Reply) {
	r.board.Hear(r.now, m.Bulletins...)
	if m.Route != nil {
		r.learn(*m.Route)
	}
	j := r.attempts[m.ID]
	if j == nil {
		return
	}
	i := slices.IndexFunc(j.open, func(a attempt) bool { return a.id == m.ID })
	a := j.open[i]
	if a.store != from {
		return
	}

	wasCurrent := a.id == j.current.id
	if wasCurrent {
		j.current = attempt{}
	}
	delete(r.attempts, a.id)
	if refusal(m.Status) || m.Status == msg.Done {
		j.open = slices.Delete(j.open, i, i+1)
	} else {
		j.open[i].sealed = true
	}

	switch {
	case m.Status == msg.Done:
		if wasCurrent && !j.held {
			r.sample(j, from)
		}
		r.onResult(j, a, m.Body)
	case r.outlived(j.Request) && !j.inDoubt():
		r.finish(j, r.refuse(j, StaleEpoch))
	case j.verdict != nil:
		r.conclude(j, *j.verdict)
	case wasCurrent:
		r.onSetback(j, a, m.Status)
	}
}

// refusal lists the statuses that mean "not appended". Any other leaves doubt.
func refusal(s msg.Status) bool {
	return s == msg.Stale || s == msg.Behind || s == msg.Unavailable || s == msg.Overloaded
}

func (r *Router) onResult(j *job, a attempt, body []byte) {
	answer := Answer{Outcome: Served, Epoch: a.epoch, Store: a.store, Body: body}
	lasting := !j.Write || r.cfg.Lasting(body)
	if j.inquires(a) {
		if original, ok := j.doubted(); ok && lasting {
			answer.Epoch, answer.Store = original.epoch, original.store
		} else {
			answer = r.refuse(j, StaleEpoch)
		}
	}
	if lasting {
		r.finish(j, answer)
		return
	}
	// An attempt of an earlier epoch is either beneath this one in the log,
	// where it would have left its result under the key, or fenced out. One of
	// the same epoch may still be on its way.
	j.open = slices.DeleteFunc(j.open, func(o attempt) bool {
		if o.epoch < a.epoch && o.id != j.current.id {
			delete(r.attempts, o.id)
			return true
		}
		return false
	})
	switch {
	case j.inFlight():
		// The newer attempt decides.
	case a.id <= j.mergedAfter:
		// The result may have stopped being true before the newest caller came.
		r.retry(j)
	default:
		r.conclude(j, answer)
	}
}

// onSetback handles the failure of the attempt that a job was waiting for.
func (r *Router) onSetback(j *job, a attempt, status msg.Status) {
	j.refusal = Unavailable
	if status == msg.Overloaded {
		j.refusal = Overloaded
	}
	store, epoch := target(r.cells[j.Cell].route)
	switch {
	case status == msg.Overloaded && !j.held && !j.inDoubt():
		// Retrying would turn overload into a storm. The burst that a switch
		// releases is different: it is of this gateway's making, and passes.
		r.conclude(j, r.refuse(j, Overloaded))
	case store != a.store || epoch != a.epoch:
		r.retry(j)
	default:
		if status != msg.Overloaded {
			r.markHeld(j)
			r.ask(j.Cell)
		}
		r.sleep(j, r.jitter(backoff(firstPause, j.setbacks, maxPause)))
		j.setbacks++
	}
}
