package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// statusLife is how long a status is reused while Raft stands still, so that no
// number of callers can keep the loop busy.
const statusLife = 100 * time.Millisecond

type recentStatus struct {
	status *admin.Status
	raft   consensus.Status
	at     time.Duration
}

// status returns the member's view, which callers share and must not change.
func (c *controller) status(ctx context.Context) (*admin.Status, error) {
	return inLoop(ctx, c, func(now time.Duration) *admin.Status {
		if r, raft := &c.recent, c.member.Raft(); r.status == nil || r.raft != raft || now-r.at > statusLife {
			v := c.view(now)
			s := v.status(c.node.Self.Name)
			s.Nodes, s.FailedShare = c.describeNodes(v), c.traffic.failedShare()
			s.Rollout, s.Backup = c.describeRollout(v), c.describeBackup(v)
			s.ColdBytes, s.Places = c.health.coldBytes(v.local), c.describePlaces(v, s)
			s.Quarantine = c.describeQuarantine(v)
			s.BackupOptional = c.node.Config().Backup == config.NoBackup
			c.describeRemains(v, s.Regions)
			own := c.node.Incarnation().ID
			s.Incarnation = admin.Incarnation{Founded: own.Founded(), None: own == incarnation.None, Upgrading: own == incarnation.Unstamped, Spent: c.member.Spent()}
			s.Incarnation.Earlier, s.Incarnation.Later = c.node.Outsiders()
			s.Waits, s.Findings = s.GroupWaits(), s.Diagnose()
			*r = recentStatus{s, raft, now}
		}
		return c.recent.status
	})
}

// names turns ids into what people call them.
type names struct{ *cell.Topology }

func (t names) node(id cell.NodeID) string {
	if n, ok := t.Node(id); ok || id == 0 {
		return n.Name
	}
	return fmt.Sprint("removed-store-", id)
}

func (t names) placement(p failover.Placement) admin.Placement {
	return admin.Placement{Home: t.node(p.Home), Standby: t.node(p.Standby), Spare: t.node(p.Spare)}
}

func (t names) event(e failover.Event) admin.Event {
	out := admin.Event{
		Seq: e.Seq, Time: e.Time, Epoch: e.Epoch, State: e.State, Placement: t.placement(e.Placement),
		Cause: e.Cause, Store: t.node(e.Store), By: e.By, Note: e.Note,
	}
	if e.Epoch != 0 {
		out.Cell = new(e.Cell)
	}
	return out
}

// view is a member at one moment.
type view struct {
	member *member.Member
	names
	now time.Duration
	// wall is the cluster's time of day, and local this process's own, for the age of what it has heard.
	wall, local time.Time
}

func (c *controller) view(now time.Duration) view {
	wall, _ := c.node.Clock.At(now)
	return view{c.member, names{c.member.Topology()}, now, wall, time.Now()}
}

func (v view) status(self string) *admin.Status {
	raft, gateways := v.member.Raft(), v.member.Gateways(v.now)
	s := &admin.Status{
		Leader: v.node(v.member.Leader()), Member: self, Term: raft.Term, Applied: raft.Applied,
		Version:   v.member.Version(),
		LastEvent: v.member.State().LastEvent(), Booting: raft.Booting, Lost: v.member.Lost(),
		Gateways: admin.Gateways{Count: gateways.Count, Current: gateways.Current, SpreadMillis: gateways.Spread.Seconds() * 1000},
		Cells:    make([]admin.Cell, cell.Count), Links: v.cutLinks(), Holds: v.holds(),
	}
	for id := range s.Cells {
		s.Cells[id] = v.cell(cell.ID(id))
	}
	s.Sites, s.Stores = v.sitesAndStores(s.FromLeader())
	s.Regions = v.regions()
	s.BalanceStopped = v.member.State().Paused()
	s.Operations = operations(s)
	if slices.ContainsFunc(s.Cells, func(c admin.Cell) bool { return c.Unconfirmed }) {
		for _, id := range v.member.Coordinator().Unreported(v.now, v.member.State()) {
			s.Unreported = append(s.Unreported, v.node(id))
		}
	}
	return s
}

func (v view) cell(id cell.ID) admin.Cell {
	known := v.member.Coordinator().Cell(v.now, v.wall, v.member.State(), id)
	r := known.Record
	c := admin.Cell{
		Cell: id, Region: v.Regions.Holding(id).Name, Epoch: r.Epoch, State: r.State, Stuck: r.Stuck, Settled: known.Settled, Wanted: v.placement(known.Wanted),
		Home: v.SiteNameOf(r.Home.Store), Standby: v.SiteNameOf(r.Standby.Store), Spare: v.SiteNameOf(r.Spare),
		HomeStore: v.node(r.Home.Store), StandbyStore: v.node(r.Standby.Store), SpareStore: v.node(r.Spare),
		Copies: make([]admin.Copy, len(known.Copies)),
	}
	c.Standbys, c.StandbyStores, c.OnTwoSites = []string{}, []string{}, known.LacksSecond
	for _, p := range r.Standbys() {
		if p.Store != 0 {
			c.Standbys, c.StandbyStores = append(c.Standbys, v.SiteNameOf(p.Store)), append(c.StandbyStores, v.node(p.Store))
		}
	}
	c.Unconfirmed, c.FillingSpare = v.member.State().Unconfirmed(id), known.FillingSpare
	c.Work, c.EntriesPerSecond = known.Usage.Answers+known.Usage.Received, known.Usage.Entries
	c.Pinned = v.member.State().Pinned(id)
	if v.member.State().UnsignedForce(id) {
		c.Force = new(r.LastForce())
	}
	c.Forces, c.Forcing, c.GivenUp = r.Forces(), r.ForcedPlan(), v.member.State().GivenUp(id)
	c.Moving, c.Closed = known.Moving, known.Closed
	if w := known.Wait; w != nil {
		c.Wait, c.Reason, c.Remedy = w.Reason, w.Detail, w.Remedy
		if c.Remedy != "" && r.Epoch != 0 && v.member.Raft().Leader == 0 {
			c.Remedy = "first let three members reach each other, since no cell moves and no change is taken without a leader; then " + c.Remedy
		}
	}
	if known.PairBroken && c.Reason == "" {
		c.Reason = strings.Join(c.StandbyStores, " or ") + " does not acknowledge the writes of " + c.HomeStore
	}
	if h := known.Home; h != nil {
		c.StandbyLag, c.SpareLag = lag(h.Standby), lag(h.Spare)
		c.StandbyLag.Entries += h.Uncommitted.Entries
		c.StandbyLag.Millis = max(c.StandbyLag.Millis, h.Uncommitted.Age.Milliseconds())
		c.Restoring = h.Restoring
		c.Protected = h.Spare.Current && !v.down(r.Spare) || r.HasSecond() && h.Standby.Current && !v.down(r.Second.Store)
	}
	for i, held := range known.Copies {
		report := held.Report
		proc := cell.Proc{Store: held.Store, Boot: report.Boot}
		c.Copies[i] = admin.Copy{
			Store: v.node(held.Store), Site: v.SiteNameOf(held.Store), Role: role(r, held.Store),
			Epoch: report.Epoch, Last: report.Last, Applied: report.Applied, Complete: report.Complete,
			Verified: r.Has(proc), AgeMillis: held.Age.Milliseconds(), Fetched: report.Fetched,
			Unindexed: held.Unindexed, Indexed: report.Inherited.Indexed,
		}
		if held.Unindexed && c.Copies[i].Store == c.ThirdStore() {
			c.Protected = false
		}
	}
	return c
}

func (v view) down(store cell.NodeID) bool {
	return v.member.Coordinator().Store(v.now, store).Health != failover.HealthUp
}

func lag(f msg.Follower) admin.Lag {
	return admin.Lag{Entries: f.Lag, Millis: f.LagTime.Milliseconds()}
}

// role names a store's part. A plan's parts come first, as the more telling.
func role(r cell.Record, store cell.NodeID) string {
	parts := []cell.NodeID{r.Plan.Home.Store, r.Plan.Standby.Store, r.Plan.Second.Store, r.Plan.Source.Store, r.Home.Store, r.Standby.Store, r.Second.Store, r.Spare, store}
	return []string{"next_home", "next_standby", "next_standby", "witness", "home", "standby", "standby", "spare", "none"}[slices.Index(parts, store)]
}

func (v view) sitesAndStores(leads bool) ([]admin.Site, []admin.Store) {
	coordinator, state := v.member.Coordinator(), v.member.State()
	var loads cell.BySite[admin.Load]
	var stores []admin.Store
	records := state.Records()
	for _, n := range v.Stores() {
		known := coordinator.Store(v.now, n.ID)
		store := admin.Store{
			Name: n.Name, Site: v.SiteNames[n.Site], Alive: known.Health == failover.HealthUp, Health: known.Health,
			Mode: state.Mode(n.ID), Leaving: known.Leaving, Full: known.Full, StallMillis: known.Stall.Milliseconds(),
			DiskFault: known.DiskFault, Slow: known.Slow, Remote: coordinator.Remote(v.now, state, n.ID), Work: known.Load.Work, CPU: known.Load.CPU.Seconds(), WaitMillis: known.Load.Wait.Milliseconds(),
		}
		store.Unused = !state.Added(n.ID)
		store.Measured, store.StateBytes, store.FreeBytes = known.Measured, known.StateBytes, known.FreeBytes
		store.Witness = coordinator.Witnesses(state, n.ID)
		addLoad(&store.Load, records, n.ID)
		addLoad(&loads[n.Site], records, n.ID)
		stores = append(stores, store)
	}
	var sites []admin.Site
	losses := coordinator.Losses(v.now, state)
	foretold := leads && state.Started() && !slices.ContainsFunc(stores, func(s admin.Store) bool { return s.Alive && !s.Measured })
	for id := range v.Sites().All {
		site := v.site(id)
		site.Load, site.Unabsorbed = loads[id], losses[id].Unabsorbed
		if foretold {
			site.IfLost = v.loss(losses[id])
		}
		sites = append(sites, site)
	}
	return sites, stores
}

func (v view) site(id cell.Site) admin.Site {
	site := admin.Site{
		Name: v.SiteNames[id], Alive: !v.member.Coordinator().SiteDead(id), Evacuated: v.member.State().Evacuated(id),
		Unreported: !v.member.Hears(v.Collector(id)),
	}
	for _, m := range v.MembersAt(id) {
		site.Members++
		if v.member.Hears(m) {
			site.MembersHeard++
		}
	}
	site.MemberAlive = site.MembersHeard == site.Members
	return site
}

func addLoad(load *admin.Load, records []cell.Record, store cell.NodeID) {
	for i := range records {
		switch r := &records[i]; store {
		case r.Home.Store:
			load.Homes++
		case r.Standby.Store, r.Second.Store:
			load.Standbys++
		case r.Spare:
			load.Spares++
		}
	}
}

// cutLinks leaves out the links of a dead site, which would only repeat that.
func (v view) cutLinks() []admin.Link {
	links, coordinator := []admin.Link{}, v.member.Coordinator()
	for from := range v.Sites().All {
		for to := range v.Sites().All {
			if from != to && !coordinator.SiteDead(from) && !coordinator.SiteDead(to) && coordinator.LinkCut(from, to) {
				links = append(links, admin.Link{From: v.SiteNames[from], To: v.SiteNames[to]})
			}
		}
	}
	return links
}

func (v view) holds() []admin.Hold {
	holds := []admin.Hold{}
	for _, h := range v.member.State().Holds(v.wall) {
		scope := "all"
		if h.Cell != nil {
			scope = fmt.Sprint("cell ", *h.Cell)
		} else if h.Site != nil {
			scope = "site " + v.SiteName(*h.Site)
		}
		holds = append(holds, admin.Hold{Scope: scope, Failover: h.Failover, Reason: h.Reason, Who: h.By, Expires: h.Until})
	}
	return holds
}

// operations is worked out from where the cells are, since that is all that the
// controller keeps of an operator's request.
func operations(s *admin.Status) []admin.Operation {
	ops := []admin.Operation{}
	add := func(kind, target string, remaining int) {
		if remaining > 0 {
			ops = append(ops, admin.Operation{Kind: kind, Target: target, Remaining: remaining})
		}
	}
	for _, site := range s.Sites {
		if site.Evacuated {
			add("evacuate", site.Name, site.Homes+site.Standbys)
		}
	}
	for _, store := range s.Stores {
		if store.Mode == failover.ModeDraining {
			add("drain", store.Name, store.Homes+store.Standbys+store.Spares)
		}
	}
	astray := 0
	for _, c := range s.Cells {
		if c.State.Active() && !c.Settled && c.Wait != failover.WaitStore &&
			c.Wanted != (admin.Placement{Home: c.HomeStore, Standby: c.StandbyStore, Spare: c.ThirdStore()}) {
			astray++
		}
	}
	add("move", "", astray)
	return ops
}
