package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load/follow"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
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

// run is a benchmark whose lab is up.
type run struct {
	*scenario.Run
	opts   Options
	result *Result
}

// phases is what happens while the load runs.
func (r run) phases(ctx context.Context) error {
	if err := r.steady(ctx); err != nil {
		return err
	}
	for i := range r.opts.cuts() {
		if err := r.SleepUntil(ctx, r.Known.SteadyUntil+probeLead); err != nil {
			return err
		}
		if err := r.cut(ctx, i); err != nil {
			return fmt.Errorf("cut %d: %w", i+1, err)
		}
	}
	r.result.Cost.notePeaks(r.Info.Nodes)
	return nil
}

func (r run) steady(ctx context.Context) error {
	if _, err := r.Steady(ctx, r.opts.Warmup, r.opts.Warmup+r.opts.Duration); err != nil {
		return err
	}
	if err := r.SleepUntil(ctx, r.Known.SteadyFrom); err != nil {
		return err
	}
	r.Say("steady phase, %s", r.opts.Duration)
	nodes := map[cell.Role][]int{}
	for _, n := range r.Info.Nodes {
		nodes[n.Role] = append(nodes[n.Role], n.PID)
	}
	servers, tools := meter(nodes), meter(map[string][]int{toolLoad: r.Loaders, toolProxies: r.Lab.ProxyPIDs()})
	err := r.SleepUntil(ctx, r.Known.SteadyUntil)
	r.result.Cost.CPUSeconds, r.result.Cost.ToolSeconds = servers(), tools()
	return err
}

func (r run) cut(ctx context.Context, i int) error {
	before, err := r.Admin.Status(ctx)
	if err != nil {
		return err
	}
	cut := r.chooseCut(i, before)
	name := fmt.Sprintf("cut %d (site %s, leader %s)", i+1, cut.Site, map[bool]string{true: "there", false: "elsewhere"}[cut.LeaderThere])
	callers, err := follow.Start(ctx, r.Info.Target())
	if err != nil {
		return err
	}
	clock.Sleep(ctx, clientLead)
	r.Say("%s at %.1f s", name, r.Elapsed().Seconds())
	callers.Fault()
	inForce, err := r.Cut(name, cut.Site)
	if err == nil {
		err = r.holdCut(ctx, cut.Site, inForce)
	}
	longest, failure := callers.Stop()
	if failure == nil {
		cut.Client = longest
	} else {
		r.Say("a write of the Go client failed: %v", failure)
	}
	healed, healErr := r.Heal()
	if err := errors.Join(err, healErr); err != nil {
		return err
	}
	if r.Await(ctx, healed+r.opts.Failback, statusEvery, func(now *admin.Status) bool { return restored(before, now) }) {
		cut.Failback = r.Elapsed() - healed
		r.Say("healed; the cells were back after %.1f s", cut.Failback.Seconds())
	} else {
		r.Say("healed; the cells were not all back after %s", r.opts.Failback)
	}
	r.result.Cuts = append(r.result.Cuts, cut)
	return r.SleepUntil(ctx, healed+check.Rejoin)
}

func (r run) chooseCut(i int, now *admin.Status) Cut {
	var leaderSite string
	if n := slices.IndexFunc(r.Info.Nodes, func(n lab.Node) bool { return n.Name == now.Leader }); n >= 0 {
		leaderSite = r.Info.Nodes[n].Site
	}
	site := r.opts.Cut
	switch site {
	case CutEach:
		site = r.Lab.SiteNames()[i%r.Lab.Sites]
	case CutLeader:
		site = leaderSite
	case CutHot:
		site = now.Cells[history.Hot.Cell(r.Info.Target().Regions)].Home
	}
	return Cut{Site: site, LeaderThere: site == leaderSite}
}

// holdCut keeps the cut for its time, and beyond that while any cell has yet to
// reopen without the site. Otherwise the heal would end a slow failover, and
// hide a breach of the bound.
func (r run) holdCut(ctx context.Context, site string, inForce time.Duration) error {
	if err := r.SleepUntil(ctx, inForce+r.opts.CutFor); err != nil {
		return err
	}
	waiting := func(c admin.Cell) bool { return !c.State.Active() || c.WaitsFor(site) }
	r.Await(ctx, inForce+check.Bound+time.Second, statusEvery, func(s *admin.Status) bool { return !slices.ContainsFunc(s.Cells, waiting) })
	return context.Cause(ctx)
}

// restored reports whether every site carries what it did before a cut, give or
// take the odd cell that the sites cannot share, and every cell is protected.
func restored(before, now *admin.Status) bool {
	even := slices.EqualFunc(before.Sites, now.Sites, func(was, is admin.Site) bool {
		return is.Homes >= was.Homes-1 && is.Standbys >= was.Standbys-1
	})
	return even && now.Serving() && !slices.ContainsFunc(now.Cells, func(c admin.Cell) bool { return !c.Protected })
}
