package partial

// mending follows one payment through several restores, each of which may come before `resend` has finished. A restore is
// sound, or takes either cell or both back to any state since the last one, or gives the payer's up.
// When nothing is left to do, the payee must have the amount once if the payer has parted with it, and otherwise not at all.
// The payee may have closed before the first restore, and then nothing can be booked there.
type mending struct{ without rule }

const maxRestores = 4

// era numbers the clusters from 1, and stands for the time. Zero is never.
type era int8

type status int8

const (
	unsent status = iota
	pending
	completed
	declined
)

// payer has the payment's key. Its message is named by the era of the debit.
type payer struct {
	status status
	at     era
	// withdrawn says that a correction has taken the amount, for a stray that stands.
	withdrawn bool
}

// payee has the credits, by the era of their messages, and the corrections that have been booked.
type payee struct {
	credited [maxRestores + 2]bool
	// deposited says that a deposit stands for the credit. Each has a key of its own, so one can follow another that was taken back.
	deposited bool
	// withdrawn is by the correction's key.
	withdrawn [maxRestores + 1]bool
	closed    bool
}

// past is the states that a cell has had in this era. The last is its present one.
type past[S comparable] struct {
	states [maxRestores + 5]S
	last   int8
	// lostAfter is what the cell knows of the restores that have cut it short.
	lostAfter era
}

func (p *past[S]) now() S { return p.states[p.last] }

func (p *past[S]) change(f func(*S)) {
	p.states[p.last+1] = p.now()
	p.last++
	f(&p.states[p.last])
}

// restored is the cell at one of its states. Any but the last makes it a lost cell.
func (p *past[S]) restored(state int8, ending era, without rule) (next past[S]) {
	next.states[0] = p.states[state]
	if without != lossTravels {
		next.lostAfter = p.lostAfter
	}
	if state < p.last && (next.lostAfter == 0 || without == earliestLoss) {
		next.lostAfter = ending
	}
	return next
}

type books struct {
	era   era
	payer past[payer]
	payee past[payee]
}

func firstBooks() books { return books{era: 1} }

func (m mending) steps(b books, visit func(books)) {
	m.work(b, visit)
	if t := b; b.era == 1 && !b.payee.now().closed {
		t.payee.change(func(p *payee) { p.closed = true })
		visit(t)
	}
	for i := int8(0); i <= b.payer.last && b.era <= maxRestores; i++ {
		for j := range b.payee.last + 1 {
			visit(books{b.era + 1, b.payer.restored(i, b.era, m.without), b.payee.restored(j, b.era, m.without)})
		}
	}
	for j := int8(0); j <= b.payee.last && b.era <= maxRestores; j++ {
		visit(books{b.era + 1, past[payer]{lostAfter: 1}, b.payee.restored(j, b.era, m.without)})
	}
}

// work visits the steps of the cells and of `resend`.
func (m mending) work(b books, visit func(books)) {
	atPayer := func(f func(*payer)) { t := b; t.payer.change(f); visit(t) }
	atPayee := func(f func(*payee)) { t := b; t.payee.change(f); visit(t) }
	switch debit, ledger := b.payer.now(), b.payee.now(); {
	case debit.status == unsent:
		atPayer(func(p *payer) { *p = payer{status: pending, at: b.era} })
		atPayer(func(p *payer) { *p = payer{status: declined, at: b.era} })
	case debit.status == pending && !ledger.credited[debit.at] && ledger.closed:
		atPayer(func(p *payer) { p.status = declined }) // A return leaves the money as a decline does.
	case debit.status == pending && !ledger.credited[debit.at]:
		atPayee(func(p *payee) { p.credited[debit.at] = true })
	case debit.status == pending:
		atPayer(func(p *payer) { p.status = completed })
	case ledger.closed:
		if debit.status != completed && !debit.withdrawn && b.payer.lostAfter != 0 && ledger.creditsSince(b.payer.lostAfter) > 0 && m.without != strayStands {
			atPayer(func(p *payer) { p.withdrawn = true })
		}
	case b.payer.lostAfter != 0 || b.payee.lostAfter != 0:
		m.mend(b, atPayee)
	}
}

// mend compares the payee's ledger with the payer's key, once that has a result.
func (m mending) mend(b books, book func(func(*payee))) {
	debit, ledger, strays := b.payer.now(), b.payee.now(), 0
	since := debit.at
	if b.payer.lostAfter != 0 {
		strays = ledger.creditsSince(b.payer.lostAfter)
		if m.without != searchFromLoss {
			since = min(since, b.payer.lostAfter)
		} else if debit.status == completed {
			strays = ledger.creditsSince(since) // One search finds both.
		}
	}
	if debit.status == completed {
		n := ledger.creditsSince(since)
		if lacks := n == 0 || ledger.withdrawn[n-1] && m.without != withdrawnIsGone; lacks && !ledger.deposited {
			book(func(p *payee) { p.deposited = true })
		}
		if !ledger.deposited || m.without == depositStands {
			strays--
		}
	} else if ledger.deposited && m.without != depositTakenBack {
		book(func(p *payee) { p.deposited = false })
	}
	if m.without == keyForEachStray {
		strays = min(strays, 1)
	}
	for key := range strays {
		if !ledger.withdrawn[key] {
			book(func(p *payee) { p.withdrawn[key] = true })
			return
		}
	}
}

func (p payee) creditsSince(e era) int { return count(p.credited[e:]...) }

func count(facts ...bool) (n int) {
	for _, holds := range facts {
		if holds {
			n++
		}
	}
	return n
}

func (m mending) sound(b books) bool {
	finished, ledger := true, b.payee.now()
	m.work(b, func(books) { finished = false })
	balance := ledger.creditsSince(0) + count(ledger.deposited) - count(ledger.withdrawn[:]...)
	return !finished || balance == count(b.payer.now().status == completed, b.payer.now().withdrawn)
}
