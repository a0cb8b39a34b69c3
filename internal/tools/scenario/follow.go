package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// Follow runs a plan on a lab, and returns the report on its steps and the checker's.
// The plan gives the accounts, and the number of gateways unless s.Shape does.
func Follow(ctx context.Context, s Setup, plan Plan, processes int, seed uint64) (steps string, _ *check.Report, _ error) {
	s.Users, s.Entries, s.Days = plan.Users, plan.Entries, plan.Days
	sites := len(s.Shape.SiteNames())
	s.Shape.Gateways = cmp.Or(s.Shape.Gateways, (plan.Gateways+sites-1)/sites)
	s.Shape.Standbys = cmp.Or(s.Shape.Standbys, plan.Standbys)
	traffic := plan.traffic()
	traffic.Seed, traffic.Duration = cmp.Or(seed, rand.Uint64()), traffic.Duration+time.Minute
	var seen *report
	var tailed consumer.Tailed
	checked, err := Measure(ctx, s, func(r *Run) error {
		nodes := each(r.Info.Nodes, labNode)
		if err := errors.Join(plan.fits(nodes), plan.fitsLab()); err != nil {
			return fmt.Errorf("%w: %w", lab.ErrInvalid, err)
		}
		r.Known = plan.scenario()
		before, err := r.Steady(ctx, r.Known.SteadyFrom, r.Known.SteadyUntil)
		if err != nil {
			return err
		}
		return r.UnderLoad(ctx, traffic, processes, func(ctx context.Context) (err error) {
			seen = newReport(plan, r.start, nodes)
			seen.before = before
			tailed, err = plan.tailing(ctx, r.Info.Target(), 0, 1, func() error { return r.follow(ctx, seen) })
			return errors.Join(err, tailed.Err())
		})
	})
	if err != nil {
		return "", nil, err
	}
	seen.traffic = *checked
	steps = seen.text()
	if plan.Consumer {
		steps += tailed.String() + "\n"
	}
	return steps, checked, nil
}

// labNode takes each of a lab's nodes for a host, though all have one machine's counters.
func labNode(n lab.Node) Node {
	kind, number := string(n.Role), strings.TrimPrefix(n.Name, string(n.Role)+"-"+n.Site)
	if n.OnHost() {
		kind, number = "host-router", strings.TrimPrefix(number, "-host")
	}
	return Node{
		Name: n.Name, Role: n.Role, Site: n.Site, Host: n.Name, Metrics: strings.TrimPrefix(n.MetricsURL, "http://"),
		alias: strings.TrimSuffix(n.Site+"-"+kind+"-"+number, "-"),
	}
}

// fitsLab refuses faults of the network that overlap but end apart, since a lab heals them all at once.
func (p Plan) fitsLab() error {
	faults := where(p.Steps, Step.onNetwork)
	for _, a := range faults {
		if slices.ContainsFunc(faults, func(b Step) bool { return b.At <= a.Until && a.Until < b.Until }) {
			return fmt.Errorf("in a lab, every fault of the network that has begun by %d s must end then too", a.Until)
		}
	}
	return nil
}

// follow does the plan's steps to the lab, and samples it until the plan's end.
func (r *Run) follow(ctx context.Context, seen *report) error {
	var mu sync.Mutex
	s := &stage{stopwatch: r.stopwatch, nodes: seen.nodes, machine: r.Lab.Machine(), launch: func(n Node) error { return r.Lab.Start(n.Name) }}
	s.dataDir = func(n Node) string {
		return r.Info.Nodes[slices.IndexFunc(r.Info.Nodes, func(own lab.Node) bool { return own.Name == n.Name })].DataDir
	}
	s.disturb = func(ctx context.Context, step Step) error { return r.disturb(ctx, s, step) }
	s.keep = func(n note) {
		mu.Lock()
		defer mu.Unlock()
		seen.notes = append(seen.notes, n)
	}
	var samples usage
	watching, stop := context.WithCancel(ctx)
	err := together(func() error {
		watch(watching, r.stopwatch, time.Second, s.machine, s.nodes, func(row sample) { samples = append(samples, row) })
		return nil
	}, func() error {
		defer stop()
		if err := s.follow(ctx, seen.plan.Steps); err != nil {
			return err
		}
		return r.SleepUntil(ctx, seconds(seen.plan.Seconds))
	})
	if err != nil {
		return err
	}
	for _, n := range s.nodes {
		seen.usage[n.Host] = samples
	}
	// A probe that left before its fault took effect must not end the outage.
	for i, f := range r.Known.Faults {
		first := period{f.At.Seconds(), f.At.Seconds() + 1}
		if at := slices.IndexFunc(seen.notes, func(n note) bool { return first.has(n.At) }); at >= 0 {
			r.Known.Faults[i].InForce = time.Duration(seen.notes[at].At * float64(time.Second))
		}
	}
	r.Await(ctx, r.Elapsed()+check.Bound, time.Second, func(*admin.Status) bool {
		seen.events, err = r.Admin.Events(ctx, 0)
		return err == nil
	})
	return err
}

// disturb does a step with the lab's proxies. A cut takes the whole site of each node named.
func (r *Run) disturb(ctx context.Context, s *stage, step Step) error {
	err := s.SleepUntil(ctx, seconds(step.At))
	switch {
	case err != nil:
		return err
	case step.Do == "block-push":
		err = r.Lab.BlockPush()
	case step.Do == "delay-push":
		err = r.Lab.DelayPush(millis(step.DelayMillis))
	default:
		sites := sitesOf(step.targets(s.nodes))
		err = errors.Join(each(sites, r.Lab.Cut)...)
		s.note("cut %s", strings.Join(sites, ", "))
	}
	if err == nil {
		err = s.SleepUntil(ctx, seconds(step.Until))
	}
	return errors.Join(err, r.Lab.Heal())
}
