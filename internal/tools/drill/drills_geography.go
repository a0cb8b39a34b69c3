package drill

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

func regional(o *load.Options) { o.Workload = load.Regional }

var geographyDrills = []Drill{
	{
		Name: "region-home-lost", Set: CI, Summary: "a region's home is lost, and then a second of its three sites: its cells wait, and no copy leaves it",
		shape: lab.Options{Regions: true, RegionSites: 3}, traffic: regional,
		script: func(r *run) {
			r.allAtHome()
			r.cut("a")
			r.resumes()
			r.awaitStatus(patience, "the failover to end", eachCell(func(c admin.Cell) bool { return c.State == cell.Serving }))
			r.cut("b") // Regions a and b are confined to sites a, b and c.
			r.cellsWaited = true
			r.awaitStatus(check.Bound, "two regions' cells to wait, and no others", eachCell(func(c admin.Cell) bool {
				if c.Region == "a" || c.Region == "b" {
					return c.Stuck && strings.Contains(c.Reason, "region "+c.Region)
				}
				return !c.Closed
			}))
			r.heal()
			r.whole()
			r.settles()
			r.allAtHome()
			r.stayedInRegions()
		},
	},
	{
		Name: "region-moves", Set: All, Summary: "a region is given other sites, and no operator's command takes a copy out of it, with no failed request",
		shape: lab.Options{Regions: true, RegionSites: 3}, traffic: regional, flawless: true,
		script: func(r *run) {
			r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpMove, Cell: new(cell.ID(0)), Home: "e"})
			r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpDrain, Site: "a"})
			r.operate(failover.Request{Op: failover.OpEvacuate, Site: "a"})
			r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpEvacuate, Site: "b"})
			r.operate(failover.Request{Op: failover.OpRestore, Site: "a"})
			r.operate(failover.Request{Op: failover.OpRebalance})
			r.allAtHome()
			r.stayedInRegions()
			moved := config.Region{Name: "a", Cells: r.info.Regions[0].Cells, Home: []string{"e"}, Sites: []string{"c", "d", "e"}}
			r.changeLab(func() error { return r.lab.SetRegion(r.ctx, moved) }, "confine region a to sites c, d and e")
			r.awaitStatus(patience, "the region to move", eachCell(func(c admin.Cell) bool {
				return c.Region != "a" || c.Settled && c.Home == "e" && slices.Contains(moved.Sites, c.Standby) && slices.Contains(moved.Sites, c.Spare)
			}))
		},
	},
	{
		Name: "grow-and-shrink", Set: All, Summary: "three sites grow to five and back, with no failed request",
		shape: lab.Options{Sites: 3}, flawless: true,
		script: func(r *run) {
			r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpDrain, Site: "c"})
			r.addSite("d", func() {})
			r.moveMember("controller-a2", "d")
			r.addSite("e", func() {})
			r.moveMember("controller-b2", "e")
			r.moveMember("controller-b2", "b")
			r.removeSite("e", func() {})
			r.moveMember("controller-a2", "a")
			r.removeSite("d", func() {})
			r.awaitStatus(patience, "a status with no risk", (*admin.Status).SafeToRestart)
		},
	},
	{
		Name: "site-changes-interrupted", Set: All, Summary: "a site is lost while another is being added, and again while one is being removed; then the members restart without a third",
		shape: lab.Options{Sites: 3}, traffic: balanced,
		script: func(r *run) {
			r.addSite("d", func() { r.loseForAWhile("a") })
			r.moveMember(member("c"), "d")
			r.removeSite("c", func() { r.loseForAWhile("d") })
			r.protected()
			r.kill("d")
			r.resumes()
			r.kill("controller-a", "controller-a2", "controller-b", "controller-b2")
			r.start("a", "b")
			r.awaitStatus(check.Bound, "a leap on two of the new three sites", eachCell(func(c admin.Cell) bool { return c.Epoch > msg.LeapSpan && !c.Closed }))
		},
	},
	{
		Name: "replace-lost-site", Set: CI, Summary: "one site of three is lost for good, and a new one takes its place",
		shape: lab.Options{Sites: 3},
		script: func(r *run) {
			r.kill("c")
			r.resumes()
			r.unnoticed(func() {
				r.begin(failover.Request{Op: failover.OpRetire, Site: "c", ConfirmStopped: true})
				r.addSite("d", func() {})
				r.moveMember(member("c"), "d")
				r.protected()
				r.changeLab(func() error { return r.lab.RemoveSite(r.ctx, "c") }, "remove site c")
				r.awaitStatus(patience, "a status with no risk", (*admin.Status).SafeToRestart)
			})
			r.cut("a")
			r.resumes()
		},
	},
}

// changeLab changes the lab's file of sites, asking again while it is told that this is too soon.
func (r *run) changeLab(change func() error, what string) {
	r.say("operator: %s", what)
	r.await(check.Bound, "init to accept the change", func() error {
		err := change()
		if !errors.Is(err, admin.ErrTooSoon) {
			r.must(err)
		}
		return err
	})
	r.connect()
	r.nodes = slices.DeleteFunc(r.nodes, func(n *node) bool {
		return !slices.ContainsFunc(r.info.Nodes, func(now lab.Node) bool { return now.Name == n.Name && now.Site == n.Site })
	})
	r.sites = r.lab.SiteNames()
	r.learn(r.info.Nodes)
}

// addSite calls midway while cells are moving there.
func (r *run) addSite(site string, midway func()) {
	r.changeLab(func() error { return r.lab.AddSite(r.ctx, site) }, "start site "+site)
	r.awaitStore(store(site), "up", func(s admin.Store) bool { return s.Alive })
	outcome := r.begin(failover.Request{Op: failover.OpAdd, Site: site})
	midway()
	r.complete(failover.OpAdd, outcome)
	sites := r.status().Sites
	r.say("site %s has %+v", site, sites[len(sites)-1].Load)
	r.demand(sites[len(sites)-1].Homes >= cell.Count/len(sites)*2/3, "site %s has far less than its share", site)
	r.resumes()
}

// removeSite calls midway while cells are moving away.
func (r *run) removeSite(site string, midway func()) {
	r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpRetire, Site: site, ConfirmStopped: true})
	r.demand(r.lab.RemoveSite(r.ctx, site) != nil, "site %s was removed with its copies", site)
	outcome := r.begin(failover.Request{Op: failover.OpDrain, Site: site})
	midway()
	r.complete(failover.OpDrain, outcome)
	r.awaitStore(store(site), "empty", func(s admin.Store) bool { return s.Load == admin.Load{} })
	r.operate(failover.Request{Op: failover.OpRetire, Site: site, ConfirmStopped: true})
	r.stop(gateway(site))
	r.changeLab(func() error { return r.lab.RemoveSite(r.ctx, site) }, "remove site "+site)
	r.resumes()
}

func (r *run) moveMember(name, site string) {
	r.changeLab(func() error { return r.lab.MoveMember(r.ctx, name, site) }, "move "+name+" to site "+site)
	r.await(check.Bound, "every member to boot", r.booted)
}

func (r *run) loseForAWhile(site string) {
	r.sleepUpTo(3 * time.Second)
	r.cut(site)
	r.resumes()
	r.sleep(2 * time.Second)
	r.heal()
	r.resumes()
}

func (r *run) allAtHome() {
	r.awaitStatus(0, "each region's cells to be at home", eachCell(func(c admin.Cell) bool { return c.Region == "" || c.Home == c.Region }))
}

// stayedInRegions demands that no move has named a store outside its cell's region.
func (r *run) stayedInRegions() {
	regions, events := r.status().Regions, r.events(0)
	for _, e := range events {
		i := r.info.Regions.Index(r.info.Regions.Holding(*e.Cell).Name)
		for _, n := range r.find(e.Home, e.Standby, e.Spare) {
			r.demand(i == len(regions) || slices.Contains(regions[i].Sites, n.Site), "cell %d was on %s in epoch %d", *e.Cell, n.Name, e.Epoch)
		}
	}
	r.say("none of %d moves left a region", len(events))
}
