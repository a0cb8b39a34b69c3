package failover

import "time"

// This file carries a leader's evidence from one of its terms to the next. Each boot of a member
// costs an election, so with one in a crash loop no term lasts as long as the slower verdicts take.

// rememberTermFor is how long after a term its evidence is still of use.
const rememberTermFor = 30 * time.Second

// formerTerm is what this member knew when it last led, and when that ended on the attentive clock.
type formerTerm struct {
	*leadership
	endedAt time.Duration
}

// SetLeading says whether this member leads. Call it at each change of role or
// term: what an earlier term proposed may have been lost.
func (b *Coordinator) SetLeading(leading bool) {
	if b.lead != nil {
		b.lead, b.former = nil, &formerTerm{b.lead, b.detector.Attentive()}
	}
	if !leading {
		return
	}
	b.lead = newLeadership()
	if b.former != nil {
		b.resume(b.former)
		b.former = nil
	}
}

// resume takes up the waits of a former term, but none of its proposals. The time between
// counts against no store, since only a leader is relayed the beats that it misses.
func (b *Coordinator) resume(t *formerTerm) {
	clock := b.detector.Attentive()
	gap := clock - t.endedAt
	b.lead.lags, b.lead.majorityAt, b.lead.lastOpened = t.lags, t.majorityAt, t.lastOpened
	for id, w := range &t.watches {
		w.dropProposal()
		w.since, w.progressAt, w.sourceAt = w.since+gap, w.progressAt+gap, w.sourceAt+gap
		b.lead.watches[id] = w
	}
	for _, s := range b.stores {
		s.closeAt = min(s.closeAt+gap, clock)
	}
}

func (b *Coordinator) forgetFormerTerm() {
	if b.former != nil && b.detector.Attentive()-b.former.endedAt > rememberTermFor {
		b.former = nil
		b.penalties.forget(func(c charge) bool { return c.offence >= offenceSetback })
	}
}
