package drill

import (
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var randomDrills = []Drill{
	{
		Name: "random", Set: CI, Summary: "overlapping cuts, crashes, freezes and bad disks, drawn from the seed",
		consumes: true,
		shape:    lab.Options{PushShare: 0.4}, seeded: true, script: (*run).chaos,
	},
	{
		Name: "random-double-delay", Set: All, Summary: "the same at twice the delay",
		shape: lab.Options{PushShare: 0.4, DelayScale: 2}, seeded: true, script: (*run).chaos,
	},
	{
		Name: "random-two-stores", Set: All, Summary: "the same with two stores in each site",
		shape: lab.Options{PushShare: 0.4, Stores: 2}, seeded: true, script: (*run).chaos,
	},
	{
		Name: "random-three-stores", Set: All, Summary: "the same with three, where gateways take their routes from stores",
		shape: lab.Options{PushShare: 0.4, Stores: 3}, seeded: true, script: (*run).chaos,
	},
	{
		Name: "random-three-sites", Set: All, Summary: "the same on three sites, with two stores in each",
		shape: lab.Options{PushShare: 0.4, Sites: 3, Stores: 2}, seeded: true, script: (*run).chaos,
	},
}

const (
	// Each round has up to maxOverlap faults, up to maxGap apart. A failover
	// takes about that long, so most of them land in the middle of one.
	maxOverlap = 7
	maxGap     = 700 * time.Millisecond
)

// chaos runs rounds of faults. Each begins with the cluster whole, and spoils at
// most one store's disk and one member's, which is what the promises cover.
func (r *run) chaos() {
	for r.result.Faults < r.options.Faults {
		spoilt := map[cell.Role]bool{}
		for range 1 + r.random.IntN(maxOverlap) {
			r.randomFault(spoilt)
			r.sleepUpTo(maxGap)
			if r.random.IntN(5) == 0 {
				r.repair()
			}
		}
		if r.hasQuorum() && len(r.working(cell.RoleGateway)) > 0 {
			r.resumesWhereItCan()
		}
		r.repair()
		r.whole()
	}
}

func choose[T any](r *run, from ...T) T { return from[r.random.IntN(len(from))] }

func (r *run) randomFault(spoilt map[cell.Role]bool) {
	order := r.random.Perm(len(r.sites))
	site, other := r.sites[order[0]], r.sites[order[1]]
	// Stores are drawn twice as often as the other roles.
	victim := choose(r, r.named(choose(r, cell.RoleStore, cell.RoleStore, cell.RoleController, cell.RoleGateway))...)
	holder := r.node(choose(r, r.named(choose(r, cell.RoleStore, cell.RoleStore, cell.RoleController))...))
	choose(r,
		func() { r.cut(site) },
		func() { r.kill(site) },
		func() { r.freeze(site) },
		func() { r.cutLink(site, other, choose(r, bothWays, oneWay)) },
		func() { r.kill(victim) },
		func() { r.freeze(victim) },
		func() { r.stop(store(site)) },
		func() { r.bounce(victim) },
		func() { r.bounce(holder.Name) },
		func() { r.spoil(holder, spoilt) },
		func() { r.spoil(holder, spoilt) },
		func() { r.hitLeader(choose(r, r.kill, r.freeze)) },
		func() { choose(r, r.blockPush, func() { r.degrade(2, 20*time.Millisecond) })() },
		func() { r.meddle(site, other) },
	)()
}

// bounce restarts a node sooner than its silence could be noticed.
func (r *run) bounce(name string) {
	r.kill(name)
	r.start(name)
}

// spoil restarts a node on a bad disk. If the round has had its share of those,
// it takes the backup for a later one.
func (r *run) spoil(n *node, spoilt map[cell.Role]bool) {
	harm := choose(r, r.wipe, r.rollBack, r.rollBack, r.damageLog)
	r.kill(n.Name)
	if _, err := os.Stat(r.path("backups", n.Name)); err != nil || spoilt[n.Role] {
		r.backUp(n.Name)
	}
	if !spoilt[n.Role] {
		spoilt[n.Role] = true
		harm(n.Name)
	}
	r.start(n.Name)
}

func (r *run) damageLog(name string) {
	r.damage(name, map[cell.Role]string{cell.RoleStore: logFiles, cell.RoleController: "raft.log"}[r.node(name).Role])
}

func (r *run) hitLeader(hit func(...string)) {
	if status, err := r.leaderStatus(); err == nil {
		hit(status.Leader)
	}
}

// meddle has an operator move a few cells in the middle of it all. Any of the
// changes may be refused.
func (r *run) meddle(home, standby string) {
	ids := r.random.Perm(cell.Count)[:4]
	if !r.hasQuorum() {
		return
	}
	for _, id := range ids {
		if outcome, err := r.change(failover.Request{Op: failover.OpMove, Cell: new(cell.ID(id)), Home: home, Standby: standby}); err == nil {
			r.say("operator: %s", outcome.Summary)
		}
	}
}
