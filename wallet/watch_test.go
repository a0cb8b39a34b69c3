package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate"
)

func waiting(c Command) Command {
	c.Wait = true
	return c
}

func (h *home) arrived(id string, w Watch) Status {
	h.Helper()
	return h.do(Command{Op: OpArrival, Account: id, Watch: w}, OK).Transfer.Status
}

func TestThePayeesCellTellsEachWatchedTransfersFate(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob, nobody := a.fund(0, 100), b.fund(0, 0), b.name(1)
	var watches []Watch
	for i, to := range []string{bob, nobody, bob} {
		watches = append(watches, a.do(waiting(transfer(ann, string(rune('a'+i)), to, 1)), OK).Watch)
	}
	equal(t, b.arrived(bob, watches[0]), Pending)
	result, err := b.Query(b.applied, (&Command{Op: OpArrival, Account: bob, Watch: watches[0], Wait: true}).Encode(nil))
	must(t, err)
	equal(t, len(result), 0)

	b.receive(a, a.batch(b))
	a.failOver()
	b.failOver()
	late := a.do(waiting(transfer(ann, "late", bob, 1)), OK).Watch
	equal(t, b.arrived(bob, late), Pending)
	b.receive(a, a.batch(b))
	for i, want := range []Status{Completed, Returned, Completed} {
		equal(t, b.arrived(bob, watches[i]), want)
	}
	equal(t, b.arrived(bob, late), Completed)
	balanced(a, b)
}

func TestOnlyAWatchedTransferThatIsPendingHasAWatch(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, rich, mate, bob := a.fund(0, 100), a.fund(1, MaxBalance), a.fund(2, 5), b.fund(0, 0)
	shown := func(c Command) Watch {
		return a.do(Command{Op: OpTransferStatus, Account: c.Account, Key: c.Key}, OK).Watch
	}
	plain := transfer(ann, "plain", bob, 1)
	for _, c := range []Command{plain, waiting(plain), waiting(transfer(mate, "all", bob, 5)), waiting(transfer(rich, "k", bob, 1)), waiting(transfer(ann, "near", mate, 1))} {
		equal(t, [2]Watch{a.do(c, OK).Watch, shown(c)}, [2]Watch{})
	}
	a.at.Version = cellgate.V1
	equal(t, a.do(waiting(transfer(ann, "early", bob, 1)), OK).Watch, Watch{})
	a.at.Version = cellgate.V2

	watched := waiting(transfer(ann, "watched", bob, 1))
	w := a.do(watched, OK).Watch
	equal(t, w.From, a.id)
	a.failOver()
	equal(t, [2]Watch{a.do(watched, OK).Watch, shown(watched)}, [2]Watch{w, w})
	a.deliver(b)
	equal(t, [2]Watch{a.do(watched, OK).Watch, shown(watched)}, [2]Watch{})
}

func TestACloseIsNotDeclinedForATransferThatACallerMayKnowToHaveCompleted(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, amy, bob := a.fund(0, 100), a.fund(1, 100), b.fund(0, 0)
	for _, id := range []string{ann, amy} {
		a.do(waiting(transfer(id, "pay", bob, 60)), OK)
	}
	a.do(withdraw(ann, "rest", 40), OK)
	a.do(transfer(amy, "rest", bob, 40), OK)
	b.receive(a, a.batch(b))
	a.do(setStatus(ann, "close", StatusClosed), Settling)
	a.do(setStatus(amy, "close", StatusClosed), AccountNotEmpty)
	a.deliver(b)
	a.do(setStatus(ann, "close", StatusClosed), OK)
	balanced(a, b)
}
