package drill

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// settleTime lets the controller make the moves that a lasting fault calls for.
const settleTime = 10 * time.Second

// lastingDrills leave three sites sound, and demand writes there while the fault lasts.
var lastingDrills = []Drill{
	{
		Name: "partial-cuts", Set: CI, Summary: "cuts leave the leader a quorum but only one other accuser, and then a store dies",
		script: func(r *run) {
			site := r.ledFromC()
			r.outlast(site("c d"), func() { r.cutLinks(site, "c-e c-b d-a d-e d-b") })
			r.outlast(nil, func() { r.kill(store(site("e")[0])) })
		},
	},
	{
		Name: "one-way-cuts", Set: All, Summary: "nine one-way cuts leave two sites that reach each other and few members",
		script: func(r *run) {
			r.outlast([]string{"b", "e"}, func() { r.cutLinks(strings.Fields, "a>b a>e b>a b>d c>b c>e d>b e>c e>d") })
		},
	},
	{
		Name: "large-packets-lost", Set: All, Summary: "one site's links lose packets over 8,500 bytes, while writes come in bursts",
		script: func(r *run) {
			site := r.busiest(r.leader().Site)
			r.outlast([]string{site}, func() {
				r.limit(site, lab.Limit{PacketBytes: 8500})
				r.burstTo(site)
			})
		},
	},
	{
		Name: "deaf-leader", Set: CI, Summary: "packets over 1,400 bytes are lost on their way to the leader's site, and then a store dies",
		script: limitLeader(lab.Limit{PacketBytes: 1400, Inward: true}),
	},
	{
		Name: "thin-link", Set: All, Summary: "the links to the leader's site carry 100 kbit/s, and then a store dies",
		script: limitLeader(lab.Limit{Kbit: 100, Inward: true}),
	},
	{
		Name: "dead-connections", Set: All, Summary: "half the connections of the leader's site carry nothing, and then a store dies",
		script: limitLeader(lab.Limit{DeadPercent: 50}),
	},
	{
		Name: "slow-site", Set: All, Summary: "one site's links gain 500 ms and lose 5% of packets, and only its gateway fails /readyz",
		script: (*run).slowSite,
	},
}

func (r *run) slowSite() {
	site := r.busiest(r.leader().Site)
	slow := r.node(gateway(site))
	ready := func(via *node) bool { return r.call(http.MethodGet, via.URL+"/readyz", "", "").ok() }
	r.outlast([]string{site}, func() { r.limit(site, lab.Limit{Delay: 500 * time.Millisecond, LossPercent: 5}) })
	r.await(check.Bound, slow.Name+" to fail /readyz", func() error {
		if ready(slow) {
			return errors.New("it passes")
		}
		return nil
	})
	r.say("%s fails /readyz", slow.Name)
	for until := r.now() + check.Bound; r.now() < until; r.sleep(pollEvery) {
		r.demand(!ready(slow), "%s passes /readyz again", slow.Name)
		for _, via := range r.working(cell.RoleGateway) {
			r.demand(ready(via), "%s is at a sound site, and fails /readyz", via.Name)
		}
	}
}

func limitLeader(limit lab.Limit) func(*run) {
	return func(r *run) {
		site := r.leader().Site
		victim := store(r.busiest(site))
		r.outlast([]string{site}, func() { r.limit(site, limit) })
		r.outlast(nil, func() { r.kill(victim) })
	}
}

// ledFromC returns a renaming of sites under which the leader's is c.
func (r *run) ledFromC() func(sites string) []string {
	leader := r.leader().Site
	swap := strings.NewReplacer("c", leader, leader, "c")
	return func(sites string) []string { return strings.Fields(swap.Replace(sites)) }
}

// cutLinks takes a list such as "a-b c>d", where the second is cut one way.
func (r *run) cutLinks(rename func(string) []string, links string) {
	for _, link := range rename(links) {
		r.cutLink(link[:1], link[2:], map[byte]direction{'-': bothWays, '>': oneWay}[link[1]])
	}
}

func (r *run) limit(site string, limit lab.Limit) {
	r.disturb(func() error { return r.lab.Limit(site, limit) }, "limit the links of site %s: %+v", site, limit)
}

// burstTo makes large log entries for some cells whose standby is at a site.
func (r *run) burstTo(site string) {
	const cells, writes = 4, 250
	var burst []*canary
	for _, c := range r.status().Cells {
		for i := 0; c.Standby == site && i < writes && len(burst) < cells*writes; i++ {
			burst = append(burst, &canary{via: r.node(gateway(c.Home)), cell: c.Cell})
		}
	}
	r.callEach(burst, r.deposit)
}

// outlast makes a fault that leaves some sites unsound, and demands writes at the
// others, at once and again when cells have moved. It excuses only the cells that
// had neither of their pair at a sound site, whatever the controller does with the rest.
func (r *run) outlast(unsound []string, fault func()) {
	// The leader may be at an unsound site, where run.status would not look.
	status, err := r.admin.Status(r.ctx)
	r.must(err)
	before := status.Cells
	r.severed = append(r.severed, unsound...)
	fault()
	excused := func(id cell.ID) bool {
		return r.out(r.node(before[id].HomeStore)) && r.out(r.node(before[id].StandbyStore))
	}
	for _, pause := range []time.Duration{0, settleTime} {
		r.sleep(pause)
		left := r.writeEverywhere(func(left []*canary) bool {
			return !slices.ContainsFunc(left, func(c *canary) bool { return !excused(c.cell) })
		})
		r.cellsWaited = r.cellsWaited || len(left) > 0
	}
}
