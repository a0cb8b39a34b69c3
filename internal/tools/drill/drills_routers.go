package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// throughRouters gives each site two gateways, which share a host's router, and routers of its own.
func throughRouters(shape lab.Options, routers int) lab.Options {
	shape.Routers, shape.Gateways, shape.GatewaysPerHost = routers, 2, 2
	return shape
}

var routerDrills = []Drill{
	{
		Name: "site-router", Set: CI, Summary: "a site's router is killed, frozen and restarted: no request fails or takes over a second",
		consumes: true,
		shape:    throughRouters(lab.Options{}, 2), flawless: true, slowest: time.Second,
		script: func(r *run) { r.loseRouters("router_down", "router-a1", "router-e2") },
	},
	{
		Name: "host-router", Set: CI, Summary: "a host's router is killed, frozen and restarted: no request fails or takes over a second",
		shape: throughRouters(lab.Options{}, 2), flawless: true, slowest: time.Second,
		script: func(r *run) { r.loseRouters("host_router_down", "router-a-host1", "router-e-host1") },
	},
	{
		Name: "concentrator", Set: CI, Summary: "a concentrator, and a router behind others, are killed, frozen and restarted: no request fails or takes over a second",
		shape: lab.Options{Gateways: 10, Routers: 5}, flawless: true, slowest: time.Second,
		script: func(r *run) { r.loseRouters("router_down", "router-a1", "router-e5") },
	},
	{
		Name: "add-routers", Set: CI, Summary: "routers are added to a running cluster, and removed again, with no failed request",
		shape: throughRouters(lab.Options{}, lab.NoRouters), flawless: true,
		script: func(r *run) {
			r.noFailover(func() {
				for _, routers := range []int{2, 1, lab.NoRouters} {
					r.setRouters(routers)
				}
			})
		},
	},
}

// loseRouters puts routers through each fault in turn. Status must name them in a finding meanwhile.
func (r *run) loseRouters(finding string, names ...string) {
	r.noFailover(func() {
		for _, fault := range []struct{ begin, end func(...string) }{{r.kill, r.start}, {r.freeze, r.wake}, {r.stop, r.start}} {
			r.allReport()
			fault.begin(names...)
			r.awaitStatus(check.Bound, "status to name the routers", namesInFinding(finding, names))
			fault.end(names...)
		}
		r.allReport()
	})
}

// setRouters changes the number of routers in each site. Those that are removed must exit by themselves.
func (r *run) setRouters(routers int) {
	r.say("operator: give each site %d routers", max(routers, 0))
	r.shape.Routers = routers
	r.up()
	for _, n := range r.those(func(n *node) bool { return n.Role == cell.RoleRouter }) {
		if !slices.ContainsFunc(r.info.Nodes, func(listed lab.Node) bool { return listed.Name == n.Name }) {
			r.nodes = slices.DeleteFunc(r.nodes, func(other *node) bool { return other == n })
		}
	}
	r.await(check.Bound, "removed routers to exit", r.lab.NoStrays)
	r.allReport()
	r.resumes()
}

// allReport waits until status has nothing to say against any node, and counts each gateway once.
func (r *run) allReport() {
	r.awaitStatus(check.Bound, "every node to report", func(s *admin.Status) error {
		processes := 0
		for _, n := range s.Nodes {
			processes += n.Reporting
			if n.Reporting != n.Configured {
				return fmt.Errorf("it has %+v", n)
			}
		}
		// A removed router may knock before it exits, which is remembered for a while.
		faulty := slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code != "machine_refused" })
		if processes != len(r.nodes) || faulty {
			return fmt.Errorf("%d of %d do, and the findings are %v", processes, len(r.nodes), s.Findings)
		}
		return nil
	})
}

func namesInFinding(code string, names []string) func(*admin.Status) error {
	return func(s *admin.Status) error {
		for _, name := range names {
			if !slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code && strings.Contains(f.Detail, name) }) {
				return fmt.Errorf("the findings are %v", s.Findings)
			}
		}
		return nil
	}
}
