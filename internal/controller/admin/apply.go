package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Application is one run of `cellgate apply`, checked but not yet made.
type Application struct {
	*config.Plan
	// urgent says that the change goes ahead with no quorum, and while the members are in doubt.
	urgent bool
	// led says that the members had a leader.
	led bool
	// acceptsLoss is for a leader that checks the places of history. One on 068a7675 would refuse the word.
	acceptsLoss bool
	// needsProof says that a place of history leaves without that word. Only a leader can pass that, however urgent the change.
	needsProof bool
}

// PlanApply is PlanInit for a change that the cluster is to take by itself.
func PlanApply(ctx context.Context, spec *config.Spec, dir string, changes config.Changes) (*Application, error) {
	changes.Sign = true
	members := ask(ctx, dir)
	if members.folder == nil {
		return nil, fmt.Errorf("%w\nA new cluster's folder is made by `cellgate init`", members.failure)
	}
	plan, err := members.plan(spec, dir, changes)
	if err != nil {
		return nil, err
	}
	return members.check(plan, changes)
}

// PlanSigning returns the change that only signs a folder's configuration, or nil if there is no need.
func PlanSigning(ctx context.Context, dir string) (*Application, error) {
	plan, err := config.NewSigning(dir)
	if plan == nil {
		return nil, err
	}
	members := ask(ctx, dir)
	if err := members.checkFolder(dir); err != nil {
		return nil, err
	}
	// Nobody has asked for that change, and the keys that it needs may not have been copied.
	if s := members.status; members.failure == nil && s.Rollout.Revisions[s.Member] < plan.Old().Revision {
		return nil, fmt.Errorf("its revision %d has not reached %s", plan.Old().Revision, s.Member)
	}
	return members.check(plan, config.Changes{})
}

// check foresees the leader's refusals, for a dry run, and so that little is written only to be undone.
func (a answer) check(plan *config.Plan, changes config.Changes) (*Application, error) {
	app := &Application{Plan: plan, urgent: changes.Unchecked || plan.Withdraws(), led: a.failure == nil && a.status.FromLeader()}
	app.acceptsLoss = changes.AcceptLoss && app.led && a.status.Places != nil
	app.needsProof = !changes.AcceptLoss && (*Status)(nil).CheckPlaces(plan.Old(), plan.Cluster) != nil
	var err error
	switch {
	case a.failure == nil && a.status.Version < version.V2:
		err = errors.New(NoRosterYet)
	case app.urgent:
	case a.failure != nil:
		err = fmt.Errorf("%w\n%s", a.failure, orUnchecked)
	case a.status.FromLeader():
		err = a.status.CheckRoster(plan.Cluster)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrTooSoon)
	}
	return app, nil
}

const orUnchecked = "Only a revocation goes ahead without a leader, unless --unchecked is your word that nobody else is changing the cluster"

// Applied says how far a revision has come.
type Applied struct {
	Revision uint64 `json:"revision"`
	// Committed is false if there was no leader. Members follow it all the same, and the next leader commits it.
	Committed bool `json:"committed"`
	// Behind names the nodes that run, and are not known to have it and the keys that go with it.
	Behind []string `json:"behind"`
	// Silent names those that have not reported. They get it as they connect.
	Silent []string `json:"silent"`
}

// ErrUnfinished marks a change that is in the folder, and is not known to be safe in the cluster.
var ErrUnfinished = errors.New("the folder has the change: run apply again, without the flags that replace keys or tokens")

// Apply has the members take the configuration, writes it to the folder, and waits until the nodes that run have it.
// After a refusal the folder is as it was.
func (a *Application) Apply(ctx context.Context, by string, patience time.Duration) (*Applied, error) {
	if !failover.PlainText(by) {
		return nil, &Problem{Status: http.StatusBadRequest, Code: CodeInvalid, Detail: "a name is a short text on one line"}
	}
	client, err := NewClient(a.Old()) // The members know only the old admin token and CAs.
	if err != nil {
		return nil, err
	}
	defer client.Close()
	applied := &Applied{Revision: a.Cluster.Revision, Behind: []string{}, Silent: []string{}}
	var failure error
	cfg, err := a.ApplyUnless(func(roster *config.Roster) (refusal error) {
		change := RosterChange{Roster: Roster{roster.Bytes()}, By: by, Summary: summarize(a.Describe()), Unchecked: a.urgent, AcceptLoss: a.acceptsLoss}
		if a.led || !a.urgent || a.needsProof { // An urgent change waits for no election.
			failure = client.commitRoster(ctx, change)
			applied.Committed = failure == nil
		}
		if a.urgent && !a.needsProof && !applied.Committed && !HasCode(failure, CodeWrongRevision) {
			failure = client.handOutRoster(ctx, change)
		}
		switch {
		case errors.Is(failure, errNobodyTookIt), HasCode(failure, CodeUnknown):
			return nil
		case HasCode(failure, CodeNotLeader):
			return fmt.Errorf("%w\n%s", failure, orUnchecked)
		}
		return failure
	})
	switch {
	case err != nil:
		return nil, err
	case errors.Is(failure, errNobodyTookIt):
		return nil, fmt.Errorf("%w\nCopy %s to any store that runs, which passes it on, or before an upgrade is finalized, to every machine; %w", failure, config.FileName, ErrUnfinished)
	case failure != nil:
		return nil, fmt.Errorf("%w; %w", failure, ErrUnfinished)
	}
	cfg.PlainHTTP = a.Old().PlainHTTP // Members keep that until they restart.
	return applied, a.await(ctx, cfg, applied, patience)
}

// summarize fits a plan's lines into an event.
func summarize(lines []string) string {
	for shown := len(lines); shown > 0; shown-- {
		text := strings.Join(lines[:shown], "; ")
		if shown < len(lines) {
			text += fmt.Sprintf("; and %d more", len(lines)-shown)
		}
		if failover.PlainText(text) {
			return text
		}
	}
	if len(lines) > 0 {
		return fmt.Sprint(len(lines), " changes")
	}
	return ""
}

// await returns once the revision is on stores at two sites, where it outlasts the members' disks [twoSites], and on
// every node that can take it. One that lacks a key file says so, and is not waited for.
// A withdrawal must also have reached every home, even a silent one: that may wake, and take a write from a gateway as stale as itself.
func (a *Application) await(ctx context.Context, cfg *config.Cluster, applied *Applied, patience time.Duration) error {
	client, err := NewClient(cfg)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var sites int
	var homes []string
	for ; ctx.Err() == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		s, err := client.Status(ctx)
		if err != nil {
			continue
		}
		// A fork can have the same number, or if nothing has put them in order, any other.
		runs := func(name string) bool {
			later := s.Rollout.Revisions[name] > applied.Revision || s.lacksOnlyKeys(name, applied.Revision+1)
			return s.Rollout.IDs[name] == cfg.RevisionID() || applied.Committed && later
		}
		has := func(name string) bool { return runs(name) || s.lacksOnlyKeys(name, applied.Revision) }
		sites = len(sitesWith(s, func(store Store) bool { return has(store.Name) }))
		applied.Silent = append([]string{}, s.unheard()...)
		applied.Behind = slices.DeleteFunc(slices.AppendSeq([]string{}, maps.Keys(s.Rollout.Revisions)), func(name string) bool {
			_, listed := cfg.Named(name)
			return !listed || runs(name)
		})
		slices.Sort(applied.Behind)
		homes = slices.DeleteFunc(s.activeHomes(), func(name string) bool {
			_, listed := cfg.Named(name)
			return !a.Withdraws() || has(name) || !listed || a.AwaitsKeys(name)
		})
		if sites >= 2 && len(homes) == 0 && !slices.ContainsFunc(applied.Behind, func(name string) bool { return !has(name) && !a.AwaitsKeys(name) }) {
			return nil
		}
	}
	if sites < 2 {
		return fmt.Errorf("revision %d is not known to be on stores at two sites, so it may not outlast the members' disks; %w", applied.Revision, ErrUnfinished)
	}
	if len(homes) > 0 {
		return fmt.Errorf("revision %d has not reached %s, which cells have not left, so what it withdraws may still be used there; %w", applied.Revision, some(homes), ErrUnfinished)
	}
	return fmt.Errorf("revision %d has not reached %s: see `cellgate status`; %w", applied.Revision, some(applied.Behind), ErrUnfinished)
}

// activeHomes names the stores that are home to a cell which is open to writes.
func (s *Status) activeHomes() (names []string) {
	for _, c := range s.Cells {
		if c.State.Active() && !slices.Contains(names, c.HomeStore) {
			names = append(names, c.HomeStore)
		}
	}
	return names
}

// lacksOnlyKeys reports whether a node runs on a revision, and has yet to be given its ca.crt or certificate.
// It then reports the revision before, with no id.
func (s *Status) lacksOnlyKeys(name string, revision uint64) bool {
	reported, heard := s.Rollout.Revisions[name]
	return heard && reported+1 == revision && s.Rollout.IDs[name] == ""
}
