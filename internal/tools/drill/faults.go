package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// step does something to the cluster, and enters it in the account.
func (r *run) step(do func() error, format string, args ...any) {
	r.must(r.ctx.Err())
	began := r.now()
	r.say(format, args...)
	err := do()
	r.changed(began, r.now())
	r.must(err)
}

// fault is a step that does harm.
func (r *run) fault(do func() error, format string, args ...any) {
	r.result.Faults++
	r.step(do, format, args...)
}

// onNodes returns a step's action, which acts on nodes or sites all at once.
func (r *run) onNodes(targets []string, act func(string) error, note func(*node)) func() error {
	return func() error {
		errs := make([]error, len(targets))
		var wg sync.WaitGroup
		for i, target := range targets {
			for _, n := range r.find(target) {
				note(n)
			}
			wg.Go(func() { errs[i] = act(target) })
		}
		wg.Wait()
		return errors.Join(errs...)
	}
}

func list(names []string) string { return strings.Join(names, ", ") }

// hit is a fault of nodes or sites. It counts only if it changes some node.
func (r *run) hit(verb string, targets []string, act func(string) error, note func(*node)) {
	r.nobodyCrashed() // A kill must not cover up a crash.
	for _, n := range r.find(targets...) {
		after := *n
		note(&after)
		if after.down != n.down || after.paused != n.paused {
			r.fault(r.onNodes(targets, act, note), "%s %s", verb, list(targets))
			return
		}
	}
}

// disturb is a fault of the network, unless that is in force already.
func (r *run) disturb(do func() error, format string, args ...any) {
	if what := fmt.Sprintf(format, args...); !slices.Contains(r.disturbances, what) {
		r.disturbances = append(r.disturbances, what)
		r.fault(do, "%s", what)
	}
}

func markDown(n *node) { n.down, n.paused = true, false }

// kill sends SIGKILL to nodes or sites.
func (r *run) kill(targets ...string) { r.hit("kill", targets, r.lab.Kill, markDown) }

// stop shuts nodes or sites down in good order.
func (r *run) stop(targets ...string) { r.hit("shut down", targets, r.lab.Stop, markDown) }

func (r *run) start(targets ...string) {
	note := func(n *node) { n.restarted, n.down = n.restarted || n.down, false }
	r.step(r.onNodes(targets, r.lab.Start, note), "start %s", list(targets))
}

func (r *run) freeze(targets ...string) {
	r.hit("freeze", targets, r.lab.Pause, func(n *node) { n.paused = !n.down })
}

func (r *run) wake(targets ...string) {
	r.step(r.onNodes(targets, r.lab.Resume, func(n *node) { n.paused = false }), "wake %s", list(targets))
}

func (r *run) cut(site string) {
	r.severed = append(r.severed, site)
	r.disturb(func() error { return r.lab.Cut(site) }, "cut off site %s", site)
}

// direction says which traffic of a link is cut.
type direction string

const (
	bothWays direction = "both ways"
	oneWay   direction = "one way"
)

func (r *run) cutLink(from, to string, d direction) {
	r.links++
	r.disturb(func() error { return r.lab.CutLink(from, to, d == oneWay) }, "cut the link from %s to %s, %s", from, to, d)
}

func (r *run) degrade(lossPercent float64, jitter time.Duration) {
	r.disturb(func() error { return r.lab.Degrade(lossPercent, jitter) }, "lose %v%% of packets, with %v of jitter", lossPercent, jitter)
}

// blockPush needs a lab with a PushShare.
func (r *run) blockPush() {
	r.disturb(r.lab.BlockPush, "stop the controller's routes from reaching %s", r.unpushed())
}

// delayPush needs a lab with a PushShare.
func (r *run) delayPush(d time.Duration) {
	r.disturb(func() error { return r.lab.DelayPush(d) }, "delay the controller's routes to %s by %v", r.unpushed(), d)
}

func (r *run) unpushed() string {
	return fmt.Sprint(len(r.those(func(n *node) bool { return n.PushFaults })), " gateways")
}

func (r *run) heal() {
	r.severed, r.links, r.disturbances = nil, 0, nil
	r.step(r.lab.Heal, "heal the network")
}

// repair ends every fault that is in force.
func (r *run) repair() {
	if r.disturbances != nil {
		r.heal()
	}
	var paused, down []string
	for _, n := range r.nodes {
		if n.mend != nil {
			r.mend(n.Name)
		}
		if n.paused {
			paused = append(paused, n.Name)
		}
		if n.down {
			down = append(down, n.Name)
		}
	}
	if paused != nil {
		r.wake(paused...)
	}
	if down != nil {
		r.start(down...)
	}
}
