package drill

import (
	"crypto/rand"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/follow"
)

// A drill shares its machine with others, so it demands only what the lack of a mechanism
// could never meet, and enters the times in its account. Bench measures them.
const (
	// lettingGo is well under the 5 s for which a gateway holds a request.
	lettingGo = 2 * time.Second
	// clientsWrite is under that, and under the Go client's timeout for an attempt.
	clientsWrite = 4 * time.Second
)

var callerDrills = []Drill{
	{
		Name: "lost-callers", Set: CI, Summary: "a site is cut off and another frozen, and their gateways' callers have their writes at other sites",
		script: (*run).loseCallers,
	},
	{
		Name: "lost-callers-routed", Set: All, Summary: "the same, with routers on hosts and in sites",
		shape: lab.Options{Routers: 2, Gateways: 2, GatewaysPerHost: 2}, script: (*run).loseCallers,
	},
	{
		Name: "rough-ready", Set: All, Summary: "with 2% loss, 20 ms of jitter and twice the delay, no gateway takes its site for cut off",
		shape: lab.Options{DelayScale: 2}, flawless: true, script: (*run).stayReady,
	},
	{
		Name: "rough-ready-routed", Set: All, Summary: "the same, with routers on hosts and in sites",
		shape: lab.Options{DelayScale: 2, Routers: 2, Gateways: 2, GatewaysPerHost: 2}, flawless: true, script: (*run).stayReady,
	},
	{
		Name: "gateways-restart", Set: CI, Summary: "every gateway is killed at once under impatient callers, and no cell moves",
		traffic: func(o *load.Options) { o.Storm = 5 },
		script: func(r *run) {
			r.movesAtMost(0, func() {
				r.kill(r.named(cell.RoleGateway)...)
				r.start(r.named(cell.RoleGateway)...)
				r.resumes()
				r.demand(r.result.SlowestResume < 5*time.Second, "service was whole only after %v", r.result.SlowestResume)
				r.sleep(2 * time.Second)
			})
		},
	},
}

func (r *run) loseCallers() {
	r.clientWritesThrough(func() {
		r.cut("c")
		r.letsGo(r.node(gateway("c")))
	})
	r.heal()
	r.whole()
	r.clientWritesThrough(func() { r.freeze("b") })
}

// clientWritesThrough demands that every call of the Go client succeeds soon, despite a fault.
func (r *run) clientWritesThrough(fault func()) {
	callers, err := follow.Start(r.ctx, r.info.Target())
	r.must(err)
	r.atEnd(func() { _, _ = callers.Stop() })
	r.sleep(300 * time.Millisecond)
	callers.Fault()
	fault()
	r.sleep(time.Second)
	longest, err := callers.Stop()
	r.must(err)
	r.demand(longest < clientsWrite, "a write of the Go client took %.2f s", longest.Seconds())
	r.say("every caller of the Go client had its write within %.2f s", longest.Seconds())
}

// letsGo demands that a gateway which has just been cut off answers the write that it
// holds, fails its health check, and refuses the next write outright.
func (r *run) letsGo(via *node) {
	began, write := r.now(), &canary{via: via}
	held := r.call(http.MethodPost, r.url(write)+"/deposits", r.info.Token, `{"amount":1}`, "Idempotency-Key", rand.Text())
	ready := r.call(http.MethodGet, via.URL+"/readyz", "", "")
	took := r.now() - began
	r.demand(held.status >= http.StatusServiceUnavailable && took < lettingGo, "%s answered a write after %.2f s: %s", via.Name, took.Seconds(), held)
	r.demand(ready.status == http.StatusServiceUnavailable, "%s has let go, but /readyz answers %s", via.Name, ready)
	next := r.deposit(write)
	r.demand(next.status == http.StatusServiceUnavailable && next.header.Get("Cellgate-Ready") == "false", "%s answered a new write with %s", via.Name, next)
	r.say("%s let its callers go, and was not ready, after %.2f s", via.Name, took.Seconds())
}

func (r *run) stayReady() {
	r.degrade(2, 20*time.Millisecond)
	for until := r.now() + 30*time.Second; r.now() < until; r.sleep(20 * time.Millisecond) {
		for _, via := range r.working(cell.RoleGateway) {
			ready := r.call(http.MethodGet, via.URL+"/readyz", "", "")
			r.demand(ready.ok(), "%s is not cut off, but /readyz answers %s", via.Name, ready)
		}
	}
}
