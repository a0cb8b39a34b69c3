package judge

import (
	"cmp"
	"fmt"
	"reflect"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// write is a keyed request, over all its attempts.
type write struct {
	commerce.Request
	result result
	// at is when it was decided, and told the first answer that gave its result.
	at   moment
	told *commerce.Call
	// line or hold is what it made, if anything.
	line *line
	hold *hold
	// legs has a transfer's payment, and then its fee, if it has one, or else a payment's.
	legs []*leg
	// decided is when a payment was debited, or failed. failure is the answer that says so.
	decided moment
	failure *client.Payment
}

// result is what is recorded under a key, as a lookup gives it.
type result = client.KeyResult

func (w *write) applied() bool { return w.result.Status == client.Applied }

// moment is the most that is known of when it was decided.
func (w *write) moment() moment {
	if w.line != nil {
		return w.line.at
	}
	return w.at
}

func (w *write) String() string { return fmt.Sprintf("[%s, %s]", &w.Request, w.at) }

// readResults finds each key's result, which every answer about the key must give.
func (a *account) readResults() {
	cancels := map[string]bool{}
	for _, c := range a.calls {
		w := a.byKey[c.Key]
		r, told := a.resultIn(c)
		switch {
		case c.Edited:
			if !c.Answer.Failed() && c.Answer.Code != client.ErrKeyReused {
				a.violate(OneResult, "%s has the key of %s", describe(c), w)
			}
			continue
		case w == nil:
			continue // The run ended before the write that this asks about was sent.
		case !told && !c.Answer.Unknown():
		case c.Op == commerce.Cancel:
			cancels[c.Key] = true
		case c.Op.Keyed():
			w.at.from = min(w.at.from, c.Sent)
		}
		if told {
			a.tell(w, c, r)
		}
	}
	for _, w := range a.writes {
		if cancelled := w.result.Status == client.Cancelled; cancelled && !cancels[w.Key] || !cancelled && w.at.impossible() {
			a.violate(OneResult, "%s gives a result that no request can have caused", describe(w.told))
		}
		if w.told != nil {
			a.Counts[fmt.Sprintf("%s %s", w.Op, cmp.Or(string(w.result.Code), string(w.result.Status)))]++
		}
	}
}

func (a *account) tell(w *write, c *commerce.Call, r result) {
	if w.told == nil {
		w.result, w.told = r, c
	} else if !reflect.DeepEqual(r, w.result) {
		a.violate(OneResult, "%s differs from %s", describe(c), describe(w.told))
	}
	w.at.notAfter(c.Received)
}

// resultIn returns the key's result, if the answer gives it.
func (a *account) resultIn(c *commerce.Call) (r result, told bool) {
	r = result{Key: c.Key, Status: client.Applied}
	switch code := c.Answer.Code; {
	case c.Op == commerce.LookUp || c.Op == commerce.Cancel:
		told = c.Answer.OK() && a.decode(c, &r)
	case !c.Op.Keyed():
	case code == client.ErrKeyCancelled:
		r.Status, told = client.Cancelled, true
	case !c.Answer.OK():
		r.Status, r.Code, told = client.Declined, code, isDecline(code)
	case c.Op == commerce.Pay:
		r.Payment = new(client.Payment)
		told = a.decode(c, r.Payment)
		if c.Wait {
			r.Payment = accepted(r.Payment)
		}
	case c.Op == commerce.PlaceHold || c.Op == commerce.Adjust:
		told = a.decode(c, &r.Hold)
	case c.Op == commerce.SetStatus || c.Op == commerce.SetPolicy:
		told = a.decode(c, &r.Account)
	default:
		told = a.decode(c, &r.Entry)
	}
	if c.Op.Keyed() && r.Status == client.Applied {
		r.Pocket = c.InPocket
	}
	return r, told
}
