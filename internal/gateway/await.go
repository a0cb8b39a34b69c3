package gateway

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
)

// A wait ends with one part in waitMargin of the request's time left, and at most maxWaitMargin. The provisional
// answer then reaches a caller who hangs up at the very time that it declared.
const waitMargin, maxWaitMargin = 10, 250 * time.Millisecond

// errProvisional is no answer: the request is to wait for the result of a query.
var errProvisional = new(problem)

// wait is a request whose command has been served, and whose answer is provisional.
type wait struct {
	served route.Answer
	began  time.Time
	route.Sequel
}

// maybeWait reports whether a response leaves the request waiting for a query.
func (x *exchange) maybeWait(served *route.Answer, r *cellgate.Response) bool {
	if r.Ask == nil && !r.Provisional {
		return false
	}
	w := x.wait
	if w == nil {
		w = &wait{served: *served, began: time.Now()}
	}
	if !w.Follow(r, x.request.Cell, x.awaits, x.gateway.config().Topology().Regions) {
		return false
	}
	x.wait = w
	return true
}

// await sends the query, in what is left of the request's time. Whatever becomes of that, the answer is then made again.
func (x *exchange) await() {
	query, timeout := x.wait.Query, x.request.Timeout
	query.Timeout, query.Declared = timeout-min(timeout/waitMargin, maxWaitMargin), true
	x.driver.Step(func(d *dispatcher, now time.Duration) { d.hand(now, x, query) })
}

// took is how long the request has taken. That leaves out a wait which its caller asked for.
func (x *exchange) took(now time.Time) time.Duration {
	if x.wait != nil && x.awaits != nil {
		now = x.wait.began
	} else if x.reader != nil {
		now = x.arrived
	}
	return now.Sub(x.began)
}
