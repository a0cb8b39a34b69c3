package route

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A refused job that stays on the same route pauses before its next attempt.
const (
	firstPause = 40 * time.Millisecond
	maxPause   = 800 * time.Millisecond
)

// queuedFor is how long an attempt is left alone once its store has said that it is queued.
const queuedFor = 3 * time.Second

func (d *Dispatcher) onReply(from cell.NodeID, m *msg.Reply) {
	j := d.JobOf(m.ID)
	if j == nil {
		d.hearPair(m)
		if home := d.routes[m.Cell].Home; home != 0 && m.Route == nil {
			d.bands.Hear(d.now, home, m) // In a storm, most replies may be to callers who have gone.
		}
		return
	}
	i := slices.IndexFunc(j.open, func(a attempt) bool { return a.id == m.ID })
	a := j.open[i]
	if a.hop != from {
		return
	}

	d.bands.Hear(d.now, a.store, m)
	wasCurrent := a.id == j.current.id
	switch m.Status {
	case msg.Queued:
		j.resendFrom = d.now + queuedFor
		return
	case msg.Awaiting:
		d.onAwaiting(j, &j.open[i])
		return
	}
	if wasCurrent {
		j.current = attempt{}
	}
	d.attempts.remove(a.id)
	if refusal(m.Status) || m.Status == msg.Done {
		j.open = slices.Delete(j.open, i, i+1)
	} else {
		j.open[i].sealed = true
	}

	// A result that is not recorded under the key may have stopped being true. The attempt then counts as refused.
	outdated := m.Shared && !d.cfg.Lasting(m.Body)
	j.alone = j.alone || outdated
	switch {
	case m.Status == msg.Done && !outdated:
		if wasCurrent && !j.held && !a.kept {
			d.noteLatency(d.link(a.store), d.now-j.since)
			if j.AtStandby {
				d.nearness.noteReadTime(d.link(a.store).site, d.now-j.since)
			}
		}
		d.onResult(j, a, m)
	case d.outlived(j.Request) && !j.inDoubt():
		d.finish(j, d.refuse(j, StaleEpoch))
	case j.verdict != nil:
		d.conclude(j, *j.verdict)
	case wasCurrent && a.home != 0 && j.Events:
		d.onFollowerSetback(j, a.store, m.Status)
	case wasCurrent && a.home != 0:
		d.onStandbySetback(j, d.link(a.store), m.Status)
	case wasCurrent && m.TooLarge:
		d.conclude(j, d.refuse(j, TooLarge))
	case wasCurrent && m.Quarantined:
		d.conclude(j, d.refuse(j, Quarantined))
	case wasCurrent && m.DiskFull:
		d.conclude(j, d.refuse(j, DiskFull))
	case wasCurrent && m.Status == msg.NoHistory:
		d.conclude(j, d.refuse(j, NoHistory))
	case wasCurrent && outdated:
		d.retry(j)
	case wasCurrent:
		d.onSetback(j, a, m.Status)
	}
}

// refusal lists the statuses that mean "not appended". Any other leaves doubt.
func refusal(s msg.Status) bool {
	return s == msg.Stale || s == msg.Behind || s == msg.Unavailable || s == msg.Overloaded || s == msg.AskHome || s == msg.NoHistory
}

func (d *Dispatcher) onResult(j *job, a attempt, m *msg.Reply) {
	answer := Answer{Outcome: Served, Epoch: a.epoch, Store: a.store, SiteNumber: m.SiteNumber, Body: m.Body}
	if m.Route != nil {
		// The cell serves jointly, and may never open in the epoch that was predicted.
		answer.Epoch = min(a.epoch, max(a.known, m.Route.Epoch))
	}
	if a.home != 0 {
		answer.Store, answer.SiteNumber, answer.Standby = a.home, 0, a.store
		d.link(a.store).rest.strikes = 0
	}
	answer.Shared = m.Shared
	if m.Quarantined {
		answer = d.refuse(j, Quarantined)
	}
	lasting := !m.Quarantined && (!j.Write || d.cfg.Lasting(m.Body))
	if j.inquires(a) {
		switch original, ok := j.doubted(); {
		case !ok || !lasting:
			answer = d.refuse(j, StaleEpoch)
		case m.Predates && !original.mayBeOvertaken(m.Route):
			answer.Epoch, answer.Store = original.epoch, original.store
			if original.store != a.store {
				answer.SiteNumber = 0
			}
		default:
			// Another call with the same key may have made this result, in a later epoch.
			// Only the stamped attempt's own reply can now tell.
			j.current = attempt{}
			d.conclude(j, d.refuse(j, Unknown))
			return
		}
	}
	if j.OnlyRepeat && !lasting && answer.Outcome == Served {
		answer = d.refuse(j, NoRepeat)
	}
	if lasting || j.OnlyRepeat {
		d.finish(j, answer)
		return
	}
	// This result, such as "no such account", was not recorded under the key, so other attempts may still
	// matter. One of an earlier epoch does not: either it is earlier in the log, and this result would have
	// been its replay, or the fence will refuse it. One of the same epoch may still be on its way.
	// So may one of the plan's epoch, since a next home that serves jointly takes both.
	j.open = slices.DeleteFunc(j.open, func(o attempt) bool {
		ofPlan := o.store == a.store && o.epoch.Opening() == a.epoch
		if o.epoch < a.epoch && !ofPlan && o.id != j.current.id {
			d.attempts.remove(o.id)
			return true
		}
		return false
	})
	if !j.inFlight() {
		d.conclude(j, answer)
	} else if answer.Outcome == Served { // The newer attempt decides, unless it is refused.
		answer.Body = bytes.Clone(answer.Body)
		j.result = new(answer)
	}
}

// mayBeOvertaken reports whether the log has, under an attempt's epoch, writes that may have been served in a later one.
// Those are the early writes of a plan that has opened. It has not if an answer comes with the route of the very next plan.
func (a attempt) mayBeOvertaken(answered *cell.Route) bool {
	return a.inMove && (answered == nil || answered.Epoch != a.epoch.Opening())
}

// onSetback handles the failure of the attempt that a job was waiting for.
func (d *Dispatcher) onSetback(j *job, a attempt, status msg.Status) {
	j.refusal = Unavailable
	if status == msg.Overloaded {
		j.refusal = Overloaded
	}
	store, epoch := d.targetOf(j)
	switch {
	case status == msg.Overloaded && !j.held && !j.Urgent && !j.inDoubt():
		// Retrying would turn overload into a storm. A request that was held through a move is retried, since the
		// burst that a move releases is short.
		d.conclude(j, d.refuse(j, Overloaded))
	case store != a.store || epoch != a.epoch:
		d.retry(j)
	case status == msg.Unknown && a.hop != a.store && j.setbacks == 0:
		j.setbacks++ // A router that has lost its next hop has already chosen another.
		d.retry(j)
	default:
		if status != msg.Overloaded {
			d.markHeld(j)
			d.way.ask(j.Cell)
		}
		d.sleep(j, d.jitter(backoff(firstPause, j.setbacks, maxPause)))
		j.setbacks++
	}
}
