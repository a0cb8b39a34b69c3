package gateway

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
)

// A wait ends with one part in waitMargin of the request's time left, and at most maxWaitMargin. The provisional
// answer then reaches a caller who hangs up at the very time that it declared.
const waitMargin, maxWaitMargin = 10, 250 * time.Millisecond

// errProvisional is no answer: the request is to wait for the result of its Command.Await.
var errProvisional = new(problem)

// wait is a request whose command has been served, and whose answer is provisional.
type wait struct {
	served route.Answer
	began  time.Time
}

// await asks the home for the result of the request's Command.Await, in what is left of the request's time.
// Whatever becomes of that, the caller is then given the command's own result.
func (x *exchange) await(served route.Answer) {
	x.wait = &wait{served, time.Now()}
	timeout := x.request.Timeout
	query := route.Request{Cell: x.request.Cell, Await: true, Body: x.awaits, Cost: 1, Declared: true}
	query.Timeout = timeout - min(timeout/waitMargin, maxWaitMargin)
	x.driver.Step(func(d *dispatcher, now time.Duration) { d.hand(now, x, query) })
}

// took is how long the request has taken. That leaves out a wait which its caller asked for.
func (x *exchange) took(now time.Time) time.Duration {
	if x.wait != nil {
		now = x.wait.began
	}
	return now.Sub(x.began)
}
