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
		far := r.node(gateway("a"))
		near := r.readByStandbyAt("c")
		r.cut("c")
		// A gateway that is cut off soon refuses everything, so each read follows its cell's write at once.
		var least [cell.Count]int
		r.callEach(near, func(c *canary) answer {
			var entry struct{ Balance int }
			r.deposit(&canary{via: far, cell: c.cell}).decode(&entry)
			least[c.cell] = entry.Balance
			return r.read(c)
		})
		r.noneIsStale(near, least)
		r.resumes()
		r.heal()

		near = r.readByStandbyAt("c")
		r.freeze(store("c"), gateway("c"))
		r.resumes()
		least = r.balances(everyCell(far))
		r.wake(store("c"), gateway("c"))
		r.callEach(near, r.read)
		r.noneIsStale(near, least)
	},
}}

// readByStandbyAt returns the cells whose reads at a site its store answers as their standby. Gateways are then pushed no more routes.
func (r *run) readByStandbyAt(site string) []*canary {
	r.settles()
	for began := r.now(); ; {
		all := everyCell(r.node(gateway(site)))
		r.insist(all, r.read)
		all = slices.DeleteFunc(all, func(c *canary) bool {
			return c.last.header.Get("Cellgate-Served-By") != site || c.last.header.Get("Cellgate-Site") == site
		})
		if len(all) >= cell.Count/10 {
			r.blockPush()
			return all
		}
		r.demand(r.now()-began < check.Bound, "at site %s, a standby answers the reads of only %d cells", site, len(all))
	}
}

// noneIsStale demands that each read was refused, or shows a balance that had been acknowledged before it.
func (r *run) noneIsStale(reads []*canary, least [cell.Count]int) {
	answered := 0
	for _, c := range reads {
		var account struct{ Balance int }
		if c.last.decode(&account) {
			r.demand(account.Balance >= least[c.cell], "a stale read, after a balance of %d, in %s", least[c.cell], c)
			answered++
		}
	}
	r.say("%d of %d reads were answered, and none was stale", answered, len(reads))
}
