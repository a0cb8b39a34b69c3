//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
)

const (
	verbs        = "cut SITE, heal, kill|start|pause|resume NODE|SITE|leader, starve STORE=0.02, feed STORE, kill-gateways, up, restart-gateways, delay-push 10s, block-push"
	killGateways = "kill-gateways"
)

type step struct {
	at           time.Duration
	verb, object string
}

// cut is the run's last cut.
type cut struct {
	site      string
	at, until time.Duration
	// stopped has the cells whose pair was partly in the site.
	stopped [cell.Count]bool
}

func parseSteps(text string) (steps []step, err error) {
	for line := range strings.SplitSeq(text, ";") {
		words := append(strings.Fields(line), "", "")
		if words[0] == "" {
			continue
		}
		s := step{verb: words[1], object: words[2]}
		if s.at, err = time.ParseDuration(words[0]); err != nil {
			return nil, fmt.Errorf("step %q: %w", line, err)
		}
		steps = append(steps, s)
	}
	return steps, nil
}

// apply takes the steps at their times. What they need to know is fetched
// beforehand, since asking in the middle of a failover would make them late.
func (r *run) apply(ctx context.Context, steps []step) error {
	before, err := r.lab.Status(ctx)
	if err != nil {
		return err
	}
	fmt.Println("the leader is", before.Leader)
	for _, s := range steps {
		if !load.Sleep(ctx, s.at-r.load.Elapsed()) {
			return ctx.Err()
		}
		switch {
		case s.object == "leader":
			s.object = before.Leader
		case s.verb == "cut":
			r.cut = cut{site: s.object, at: r.load.Elapsed()}
			for _, c := range before.Cells {
				r.cut.stopped[c.Cell] = c.Home == s.object || c.Standby == s.object
			}
		}
		if err := r.take(ctx, s); err != nil {
			return fmt.Errorf("%s %s: %w", s.verb, s.object, err)
		}
		if s.verb == "cut" {
			cut := r.cut
			r.probing.Go(func() { r.probe(ctx, cut) })
		}
		fmt.Printf("%s %s: from %.2f s to %.2f s\n", s.verb, s.object, s.at.Seconds(), r.load.Elapsed().Seconds())
	}
	return nil
}

func (r *run) take(ctx context.Context, s step) error {
	onNodes := map[string]func(string) error{
		"cut": r.lab.Cut, "kill": r.lab.Kill, "start": r.lab.Start, "pause": r.lab.Pause, "resume": r.lab.Resume,
	}
	switch act := onNodes[s.verb]; {
	case act != nil:
		return act(s.object)
	case s.verb == "starve" || s.verb == "feed":
		return r.starve(s)
	case s.verb == killGateways:
		return r.killGateways()
	case s.verb == "restart-gateways":
		return r.restartGateways(ctx)
	case s.verb == "up":
		_, err := lab.Up(ctx, r.lab.Dir(), r.labOptions)
		return err
	case s.verb == "heal":
		r.cut.until = r.load.Elapsed()
		return r.lab.Heal()
	case s.verb == "block-push":
		return r.lab.BlockPush()
	case s.verb == "delay-push":
		delay, err := time.ParseDuration(s.object)
		if err != nil {
			return err
		}
		return r.lab.DelayPush(delay)
	}
	return fmt.Errorf("the steps are: %s", verbs)
}

// splitGateways parts each site's first gateway from the rest.
func splitGateways(info lab.Info) (first, rest []lab.Node) {
	seen := map[string]bool{}
	for _, n := range info.Gateways() {
		if seen[n.Site] {
			rest = append(rest, n)
		} else {
			first, seen[n.Site] = append(first, n), true
		}
	}
	return first, rest
}

// killGateways leaves each site's first, which carries the load meanwhile.
func (r *run) killGateways() (err error) {
	_, rest := splitGateways(r.info)
	for _, n := range rest {
		err = errors.Join(err, syscall.Kill(n.PID, syscall.SIGKILL))
	}
	return err
}
