// Package payment models a payment that credits all of its payees or none, through a force or a restore.
//
// Each cell is one linearizable register, as package spec shows, and each message is handled once and in order. A force
// takes one cell back to any earlier state, and a restore takes them all back to one moment.
//
// Once nothing is under way, no promise is left. The payer is then debited and each payee credited once, or nobody is.
// That holds though the hold which it pays from may end at any time.
// The exception is a force that takes the whole payment from the payer's cell, or the promise from a payee's.
package payment

// rule is one that a test removes. ../README.md says what each is.
type rule int

const (
	promiseBinds rule = iota + 1
	promiseBlocksClose
	paidOnce
	rewoundWaits
	rewoundAsksAgain
	promiseInquires
	inquiryPays
	inquiryWaits
	claimStays
	rewoundPays
	refusalStays
)

type model struct{ without rule }

type phase uint8

const (
	unknown phase = iota
	pending
	paid
	failed
)

type kind uint8

const (
	ask kind = iota + 1
	credit
	release
)

// A message's id is its place among those to one payee. Those from after a force are above all that the force lost.
const perEpoch, ids = 2, 4

// queue has the unsettled messages to a payee, by id.
type queue [ids]kind

type payer struct {
	phase    phase
	queues   [2]queue
	next     uint8
	returned [2]bool
	// rewound says that the payment is from before a force or a restore, and stale that its asks are too.
	rewound, stale bool
	// holdEnded says that the hold of a pending payment has, and spent that its money has gone elsewhere since.
	holdEnded, spent bool
	// refused says that a payee of a pending payment has, and that the payer waits for the other answers.
	refused bool
}

type verdict uint8

const (
	unhandled verdict = iota
	accepted
	rejected
)

type payee struct {
	frozen, closed, promised bool
	credits                  uint8
	verdicts                 [ids]verdict
	// answer is the payer's to an inquiry, on its way. A new ask makes it void.
	answer phase
}

type cells struct {
	payer  payer
	payees [2]payee
}

type world struct {
	cells
	// earlier is where a force or a restore may go back to, and lost what a home that was given up may still send.
	earlier       cells
	saved, forced bool
	lost          [2]queue
	// excused is a ghost.
	excused bool
}

func (m model) sound(w world) bool {
	atRest := true
	m.protocol(w, func(next world) { atRest = atRest && next == w })
	for _, p := range w.payees {
		whole := p.credits == 1 && w.payer.phase == paid || p.credits == 0 && w.payer.phase != paid
		if p.credits > 1 || atRest && (p.promised || !whole && !w.excused) {
			return false
		}
	}
	return true
}

func (m model) steps(w world, visit func(world)) {
	m.protocol(w, visit)
	m.faults(w, visit)
	switch t := w; {
	case w.payer.phase == unknown && !w.forced:
		t.payer.phase = pending
		t.payer.send(ask)
		visit(t)
	case w.payer.phase == pending && (!w.payer.rewound || w.payer.refused || m.without == rewoundWaits):
		t.payer.decide(failed, release)
		visit(t)
	}
	if t := w; w.payer.phase == pending {
		t.payer.holdEnded, t.payer.spent = true, w.payer.holdEnded && m.without == claimStays
		visit(t)
	}
	for i, p := range w.payees {
		t := w
		t.payees[i].frozen = !p.frozen
		visit(t)
		if p.credits == 0 && (!p.promised || m.without == promiseBlocksClose) {
			t = w
			t.payees[i].closed = true
			visit(t)
		}
	}
}

func (m model) faults(w world, visit func(world)) {
	if !w.saved {
		w.earlier, w.saved = w.cells, true
		visit(w)
		return
	} else if w.forced {
		return
	}
	was := w.earlier
	w.forced, w.earlier = true, cells{}
	was.payer.rewound, was.payer.stale, was.payer.next = true, true, perEpoch

	t := w
	t.cells = was
	visit(t)

	t = w
	t.payer, t.lost, t.excused = was.payer, w.payer.queues, was.payer.phase == unknown
	visit(t)

	t = w
	t.payees[0], t.excused = was.payees[0], was.payees[0].verdicts[0] == unhandled
	visit(t)
}

// protocol takes the steps that are sure to be taken in the end.
func (m model) protocol(w world, visit func(world)) {
	for i, p := range w.payees {
		for _, q := range []queue{w.payer.queues[i], w.lost[i]} {
			if id := q.oldest(); id >= 0 && p.verdicts[id] == unhandled {
				t := w
				t.payees[i] = m.receive(p, id, q[id])
				visit(t)
			}
		}
		if id := w.lost[i].oldest(); id >= 0 {
			t := w
			t.lost[i][id] = 0
			visit(t)
		}
		if id := w.payer.queues[i].oldest(); id >= 0 && p.verdicts[id] != unhandled {
			t := w
			t.payer = m.settle(w.payer, i, id, p.verdicts[id])
			visit(t)
		}
		t := w
		t.payees[i] = m.inquire(p, &w.payer, i)
		visit(t)
	}
}

func (q queue) oldest() int {
	for id, k := range q {
		if k != 0 {
			return id
		}
	}
	return -1
}

func (p *payer) send(k kind) {
	p.queues[0][p.next], p.queues[1][p.next] = k, k
	p.next++
}

func (p *payer) decide(end phase, k kind) {
	p.phase, p.holdEnded, p.spent, p.refused = end, false, false, false
	p.send(k)
}

func (m model) settle(p payer, i, id int, v verdict) payer {
	k := p.queues[i][id]
	p.queues[i][id] = 0
	if k == ask && p.phase == pending && v == rejected && m.without != refusalStays {
		p.refused = true
	}
	switch {
	case k == credit:
		p.returned[i] = v == rejected
	case k != ask || p.phase != pending:
	case p.queues != [2]queue{}:
	case p.refused, v == rejected:
		p.decide(failed, release)
	case p.stale && m.without != rewoundAsksAgain:
		p.stale = false
		p.send(ask)
	case p.spent, p.holdEnded && (!p.rewound || m.without == rewoundPays):
		p.decide(failed, release)
	default:
		p.decide(paid, credit)
	}
	return p
}

func (m model) receive(p payee, id int, k kind) payee {
	for earlier := range id { // What has been passed over is never handled.
		if p.verdicts[earlier] == unhandled {
			p.verdicts[earlier] = rejected
		}
	}
	takes := true
	switch {
	case k == credit:
		p, takes = m.pay(p)
	case k == release:
		p.promised = false
	case p.promised, p.credits > 0:
		p.answer = unknown
	default:
		takes = !p.frozen && !p.closed
		p.promised, p.answer = takes, unknown
	}
	p.verdicts[id] = rejected
	if takes {
		p.verdicts[id] = accepted
	}
	return p
}

func (m model) pay(p payee) (_ payee, taken bool) {
	p.promised = false
	switch {
	case p.credits > 0 && m.without != paidOnce:
	case p.closed, p.frozen && m.without == promiseBinds:
		return p, false
	default:
		p.credits++
	}
	return p, true
}

// inquire has a payee with a promise ask the payer, or hear the answer.
func (m model) inquire(p payee, from *payer, i int) payee {
	answer := p.answer
	p.answer = unknown
	switch underWay := from.phase == pending || from.phase == paid && from.queues[i] != (queue{}); {
	case !p.promised || m.without == promiseInquires:
	case answer == paid && m.without != inquiryPays:
		p, _ = m.pay(p)
	case answer != unknown:
		p.promised = false
	case underWay && m.without != inquiryWaits:
	case from.phase == paid && !from.returned[i]:
		p.answer = paid
	default:
		p.answer = failed
	}
	return p
}
