package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admin"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/internal/load/follow"
)

const (
	// probeLead is how long the probes run before the first cut. They stay out of
	// the steady phase, where they would change the mix whose cost is measured.
	probeLead   = 2 * time.Second
	statusEvery = 250 * time.Millisecond
	// clientLead is long enough for some of the Go client's writes to be in flight at a cut.
	clientLead = 300 * time.Millisecond
)

// Cut describes one cut, beyond its outage.
type Cut struct {
	Site        string `json:"site"`
	LeaderThere bool   `json:"leader_there"`
	// Failback is the time from the heal until the site had its cells again and
	// every cell a ready spare. It is zero if the wait was given up.
	Failback time.Duration `json:"failback_ns"`
	// Client is the longest that a write of the Go client took, whichever site it tried first.
	// It is zero if one failed.
	Client time.Duration `json:"client_ns"`
}

func (r *run) elapsed() time.Duration { return time.Since(r.start) }

func (r *run) sleepUntil(ctx context.Context, at time.Duration) error {
	load.Sleep(ctx, at-r.elapsed())
	return context.Cause(ctx)
}

// phases is what happens while the load runs.
func (r *run) phases(ctx context.Context) error {
	if err := r.steady(ctx); err != nil {
		return err
	}
	for i := range r.cuts() {
		if err := r.sleepUntil(ctx, r.scenario.SteadyUntil+probeLead); err != nil {
			return err
		}
		if err := r.cut(ctx, i); err != nil {
			return fmt.Errorf("cut %d: %w", i+1, err)
		}
	}
	r.result.Cost.notePeaks(r.info.Nodes)
	return nil
}

func (r *run) steady(ctx context.Context) error {
	status, err := r.lab.Status(ctx)
	if err != nil {
		return err
	}
	r.scenario = check.Scenario{SteadyFrom: r.Warmup, SteadyUntil: r.Warmup + r.Duration, RoundTrips: r.lab.RoundTrips()}
	for _, c := range status.Cells {
		r.scenario.Standbys = append(r.scenario.Standbys, c.Standby)
	}
	if err := r.sleepUntil(ctx, r.scenario.SteadyFrom); err != nil {
		return err
	}
	r.report("steady phase, %s", r.Duration)
	nodes := map[cell.Role][]int{}
	for _, n := range r.info.Nodes {
		nodes[n.Role] = append(nodes[n.Role], n.PID)
	}
	servers, tools := meter(nodes), meter(map[string][]int{toolLoad: r.loaders, toolProxies: r.lab.ProxyPIDs()})
	if err := r.sleepUntil(ctx, r.scenario.SteadyUntil); err != nil {
		return err
	}
	r.result.Cost.CPUSeconds, r.result.Cost.ToolSeconds = servers(), tools()
	return nil
}

func (r *run) cut(ctx context.Context, i int) error {
	before, err := r.lab.Status(ctx)
	if err != nil {
		return err
	}
	cut := r.chooseCut(i, before.Leader)
	leader := map[bool]string{true: "there", false: "elsewhere"}[cut.LeaderThere]
	fault := check.Fault{Name: fmt.Sprintf("cut %d (site %s, leader %s)", i+1, cut.Site, leader), Sites: []string{cut.Site}}
	callers, err := follow.Start(ctx, r.info.Target())
	if err != nil {
		return err
	}
	load.Sleep(ctx, clientLead)
	r.report("%s at %.1f s", fault.Name, r.elapsed().Seconds())
	callers.Fault()
	fault.At = r.elapsed()
	err = r.lab.Cut(cut.Site)
	fault.InForce = r.elapsed()
	if err == nil {
		err = r.holdCut(ctx, fault)
	}
	if longest, failure := callers.Stop(); failure == nil {
		cut.Client = longest
	} else {
		r.report("a write of the Go client failed: %v", failure)
	}
	fault.Until = r.elapsed()
	if err := errors.Join(err, r.lab.Heal()); err != nil {
		return err
	}
	if r.await(ctx, fault.Until+r.Failback, func(now *admin.Status) bool { return restored(before, now) }) {
		cut.Failback = r.elapsed() - fault.Until
		r.report("healed; the cells were back after %.1f s", cut.Failback.Seconds())
	} else {
		r.report("healed; the cells were not all back after %s", r.Failback)
	}
	r.scenario.Faults, r.result.Cuts = append(r.scenario.Faults, fault), append(r.result.Cuts, cut)
	return r.sleepUntil(ctx, fault.Until+check.Rejoin)
}

func (r *run) chooseCut(i int, leader string) Cut {
	var leaderSite string
	if n := slices.IndexFunc(r.info.Nodes, func(n lab.Node) bool { return n.Name == leader }); n >= 0 {
		leaderSite = r.info.Nodes[n].Site
	}
	site := r.Cut
	switch r.Cut {
	case CutEach:
		site = lab.SiteNames[i%len(lab.SiteNames)]
	case CutLeader:
		site = leaderSite
	}
	return Cut{Site: site, LeaderThere: site == leaderSite}
}

// holdCut keeps the cut for its time, and beyond that while any cell has yet to
// reopen without the site. Otherwise the heal would end a slow failover, and
// hide a breach of the bound.
func (r *run) holdCut(ctx context.Context, fault check.Fault) error {
	if err := r.sleepUntil(ctx, fault.InForce+r.CutFor); err != nil {
		return err
	}
	waiting := func(c admin.Cell) bool {
		return !c.State.Active() || c.Home == fault.Sites[0] || c.Standby == fault.Sites[0]
	}
	r.await(ctx, fault.InForce+check.Bound+time.Second, func(s *admin.Status) bool { return !slices.ContainsFunc(s.Cells, waiting) })
	return context.Cause(ctx)
}

// await reports whether the status met a condition before the deadline.
func (r *run) await(ctx context.Context, deadline time.Duration, met func(*admin.Status) bool) bool {
	for {
		if status, err := r.lab.Status(ctx); err == nil && len(status.Cells) > 0 && met(status) {
			return true
		}
		if r.elapsed() >= deadline || !load.Sleep(ctx, statusEvery) {
			return false
		}
	}
}

// restored reports whether every site carries what it did before a cut, give or
// take the odd cell that five sites cannot share, and every cell is protected.
func restored(before, now *admin.Status) bool {
	even := slices.EqualFunc(before.Sites, now.Sites, func(was, is admin.Site) bool {
		return is.Homes >= was.Homes-1 && is.Standbys >= was.Standbys-1
	})
	return even && now.Serving() && !slices.ContainsFunc(now.Cells, func(c admin.Cell) bool { return !c.Protected })
}
