package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// The status may vouch for a store or a member that has gone for beatLag, and for a gateway or a router for reportLag.
	beatLag, reportLag = 1500 * time.Millisecond, 4 * time.Second
	// aftermath is how long requests may go on failing after a fault has ended, as they reach their deadlines.
	aftermath = 5 * time.Second
	// A wave that has had fewer than enoughRequests is watched for up to maxOvertime more.
	enoughRequests, maxOvertime = 100, 20 * time.Second
	// allGateways stands for them among the nodes' names, since the status only counts them.
	allGateways = "the gateways"
	// watching is what a trial waits for while nothing is wrong.
	watching = "watching"
)

// programFindings are those that a program's bug can cause.
var programFindings = []string{"messages_stalled", "timers_failing"}

// trial watches a wave from the end of its commands until the next may go. What goes wrong meanwhile is held
// against the new program, unless the cluster has a fault elsewhere: that stops the trial's clocks.
type trial struct {
	*rollout
	// restarting has those of the wave's nodes that have just had the command for the first time.
	wave, restarting wave
	// baking says that the wave is the canary, and has been given its cells.
	baking bool
	// part is roughly the share of the requests that the wave has.
	part   float64
	before *admin.Status
	began  time.Time
	// lookedAt is the time of the last look, and faultAt that of the last one to find a fault.
	lookedAt, faultAt time.Time
	// served is for how long the wave has been up since it was last absent, and away the reverse.
	served, away time.Duration
	// reached has how far each of the wave's copies has caught up, and stuck for how long none has got further.
	reached [cell.Count]uint64
	stuck   time.Duration
	// ailed is for how much longer it has lately been too slow than not, and doubted for how long it has been in doubt.
	ailed, doubted time.Duration
	// up has the nodes that were up at the last look, and falls how often each has gone down.
	up    map[string]bool
	falls map[string]int
	// seconds has the traffic since the last fault, up to the time sampled. recent and answered go on through faults.
	seconds, recent []tally
	sampled         time.Time
	answered        float64
}

func (r *rollout) newTrial(w, restarting wave, before *admin.Status) *trial {
	peers := wave(r.Nodes).without(func(n config.Node) bool { return n.Role != w[0].Role })
	return &trial{
		rollout: r, part: float64(len(w)) / float64(len(peers)), wave: w, restarting: restarting, before: before,
		began: time.Now(), lookedAt: time.Now(), up: map[string]bool{}, falls: map[string]int{},
	}
}

// until judges the wave until check has nothing to wait for.
func (t *trial) until(ctx context.Context, check func(*admin.Status) string) error {
	return t.await(ctx, func(s *admin.Status) (string, error) {
		waiting, err := t.judge(ctx, s)
		if waiting == "" && err == nil {
			waiting = check(s)
		}
		return waiting, err
	})
}

// judge returns a *failure, or else what keeps the wave from being judged.
func (t *trial) judge(ctx context.Context, s *admin.Status) (waiting string, err error) {
	passed := time.Since(t.lookedAt)
	t.lookedAt = time.Now()
	if err := t.quarantined(s); err != nil {
		return "", err
	}
	unsampled := t.sample(ctx, s)
	if time.Since(t.began) < t.wave.lag() {
		return watching, nil
	}
	if err := t.crashed(s); err != nil {
		return "", err
	}
	absent, fault := cmp.Or(t.absent(s, t.wave), t.notRestarted(s)), t.fault(s, t.wave)
	if fault != "" || strained(s, t.wave) != "" {
		t.faultAt, t.seconds = time.Now(), nil
	}
	if fault != "" || absent != "" {
		t.reached, t.stuck = [cell.Count]uint64{}, 0
	}
	switch {
	case fault != "":
		return fault, nil
	case absent == "":
		t.served, t.away = t.served+passed, 0
		if err := cmp.Or(t.catchUp(s, passed), t.keepUp(s, passed), t.settleDoubt(passed)); err != nil {
			return "", err
		}
	case t.away >= t.Timeout:
		return "", &failure{fmt.Sprintf("after %v, %s", t.Timeout, absent), t.wave}
	default:
		t.served, t.away = 0, t.away+passed
	}
	if unsampled != nil {
		return unsampled.Error(), nil
	}
	if time.Since(t.faultAt) < aftermath {
		return absent, nil
	}
	if sum, bad := condemned(t.seconds, t.part); bad {
		return "", &failure{fmt.Sprintf("since the restart of %s, %.0f requests have failed where %.0f were expected to",
			t.wave, sum.failed, sum.expected), t.wave}
	}
	for _, f := range s.Findings {
		if slices.Contains(programFindings, f.Code) && !finds(t.before, f.Code) {
			return "", &failure{fmt.Sprintf("since the restart of %s, %s", t.wave, f.Detail), t.wave}
		}
	}
	return absent, nil
}

func (w wave) lag() time.Duration {
	if w[0].Role.KeepsData() {
		return beatLag
	}
	return reportLag
}

func finds(s *admin.Status, code string) bool {
	return slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code })
}

// sample takes the seconds of traffic that have passed since the last look.
func (t *trial) sample(ctx context.Context, s *admin.Status) error {
	traffic, err := t.Cluster.Traffic(ctx, s.Member, t.sampled)
	if err != nil {
		return err
	}
	if t.sampled.IsZero() {
		t.sampled, traffic.Samples = traffic.Now, nil
	}
	exposed := make([]bool, len(s.Cells))
	for id, c := range s.Cells {
		exposed[id] = t.exposes(c)
	}
	for _, sample := range traffic.Samples {
		second := weigh(sample, &t.Usual, exposed)
		t.sampled, t.answered = sample.Time, t.answered+second.answered
		t.recent = last(append(t.recent, second), doubtSeconds)
		if time.Since(t.faultAt) >= aftermath {
			t.seconds = last(append(t.seconds, second), usualSeconds)
		}
	}
	return nil
}

// exposes reports whether a cell's failures count against the wave.
func (t *trial) exposes(c admin.Cell) bool {
	switch {
	case !t.wave.is(cell.RoleStore):
		return true
	case t.Trial.Confined:
		return t.wave.has(c.HomeStore)
	}
	return slices.ContainsFunc(c.MemberStores(), func(store string) bool { return t.Steps[store] != "" })
}

// inDoubt reports whether too many requests have just failed, though not yet for long enough to condemn the wave.
// Trouble elsewhere may be why the canary's requests fail, but is no proof of its program.
func (t *trial) inDoubt() bool {
	return total(last(t.seconds, doubtSeconds)).tooMany(t.part) || t.baking && total(t.recent).tooMany(t.part)
}

// settleDoubt fails a canary that stays in doubt for the Timeout, as it does if another store is always strained.
func (t *trial) settleDoubt(passed time.Duration) error {
	t.doubted += passed
	if !t.baking || !t.inDoubt() {
		t.doubted = 0
	}
	if t.doubted >= t.Timeout {
		return &failure{fmt.Sprintf("for %v, more requests have failed on %s than on other stores", t.Timeout, t.wave), t.wave}
	}
	return nil
}

// quarantined fails if a call has run away in the new program.
func (t *trial) quarantined(s *admin.Status) error {
	for _, call := range s.Quarantine.Calls {
		known := slices.ContainsFunc(t.before.Quarantine.Calls, func(old admin.QuarantinedCall) bool { return old.ID == call.ID })
		if !known && t.before.FromLeader() && t.Steps[call.Store] != "" {
			return &failure{fmt.Sprintf("on %s, a call %s (%s)", call.Store, call.Cause, call.Call), t.blamed(call.Store)}
		}
	}
	for _, request := range s.Quarantine.AtGateways {
		if t.wave.is(cell.RoleGateway) && !slices.Contains(t.before.Quarantine.AtGateways, request) {
			return &failure{"at a gateway, " + request, t.wave}
		}
	}
	return nil
}

// crashed fails if a node on the new program has gone down twice more than any on the old. Once may be its machine's fault.
// Those that have passed their own waves get one more chance: they are many, so ordinary faults soon strike one of them twice.
func (t *trial) crashed(s *admin.Status) error {
	if !s.FromLeader() {
		return nil
	}
	note := func(name string, up bool) {
		if t.up[name] && !up {
			t.falls[name]++
		}
		t.up[name] = up
	}
	reachable := len(s.Links) == 0 && !slices.ContainsFunc(s.Sites, func(site admin.Site) bool { return !site.Alive })
	held := func(name string) int {
		if t.Steps[name] == passed {
			return t.falls[name] - 1
		}
		return t.falls[name]
	}
	tooMany, worst := 2, ""
	for _, n := range t.Nodes {
		// Gateways and routers also go unheard, or cease to be ready, for others' faults.
		if n.Role.KeepsData() && reachable || n.Role == cell.RoleRouter && t.fault(s, wave{n}) == "" {
			note(n.Name, isUp(s, n))
		} else if !isUp(s, n) {
			t.up[n.Name] = false // It may be heard again a little later than its site or its link.
		}
		if t.Steps[n.Name] == "" {
			tooMany = max(tooMany, t.falls[n.Name]+2)
		} else if held(n.Name) > held(worst) {
			worst = n.Name
		}
	}
	if held(worst) >= tooMany {
		return &failure{fmt.Sprintf("%s has gone down %d times on the new program", worst, t.falls[worst]), t.blamed(worst)}
	}
	if t.wave.is(cell.RoleGateway) && t.fault(s, t.wave) == "" {
		note(allGateways, t.absent(s, t.wave) == "")
	}
	if t.falls[allGateways] >= tooMany {
		return &failure{fmt.Sprintf("gateways have gone down %d times since the restart of %s", t.falls[allGateways], t.wave), t.wave}
	}
	return nil
}

// blamed returns the wave if a node is in it, and otherwise just that node.
func (t *trial) blamed(name string) wave {
	if t.wave.has(name) {
		return t.wave
	}
	return t.named([]string{name})
}

// isBack has nothing to add to what every look checks.
func (t *trial) isBack(*admin.Status) string { return "" }

// watch goes on for a time, and until the wave has had enough requests to be judged by.
func (t *trial) watch(ctx context.Context, least time.Duration) error {
	t.served, t.answered = 0, 0
	err := t.until(ctx, func(*admin.Status) string {
		few := t.answered > 0 && t.answered*t.part < enoughRequests && t.served < least+maxOvertime
		if t.served < max(least, reportLag) || few || t.inDoubt() || t.ailed > 0 {
			return watching
		}
		return ""
	})
	if err == nil && t.answered == 0 {
		t.say("Warning: no requests came, so this shows only that the program runs.")
	}
	return err
}

// finish returns once the wave has its cells back, has done well with them, and the next may go.
func (t *trial) finish(ctx context.Context) error {
	hurried := false
	return t.until(ctx, func(s *admin.Status) string {
		hurried = hurried || t.hurry(ctx, s, t.wave)
		unsafe := t.unsafe(s)
		if unsafe == "" && t.inDoubt() {
			return watching
		}
		return unsafe
	})
}

// hurry has a wave's cells come back at an operator's pace, in place of a failback's, once its stores have
// caught up. It reports whether that is dealt with.
func (r *rollout) hurry(ctx context.Context, s *admin.Status, w wave) bool {
	if !w.is(cell.RoleStore) {
		return true
	}
	site := w[0].SiteName
	if site != r.Evacuated && slices.ContainsFunc(s.Sites, func(known admin.Site) bool { return known.Name == site && known.Evacuated }) {
		return true // An operator has done that.
	}
	return !finds(s, "cells_unprotected") && r.ask(ctx, failover.Request{Op: failover.OpRestore, Site: site}) == nil
}
