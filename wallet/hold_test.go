package wallet

import (
	"strconv"
	"testing"
	"time"
)

func (h *home) holdNow(id, key string) Hold {
	h.Helper()
	r := h.start(Command{Op: OpHoldStatus, Account: id, Key: key})
	equal(h, r.Code, OK)
	return r.Hold
}

func TestCaptureTakesHeldMoneyAndFreesTheRest(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		ann, shop, card := a.fund(0, 100), b.fund(1, 0), Terms{Hold: "card"}
		made := a.do(with(hold(ann, "card", 80, 60), Terms{Reference: "order"}), OK)
		equal(t, made.Hold, Hold{Key: "card", Amount: 80, SecondsLeft: 60, Reference: "order"})
		equal(t, a.account(ann), Result{Op: OpAccount, Ledger: Ledger{Balance: 100, Held: 80, Version: 1}})
		a.do(withdraw(ann, "cash", 21), InsufficientFunds)
		a.do(hold(ann, "second", 21, 60), InsufficientFunds)
		a.do(with(transfer(ann, "too much", shop, 81), card), OverCapture)
		for _, key := range []string{"unused", "second", "cash"} {
			a.do(with(transfer(ann, "capture", shop, 70), Terms{Hold: key}), HoldNotFound)
			a.do(release(ann, key), HoldNotFound)
		}
		equal(t, balanced(a, b).OnHold, MoneyOf(80))

		a.failOver()
		equal(t, a.do(with(transfer(ann, "capture", shop, 70), card), OK).Entry.Hold, "card")
		equal(t, a.account(ann), Result{Op: OpAccount, Ledger: Ledger{Balance: 30, Version: 2}})
		equal(t, a.do(with(transfer(ann, "capture", shop, 70), card), OK).Replayed, true)
		a.do(transfer(ann, "capture", shop, 70), KeyReused)
		a.do(with(withdraw(ann, "again", 10), card), HoldNotOpen)
		equal(t, a.do(release(ann, "card"), OK).Hold, Hold{Key: "card", Amount: 80, Captured: 70, Status: HoldCaptured, Reference: "order"})

		made.Replayed = true
		equal(t, a.do(with(hold(ann, "card", 80, 60), Terms{Reference: "order"}), OK), made)
		equal(t, a.do(cancel(ann, "card"), OK), Result{Op: OpCancel, RecordedOp: OpHold, Hold: made.Hold})
		a.do(with(hold(ann, "card", 80, 61), Terms{Reference: "order"}), KeyReused)
	})
}

func TestHoldExpiresAtItsDeadlineAndNeverComesBack(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 100)
	h.at.Age = time.Hour
	h.do(hold(ann, "short", 60, 10), OK)
	h.do(hold(ann, "long", 40, 20), OK)
	h.at.Age += 10*time.Second - 1
	h.fire()
	h.do(withdraw(ann, "early", 1), InsufficientFunds)
	equal(t, h.do(Command{Op: OpHolds, Account: ann}, OK).Holds, []Hold{{Key: "short", Amount: 60, SecondsLeft: 1}, {Key: "long", Amount: 40, SecondsLeft: 11}})

	h.at.Age++
	h.fire()
	equal(t, h.holdNow(ann, "short").Status, HoldOpen) // That entry may yet be lost.
	h.commit()
	equal(t, h.holdNow(ann, "short"), Hold{Key: "short", Amount: 60, Status: HoldExpired})
	equal(t, h.account(ann).Held, 40)
	balanced(h)
}

func TestWriteFindsAHoldExpiredThoughItsTimerHasNotFired(t *testing.T) {
	ann := newHome(t, 1).name(0)
	for i, c := range []struct {
		Command
		want Code
	}{{with(withdraw(ann, "k", 1), Terms{Hold: "h"}), HoldNotOpen}, {withdraw(ann, "k", 100), OK}, {hold(ann, "k", 100, 1), OK}, {release(ann, "h"), OK}} {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			h := newHome(t, 1)
			h.do(hold(h.fund(0, 100), "h", 100, 1), OK)
			h.at.Age += time.Second
			h.do(c.Command, c.want)
			equal(t, h.holdNow(ann, "h").Status, HoldExpired)
			balanced(h)
		})
	}
}

func TestOpenHoldsAreLimitedAndCostAFailoverNothing(t *testing.T) {
	h := newHome(t, 1)
	ann := h.fund(0, 1000)
	reads := func() int {
		state := &counted{Memory: h.applied}
		_, err := Open(h.id, state)
		must(t, err)
		return state.reads
	}
	before := reads()
	for i := range MaxHolds {
		h.do(hold(ann, strconv.Itoa(i), 1, MaxHoldSeconds), OK)
	}
	equal(t, reads(), before)
	h.do(hold(ann, "one more", 1, 1), HoldLimit)
	equal(t, h.do(release(ann, "7"), OK).Hold.Status, HoldReleased)
	h.do(hold(ann, "room", 1, 1), OK)

	h.at.Age = MaxHoldSeconds * time.Second
	h.fire()
	h.commit()
	equal(t, balanced(h).OnHold, Money{})
	equal(t, h.applied[string(holdsKey(nil, ann))], nil)
}

func TestAHoldReadsAsExpiredWhileItsTimerWaitsBehindOthers(t *testing.T) {
	h := newHome(t, 1)
	ann, bob := h.fund(0, 100), h.fund(1, 100)
	h.do(hold(ann, "due", 60, 10), OK)
	h.do(hold(ann, "later", 30, 20), OK)
	h.do(hold(bob, "due", 60, 10), OK)
	status := Command{Op: OpHoldStatus, Account: ann, Key: "due"}
	h.at.Age += 10 * time.Second
	equal(t, h.account(ann).Held, 90) // A move could still take the age back.

	h.do(release(bob, "due"), OK) // This records it.
	h.do(Command{Op: OpEntries, Account: ann, Limit: 1}, OK)
	equal(t, h.audit().OnHold, MoneyOf(90)) // A ledger is read with no write, so also on a full disk.
	meanwhile := func(c Command) Result {   // It stands if no timer can fire.
		result, _ := h.QueryAt(h.applied, h.at.Age, c.Encode(nil))
		return h.result(result, nil)
	}
	equal(t, meanwhile(status).Hold, Hold{Key: "due", Amount: 60})
	equal(t, meanwhile(Command{Op: OpAccount, Account: ann}).Held, 90)
	expired := h.do(status, OK)
	equal(t, expired.Hold.Status, HoldExpired)
	equal(t, h.audit().OnHold, MoneyOf(30)) // The rows say so too, and a store of 7952cbfe reads only those.
	equal(t, h.account(ann).Held, 30)
	equal(t, h.do(Command{Op: OpOpen, Account: ann}, OK).Held, 30)
	equal(t, len(h.do(Command{Op: OpHolds, Account: ann}, OK).Holds), 1)
	h.fire()
	h.commit()
	equal(t, h.do(status, OK), expired)
	equal(t, h.account(ann).Held, 30)
}
