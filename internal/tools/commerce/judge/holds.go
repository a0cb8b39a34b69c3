package judge

import (
	"math/big"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

const (
	maxOpenHolds = 100
	// calmLateness is how long after its time a hold may still be open, on a calm cell.
	calmLateness = 2 * time.Second
)

// hold is one that was placed, or the money of a payment that polls its payees. Its span is the time for which it was open.
type hold struct {
	*write
	span
	// end is how it ended, or empty. capture is the payment that took it.
	end     client.HoldStatus
	capture *write
	// claims has the payments that have polled their payees for a part of it.
	claims []*write
}

// leastUnclaimed is the least that a capture may have been able to take at a moment.
func (h *hold) leastUnclaimed(m moment) int64 {
	left := h.Amount
	for _, w := range h.claims {
		if (span{w.at, w.decided}).mayCover(m) {
			left -= w.Total()
		}
	}
	return left
}

func (h *hold) lasts() time.Duration { return time.Duration(h.Seconds) * time.Second }

func (a *account) hold(key string) *hold {
	if w := a.byKey[key]; w != nil && w.Account == a.id {
		return w.hold
	}
	return nil
}

// dateHolds finds how and when each hold ended, from all that was said of it.
func (a *account) dateHolds() {
	for _, w := range a.writes {
		if w.Op == commerce.PlaceHold && w.applied() {
			w.hold = &hold{write: w, span: span{w.at, between(w.at.from, never)}}
			a.holds = append(a.holds, w.hold)
			if want := (client.Hold{Key: w.Key, Amount: w.Amount, Status: client.HoldOpen, SecondsLeft: w.Seconds, Reference: w.Reference}); w.result.Hold != want {
				a.violate(OneResult, "%s is not the hold that %s asked for", describe(w.told), w)
			}
		}
	}
	for _, w := range a.writes {
		if w.Hold != "" {
			a.seeCapture(w)
		}
	}
	answered(a, a.seeHold, commerce.ReadHold, commerce.Release)
	answered(a, a.seeOpenHolds, commerce.ReadHolds)
	for _, h := range a.holds {
		a.checkEnd(h)
	}
}

func (a *account) seeCapture(w *write) {
	switch h := a.hold(w.Hold); {
	case h != nil && w.result.Code == client.ErrHoldNotOpen:
		h.ended.notAfter(w.at.until)
	case w.debit() == nil:
	case h == nil || w.Total() > h.Amount || h.capture != nil:
		a.violate(HoldEndsOnce, "%s captures a hold that was missing, smaller or captured already", w)
	default:
		h.end, h.capture, h.ended.place = client.HoldCaptured, w, w.debit().at.place
		h.ended.notBefore(w.debit().at.from)
		h.ended.notAfter(w.debit().at.until)
	}
}

func (a *account) seeOpenHolds(c *commerce.Call, list struct{ Holds []client.Hold }) {
	for _, seen := range list.Holds {
		a.seeHold(c, seen)
	}
	for _, h := range a.holds {
		if h.began.before(during(c)) && !slices.ContainsFunc(list.Holds, func(seen client.Hold) bool { return seen.Key == h.Key }) {
			h.ended.notAfter(c.Received)
		}
	}
}

func (a *account) seeHold(c *commerce.Call, seen client.Hold) {
	h, open := a.hold(seen.Key), seen.Status == client.HoldOpen
	if h == nil || seen.Amount != h.Amount || c.Key != "" && c.Key != seen.Key || during(c).before(h.began) {
		a.violate(HeldAddsUp, "%s shows a hold that nobody placed", describe(c))
		return
	}
	var captured int64
	if h.capture != nil && !open {
		captured = h.capture.Total()
	}
	switch {
	case seen.Captured != captured || open && c.Op == commerce.Release || !open && (c.Op == commerce.ReadHolds || h.end != "" && h.end != seen.Status):
		a.violate(HoldEndsOnce, "%s, and the hold ended as %q, with %d captured", describe(c), h.end, captured)
	case open:
		h.ended.notBefore(c.Sent)
		a.checkTimeLeft(c, h, seen.SecondsLeft)
	default:
		h.end = seen.Status
		h.ended.notAfter(c.Received)
	}
}

// soonest is the least time in which a store's clock can count d.
func (m *market) soonest(d time.Duration) time.Duration {
	return time.Duration(float64(d) / (1 + m.Drift))
}

func (a *account) checkTimeLeft(c *commerce.Call, h *hold, seconds int64) {
	// The seconds may be rounded either way.
	gone := h.lasts() - time.Duration(seconds+1)*time.Second
	if seconds < 0 || seconds > h.Seconds || c.Received-h.began.from < a.soonest(gone) {
		a.violate(HoldOnTime, "%s leaves the wrong time for %s", describe(c), h)
	}
	calm := a.CalmFrom > 0 && h.began.from >= a.CalmFrom && c.Sent < commerce.AfterRun &&
		h.told.Sent == h.began.from && h.told.Answer.Epoch == c.Answer.Epoch
	if calm && a.soonest(c.Sent-h.began.until) > h.lasts()+calmLateness {
		a.violate(HoldOnTime, "%s, long after the time of %s on a calm cell", describe(c), h)
	}
}

// checkEnd demands a cause for the hold's end, before that was seen.
func (a *account) checkEnd(h *hold) {
	if h.end == "" {
		h.end, h.ended.from = client.HoldOpen, never
	}
	if h.ended.impossible() {
		a.violate(HoldEndsOnce, "%s had ended at %s, but was open until %s", h, clockTime(h.ended.until), clockTime(h.ended.from))
		return
	}
	rule, cause := HoldEndsOnce, never
	switch {
	case h.capture != nil:
		cause = always
	case h.end == client.HoldOpen && h.Seconds <= commerce.ShortHold:
		a.violate(HoldOnTime, "%s never expired", h)
	case h.end == client.HoldExpired && h.Seconds > commerce.ShortHold:
		rule = HoldOnTime // No run is as long as the long holds.
	case h.end == client.HoldExpired:
		rule, cause = HoldOnTime, h.began.from+a.soonest(h.lasts())
	case h.end == client.HoldReleased:
		for _, c := range a.calls {
			if c.Op == commerce.Release && c.Key == h.Key && (c.Answer.OK() || c.Answer.Unknown()) {
				cause = min(cause, c.Sent)
			}
		}
	}
	if cause > h.ended.until {
		a.violate(rule, "%s was %s at %s, with no cause until %s", h, h.end, clockTime(h.ended.until), clockTime(cause))
		return
	}
	h.ended.notBefore(cause)
	a.Counts["holds "+string(h.end)]++
}

// held adds up and counts the holds that cover a moment.
func (a *account) held(m moment, covers func(span, moment) bool) (sum int64, count int) {
	for _, h := range a.holds {
		if covers(h.span, m) {
			sum += h.Total()
			if h.Op == commerce.PlaceHold {
				count++
			}
		}
	}
	return sum, count
}

// mayHold reports whether the holds that were surely open, with some of those in doubt, come to this sum.
func (a *account) mayHold(m moment, sum int64) bool {
	reachable := big.NewInt(1) // Bit n says that some of those in doubt add up to n.
	for _, h := range a.holds {
		if h.surelyCovers(m) {
			sum -= h.Total()
		} else if h.mayCover(m) {
			reachable.Or(reachable, new(big.Int).Lsh(reachable, uint(h.Total())))
		}
	}
	return sum >= 0 && reachable.Bit(int(sum)) == 1
}

func (a *account) checkHeld() {
	for _, v := range a.views {
		if v.Held > v.Balance || v.Available != v.Balance-v.Held || !a.mayHold(v.at, v.Held) {
			least, _ := a.held(v.at, span.surelyCovers)
			most, _ := a.held(v.at, span.mayCover)
			a.violate(HeldAddsUp, "%s, and its open holds came to between %d and %d", describe(v.call), least, most)
		}
	}
	for _, l := range a.entries() {
		if held, _ := a.held(l.at, span.surelyCovers); held > l.Balance {
			a.violate(HeldAddsUp, "%s leaves less than the %d that was held", l, held)
		}
	}
	for _, h := range a.holds {
		if h.Hold != "" { // A claim needs no room but its hold's.
			continue
		}
		held, count := a.held(h.began, span.surelyCovers)
		if count >= maxOpenHolds && h.Op == commerce.PlaceHold || !a.atSomeVersion(h.began, func(version int) bool { return held+h.Total() <= a.balance(version) }) {
			a.violate(HeldAddsUp, "there was no room for %s beside %d holds of %d in all", h, count, held)
		}
	}
}
