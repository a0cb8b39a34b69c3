package wallet

import (
	"testing"
	"time"
)

func adjust(id, key, hold string, amount, seconds int64) Command {
	return Command{Op: OpAdjust, Account: id, Key: key, Amount: amount, Seconds: seconds, Terms: Terms{Hold: hold}}
}

func TestAHoldIsAdjustedAndCapturedInParts(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		ann, hotel := a.fund(0, 150), b.fund(1, 0)
		part := func(key string, amount int64) Command {
			return with(transfer(ann, key, hotel, amount), Terms{Hold: "h", Partial: true})
		}
		a.do(adjust(ann, "raise", "h", 120, 0), HoldNotFound)
		a.do(hold(ann, "h", 100, 10), OK)
		a.do(part("night 1", 40), OK)
		a.do(withdraw(ann, "spend", 51), InsufficientFunds)
		a.do(part("too much", 61), OverCapture)
		a.do(adjust(ann, "too high", "h", 151, 99), InsufficientFunds)
		a.do(adjust(ann, "too low", "h", 40, 0), OverCapture)
		raised := a.do(adjust(ann, "raise", "h", 120, 0), OK).Hold
		equal(t, raised, Hold{Key: "h", Amount: 120, Captured: 40, SecondsLeft: 10})
		a.do(adjust(ann, "longer", "h", 0, 60), OK)
		a.pass(59 * time.Second)
		equal(t, a.account(ann).Held, 80)
		balanced(a, b)
		a.do(part("night 2", 30), OK)
		a.pass(time.Second)
		equal(t, a.holdNow(ann, "h"), Hold{Key: "h", Amount: 120, Captured: 70, Status: HoldExpired})
		a.do(adjust(ann, "late", "h", 130, 0), HoldNotOpen)
		equal(t, a.do(adjust(ann, "raise", "h", 120, 0), OK).Hold, raised)
		equal(t, a.do(lookUp(ann, "raise"), OK).Hold, raised)
		a.do(adjust(ann, "raise", "h", 120, 1), KeyReused)
		drain(a, b)
		equal(t, a.account(ann).Ledger, Ledger{Balance: 80, Version: 3})
	})
}

func TestAPartialCaptureOfAllThatIsLeftEndsTheHold(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 100)
	a.do(daily(ann, "d", 50), OK)
	a.do(hold(ann, "h", 40, 10), OK)
	a.do(adjust(ann, "over", "h", 51, 0), LimitExceeded)
	a.do(with(withdraw(ann, "1", 30), Terms{Hold: "h", Partial: true}), OK)
	a.do(adjust(ann, "up", "h", 50, 0), OK)
	a.do(withdraw(ann, "more", 1), LimitExceeded)
	a.do(with(withdraw(ann, "2", 20), Terms{Hold: "h", Partial: true}), OK)
	equal(t, a.holdNow(ann, "h"), Hold{Key: "h", Amount: 50, Captured: 50, Status: HoldCaptured})
	balanced(a)
}
