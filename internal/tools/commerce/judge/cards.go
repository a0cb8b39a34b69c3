package judge

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// step is something that happened to an account of a card market, at one moment.
type step struct {
	at   moment
	name string
	// run changes the model as the step would, and reports whether that gives the answer which was seen.
	run func(*model) bool
	// A step that only looks changes nothing. One that is optional may never have happened.
	looks, optional bool
}

// judgeCards demands that money arrives once, and that each account's answers are those of the model in some order.
func (m *market) judgeCards() {
	credits := map[string]int{}
	for _, a := range m.accounts {
		a.readResults()
	}
	for _, a := range m.accounts {
		a.checkOrder(slices.Concat(a.writeSteps(), a.releaseSteps(), a.readSteps()), credits)
	}
	for _, a := range m.accounts {
		for _, w := range a.writes {
			if w.Op != commerce.Transfer || !w.applied() {
				continue
			}
			m.Transfers++
			if credits[w.Key] != 1 {
				m.violate(ArrivesOnce, "%s was credited or returned %d times", w, credits[w.Key])
			}
		}
	}
}

func (a *account) writeSteps() (steps []step) {
	for _, w := range a.writes {
		if w.applied() || w.result.Status == client.Declined {
			got := w.result
			got.Entry.Time, got.Entry.Caller, got.Hold.SecondsLeft = time.Time{}, "", 0
			steps = append(steps, step{at: w.at, name: describe(w.told), looks: !w.applied(), run: func(m *model) bool { return m.write(&w.Request) == got }})
		}
	}
	return steps
}

// releaseSteps has one for all the attempts at a hold's release.
func (a *account) releaseSteps() (steps []step) {
	first := map[string]int{}
	for _, c := range a.calls {
		if c.Op != commerce.Release || !c.Answer.OK() && !c.Answer.Unknown() {
			continue
		}
		if _, sent := first[c.Key]; !sent {
			first[c.Key] = len(steps)
			steps = append(steps, step{at: between(never, never), name: describe(c), optional: true, run: func(m *model) bool { return m.release(c.Key) != nil }})
		}
		s, got := &steps[first[c.Key]], client.Hold{}
		s.at.from = min(s.at.from, c.Sent)
		if c.Answer.OK() && a.decode(c, &got) {
			s.optional, s.at.until = false, min(s.at.until, c.Received)
			steps = append(steps, step{at: during(c), name: describe(c), looks: true, run: func(m *model) bool { return got.Status != client.HoldOpen && m.shows(got) }})
		}
	}
	return steps
}

func (a *account) readSteps() (steps []step) {
	look := func(c *commerce.Call, fits func(*model) bool) {
		steps = append(steps, step{at: during(c), name: describe(c), looks: true, run: fits})
	}
	answered(a, func(c *commerce.Call, got client.Account) {
		look(c, func(m *model) bool { return got == m.account(c.InPocket) })
	}, commerce.ReadAccount)
	answered(a, func(c *commerce.Call, got struct{ Pockets []client.Account }) {
		look(c, func(m *model) bool {
			return slices.EqualFunc(got.Pockets, commerce.CardPockets[:], func(l client.Account, pocket string) bool { return l == m.account(pocket) })
		})
	}, commerce.ReadPockets)
	answered(a, func(c *commerce.Call, got struct{ Holds []client.Hold }) {
		look(c, func(m *model) bool { return m.showsOpen(c.InPocket, got.Holds) })
	}, commerce.ReadHolds)
	return steps
}

// creditSteps checks that the final ledgers add up, and has a step for each entry that another cell has caused. It counts those by key.
func (a *account) creditSteps(credits map[string]int) (steps []step) {
	previous := map[string]client.Entry{}
	answered(a, func(c *commerce.Call, p page) {
		for _, e := range p.Entries {
			before, w := previous[c.InPocket], a.byKey[e.Key]
			previous[c.InPocket] = e
			a.Entries++
			switch {
			case e.Version != before.Version+1 || e.Balance != before.Balance+e.Amount || w == nil || !w.applied() || !explains(w, a.id, c.InPocket, e):
				a.violate(TrueLedger, "nobody asked for %+v of %s, pocket %q, after %+v", e, a.id, c.InPocket, before)
			case e.Kind == client.KindTransferIn || e.Kind == client.KindTransferReturn:
				credits[e.Key]++
				a.Counts[string(e.Kind)]++
				steps = append(steps, step{at: between(w.at.from, never), name: "the credit of " + w.String(), run: func(m *model) bool { return m.credit(c.InPocket, e) }})
			}
		}
	}, commerce.ReadEntries)
	return steps
}

// explains reports whether a write that was applied can have made an entry in a ledger.
func explains(w *write, id, pocket string, e client.Entry) bool {
	own := w.Account == id && w.InPocket == pocket
	switch e.Kind {
	case client.KindTransferIn:
		return w.Op == commerce.Transfer && w.To == id && w.Pocket == pocket && e.Amount == w.Amount &&
			e.Counterparty == w.Account && e.CounterpartyPocket == w.InPocket && currencyOf(pocket) == currencyOf(w.InPocket)
	case client.KindTransferReturn:
		return w.Op == commerce.Transfer && own && e.Amount == w.Amount
	case client.KindMoveIn:
		return w.Op == commerce.Move && w.Account == id && w.To == pocket && e.Amount == credited(&w.Request)
	}
	return own && e == w.result.Entry
}

func (a *account) checkOrder(steps []step, credits map[string]int) {
	s := search{steps: append(steps, a.creditSteps(credits)...), tried: map[string]bool{}}
	if !s.from(newModel(a.id), make([]bool, len(s.steps))) {
		a.violate(OneOrder, "no order of the requests to %s explains %s", a.id, s.stuck)
	}
}

// search looks for an order of steps, depth first. A general checker of linearizability would try each subset of the
// reads that a failover has held up together. This one takes a step that only looks as soon as it fits, which loses no order.
type search struct {
	steps []step
	tried map[string]bool
	// stuck describes where it got furthest, with so many steps taken.
	stuck    string
	furthest int
}

// deadline returns the step that must happen soonest, or nil if all have that must.
func (s *search) deadline(done []bool) (first *step) {
	for i := range s.steps {
		if t := &s.steps[i]; !done[i] && !t.optional && (first == nil || t.at.until < first.at.until) {
			first = t
		}
	}
	return first
}

func (s *search) from(m *model, done []bool) bool {
	first := s.deadline(done)
	for took := true; took && first != nil; first = s.deadline(done) {
		took = false
		for i, t := range s.steps {
			if !done[i] && t.looks && t.at.from <= first.at.until && t.run(m.clone()) {
				done[i], took = true, true
			}
		}
	}
	if first == nil {
		return true
	}
	if !s.arrives(m, done, first) {
		return false
	}
	for i, t := range s.steps {
		if done[i] || t.looks || t.at.from > first.at.until {
			continue
		}
		next, more := m.clone(), slices.Clone(done)
		more[i] = true
		if t.run(next) && s.from(next, more) {
			return true
		}
	}
	return false
}

// arrives notes a point of the search, and reports whether it is new.
func (s *search) arrives(m *model, done []bool, first *step) bool {
	state, taken := m.String(), 0
	key := append(make([]byte, len(done)), state...)
	for i := range done {
		if done[i] {
			key[i], taken = 1, taken+1
		}
	}
	if s.tried[string(key)] {
		return false
	}
	s.tried[string(key)] = true
	if taken >= s.furthest {
		s.furthest, s.stuck = taken, first.name+", when it stood at "+state
	}
	return true
}
