package drill

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

var loadDrills = []Drill{
	{
		Name: "bad-input", Set: CI, Summary: "oversize, slow and malformed requests, and peers without a certificate, are refused and disturb nobody",
		flawless: true,
		script:   func(r *run) { r.noFailover(func() { r.badInput(r.leader().Site) }) },
	},
	{
		Name: "hot-account", Set: CI, Summary: "thousands of callers write to one account as fast as it goes, and nothing fails over",
		traffic: func(o *load.Options) { o.Workload, o.Callers = load.Hot, 2048 },
		script: func(r *run) {
			r.noFailover(func() { r.sleep(8 * time.Second) })
			r.resumes()
		},
	},
	{
		Name: "retry-storm", Set: CI, Summary: "a site dies under callers who retry at once, and every gateway restarts in the middle",
		traffic: func(o *load.Options) { o.Storm = 5 },
		script: func(r *run) {
			r.until(cell.CatchingUp, func() { r.kill(r.leader().Site) })
			r.kill(r.named(cell.RoleGateway)...)
			r.start(r.named(cell.RoleGateway)...)
			r.resumes()
			r.whole()
			r.noFailover(func() { r.sleep(5 * time.Second) })
		},
	},
}
