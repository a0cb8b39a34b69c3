package drill

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var readDrills = []Drill{{
	Name: "replaced-standby", Set: CI, Summary: "a gateway on old routes reads at a standby that was cut off or frozen, and has been replaced",
	shape: lab.Options{Gateways: 1, PushShare: 1},
	script: func(r *run) {
		r.readAtReplacedStandby(func() { r.cut("c") }, func() {})
		r.readAtReplacedStandby(func() { r.freeze(store("c"), gateway("c")) }, func() { r.wake(store("c"), gateway("c")) })
	},
}}

// readAtReplacedStandby loses site c's store, and has the other sites write to every cell. Site c's gateway,
// which has had no new routes pushed to it, must then show none of the balances from before.
func (r *run) readAtReplacedStandby(lose, afterWrites func()) {
	near, far := everyCell(r.node(gateway("c"))), everyCell(r.node(gateway("a")))
	isLocal := func(c *canary) bool {
		return c.last.header.Get("Cellgate-Served-By") == "c" && c.last.header.Get("Cellgate-Site") != "c"
	}
	r.settles()
	for began := r.now(); !slices.ContainsFunc(near, isLocal); r.insist(near, r.read) {
		r.demand(r.now()-began < check.Bound, "no read at site c is answered by its standby")
	}
	r.blockPush()
	lose()
	r.resumes()
	least := r.balances(far)
	afterWrites()
	r.callEach(near, r.read)
	answered := 0
	for _, c := range near {
		var account struct{ Balance int }
		if c.last.decode(&account) {
			r.demand(account.Balance >= least[c.cell], "a stale read, after a balance of %d, in %s", least[c.cell], c)
			answered++
		}
	}
	r.say("%d of %d reads at site c were answered, and none was stale", answered, cell.Count)
	r.heal()
}
