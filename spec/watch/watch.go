// Package watch models a transfer whose caller learns of its credit from the payee's cell, before the payer's has heard.
//
// Each cell is one linearizable register, as package spec shows. Once any caller has been told "completed", no request that
// begins later may be told that the transfer is pending, by its status or by a declined close. And nobody is told of an
// ending that the ledgers do not have.
package watch

// rule is one that a test removes. ../README.md says what each is.
type rule int

const (
	onlyWatched rule = iota + 1
	statusAsks
	silenceRefuses
	closeRefuses
	returnAtPayer
	rejectionNoted
)

type model struct{ without rule }

type status uint8

const (
	pending status = iota
	completed
	returned
	// refused is an answer that says nothing.
	refused
)

type stage uint8

const (
	idle stage = iota
	// A wait, a lookup or a close has begun, and is on its way to the payer's cell.
	waitSent
	lookupSent
	closeSent
	// The payer's cell has answered, and the gateway asks the payee's.
	waitAsks
	lookupAsks
	// The gateway waits at the payer's cell.
	waitFallsBack
	// The answer is on its way to the caller.
	answered
)

type call struct {
	stage  stage
	answer status
	// late is a ghost: it began after some caller had been told of an ending.
	late bool
}

type world struct {
	watched bool
	// atPayee is the verdict, and atPayer what the payer's cell has settled. A message or its acknowledgement may take any time.
	atPayee, atPayer status
	// noted says that the payee's row of rejections reaches the message. Without it, that cell takes a handled one for paid.
	noted bool
	calls [3]call
	// These are ghosts.
	told, wrong bool
}

func (w world) sound() bool { return !w.wrong }

func (m model) steps(w world, visit func(world)) {
	switch t := w; {
	case w.atPayee == pending:
		t.atPayee = completed
		visit(t)
		t.atPayee, t.noted = returned, m.without != rejectionNoted
		visit(t)
	case w.atPayer == pending:
		t.atPayer = w.atPayee
		visit(t)
	}
	for i, c := range w.calls {
		goTo := func(next stage, answer status) {
			t := w
			t.calls[i] = call{next, answer, c.late || c.stage == idle && w.told}
			visit(t)
		}
		if c.stage == answered {
			visit(w.tell(i))
		} else {
			m.advance(w, c.stage, goTo)
		}
	}
}

// advance takes a call one step. A cell that is asked may always fail to answer.
func (m model) advance(w world, from stage, goTo func(stage, status)) {
	unsettled, verdict := w.atPayer == pending, w.atPayee
	if verdict == returned && !w.noted {
		verdict = completed
	}
	switch {
	case from == idle:
		goTo(waitSent, pending)
		goTo(lookupSent, pending)
		goTo(closeSent, pending)
	case from == waitSent && unsettled && (w.watched || m.without == onlyWatched):
		goTo(waitAsks, pending)
	case from == lookupSent && unsettled && w.watched && m.without != statusAsks:
		goTo(lookupAsks, pending)
	case from == closeSent && unsettled && w.watched && m.without != closeRefuses:
		goTo(answered, refused)
	case from == lookupSent, from == closeSent:
		goTo(answered, w.atPayer)
	case from == waitAsks:
		goTo(waitFallsBack, pending)
		if verdict == completed || verdict == returned && m.without == returnAtPayer {
			goTo(answered, verdict)
		}
	case from == lookupAsks:
		if verdict == returned { // The money was not back when the payer's cell answered.
			verdict = pending
		}
		goTo(answered, verdict)
		if m.without == silenceRefuses {
			goTo(answered, pending)
		}
		goTo(answered, refused)
	default:
		goTo(answered, refused) // A wait's own "pending" says only that it has ended.
		if !unsettled {
			goTo(answered, w.atPayer)
		}
	}
}

// tell gives a caller its answer.
func (w world) tell(i int) world {
	switch c := w.calls[i]; c.answer {
	case pending:
		w.wrong = c.late
	case completed:
		w.told, w.wrong = true, w.atPayee != completed
	case returned:
		w.told, w.wrong = true, w.atPayer != returned
	case refused:
	}
	w.calls[i] = call{}
	return w
}
