// Package rollout restarts a running cluster's nodes on another program: one store first, on a few cells, and then
// the rest in waves. It stops, and undoes, at a wave that does worse than the cluster did before.
//
// It is a client of the admin API, and asks only for changes that every release knows, since the controller
// is on the old program when it begins. journal/rollout.md has the reasons.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	lookEvery = 300 * time.Millisecond
	// A wait is explained after explainAfter, and again at each explainEvery.
	explainAfter, explainEvery = 5 * time.Second, 30 * time.Second
	// maxCommands bounds those that run at once.
	maxCommands = 64
)

var (
	// ErrBusy means that another rollout is under way. Nothing was changed.
	ErrBusy = errors.New("another rollout is under way")
	// ErrInvalid marks an option that does not fit the cluster. Nothing was changed.
	ErrInvalid = errors.New("invalid argument")
)

// Cluster is the part of an admin.Client that a rollout uses.
type Cluster interface {
	Status(context.Context) (*admin.Status, error)
	Traffic(ctx context.Context, member string, after time.Time) (*admin.Traffic, error)
	Change(context.Context, admin.Change) (*admin.Outcome, error)
}

// Options describe a rollout.
type Options struct {
	Cluster Cluster
	Nodes   []config.Node
	// Run restarts a node on the new program, and Undo, which may be empty, on the old. Execute runs either.
	Run, Undo string
	Execute   func(ctx context.Context, command string, n config.Node) error
	// Canary has the cells that meet the new program first. If it is empty, a few are chosen.
	Canary []cell.ID
	// Skip names nodes to leave alone.
	Skip []string
	// Bake is how long the canary cells, and later the first member and the first gateway, are watched.
	Bake time.Duration
	// Timeout bounds each command, and then a node's return.
	Timeout time.Duration
	// Record is the path of the file that lets an interrupted rollout go on.
	Record string
	By     string
	Say    func(line string)
	// write lets tests save the Record without waiting for a disk.
	write writeFile
}

// failure is the reason to stop and undo.
type failure struct {
	reason   string
	suspects wave
}

func (f *failure) Error() string { return f.reason }

type rollout struct {
	Options
	*record
	// downSince has the stores that are down.
	downSince map[string]time.Time
	// collapsedAt is when the present collapse began, if there is one.
	collapsedAt time.Time
	// changes counts those that it has asked for.
	changes int
}

// Run carries a rollout out, or goes on with the one in the Record.
func Run(ctx context.Context, o Options) (err error) {
	r := &rollout{Options: o, downSince: map[string]time.Time{}}
	if err := r.checkSkipped(); err != nil {
		return err
	}
	r.record, err = openRecord(o.Record, o.By, o.write)
	if err != nil {
		return err
	}
	r.awaitCommands(ctx)
	err = r.claim(ctx)
	if err == nil {
		err = r.carryOut(ctx)
	}
	if ctx.Err() != nil && err != nil {
		err = errors.New("interrupted: run the same command again to go on")
	}
	return errors.Join(err, r.leave(ctx), r.close())
}

func (r *rollout) carryOut(ctx context.Context) error {
	switch {
	case r.Command == r.Run && r.Failure != "" && r.Undo != "":
		return r.undo(ctx)
	case r.Command == r.Run && r.Failure == "":
		r.say("Going on with the rollout in %s.", r.Record)
	default:
		if err := r.begin(ctx); err != nil {
			return err
		}
	}
	waves := r.waves()
	for i, w := range waves {
		err := r.advance(ctx, w, fmt.Sprintf("Wave %d of %d", i+1, len(waves)), bakes(waves, i))
		if f, failed := errors.AsType[*failure](err); failed {
			r.Failure, r.Suspects = f.reason, f.suspects.names()
			r.say("Stopping: %s", f.reason)
			return r.undo(ctx)
		}
		if err != nil {
			return err
		}
	}
	r.finished = true
	return nil
}

// begin chooses the canary, and measures what the waves will be compared with. It takes over what an
// unfinished rollout of another command has left.
func (r *rollout) begin(ctx context.Context) error {
	for name, step := range r.Steps {
		r.Earlier = append(r.Earlier, name)
		if step != passed && !slices.Contains(r.Suspects, name) && r.Failure == "" {
			r.Suspects = append(r.Suspects, name)
		}
	}
	if err := r.returnGuests(ctx); err != nil {
		return err
	}
	if len(r.Suspects) == 0 {
		r.Trial = canary{}
	}
	var s *admin.Status
	err := r.await(ctx, func(now *admin.Status) (string, error) {
		s = now
		if len(r.Suspects) > 0 {
			return r.fault(s, r.named(r.Suspects)), nil
		}
		return r.unsafe(s), nil
	})
	if err != nil {
		return err
	}
	traffic, err := r.Cluster.Traffic(ctx, s.Member, time.Time{})
	if err != nil {
		return err
	}
	if err := r.chooseCanary(ctx, s); err != nil {
		return err
	}
	r.Command, r.Failure, r.Steps, r.Usual = r.Run, "", map[string]step{}, usualShares(traffic.Samples)
	return r.save()
}

// advance takes one wave to the new program, and returns once the next may go.
func (r *rollout) advance(ctx context.Context, w wave, title string, bake bool) error {
	w = w.without(func(n config.Node) bool { return r.Steps[n.Name] == passed })
	if len(w) == 0 {
		return nil
	}
	r.say("%s: %s", title, w)
	isCanary := slices.Contains(r.Trial.Stores, w[0].Name)
	t, err := r.restart(ctx, w, isCanary)
	if err == nil && isCanary {
		err = r.tryCanary(ctx, t)
	} else if err == nil && bake {
		err = t.watch(ctx, r.Bake)
	}
	if err == nil {
		err = t.finish(ctx)
	}
	if err != nil {
		return err
	}
	r.mark(w, passed)
	r.Suspects = slices.DeleteFunc(r.Suspects, w.has)
	return r.save()
}

// restart runs the command on those of a wave's nodes that have not had it, and returns when they are back.
func (r *rollout) restart(ctx context.Context, w wave, isCanary bool) (*trial, error) {
	// A node that is in doubt may itself be why the cluster is not safe.
	inDoubt := slices.ContainsFunc(w, func(n config.Node) bool { return r.Steps[n.Name] != "" || slices.Contains(r.Suspects, n.Name) })
	for ; ; inDoubt = true {
		var before *admin.Status
		err := r.await(ctx, func(s *admin.Status) (string, error) {
			before = s
			waiting := r.needed(s, w)
			if !inDoubt {
				waiting = r.unsafe(s)
			}
			if waiting == "" && isCanary {
				waiting = obstacle(r.confine(ctx, w))
			}
			return waiting, nil
		})
		if err != nil {
			return nil, err
		}
		left := w.without(func(n config.Node) bool { return r.Steps[n.Name] == ran && isUp(before, n) })
		fresh := left.without(func(n config.Node) bool { return r.Steps[n.Name] != "" })
		r.mark(left, begun)
		if err := r.save(); err != nil {
			return nil, err
		}
		done, failed := r.execute(ctx, r.Run, left)
		r.mark(done, ran)
		if err := errors.Join(r.save(), ctx.Err()); err != nil {
			return nil, err
		}
		if failed == nil {
			t := r.newTrial(w, fresh, before)
			return t, t.until(ctx, t.isBack)
		}
		if s, err := r.Cluster.Status(ctx); err != nil || !w.outOfReach(s) {
			return nil, &failure{failed.Error(), w}
		}
		r.say("%v\nIts site is down, so that will be run again.", failed)
	}
}

// execute runs a command for some nodes, and returns those for which it succeeded. It begins no more
// after a failure or an interruption, but lets those under way finish, or their nodes might stay stopped.
func (r *rollout) execute(ctx context.Context, command string, w wave) (done wave, err error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCommands)
	for _, n := range w {
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			limited, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), r.Timeout, fmt.Errorf("it has taken %v", r.Timeout))
			defer cancel()
			if err := r.Execute(limited, command, n); err != nil {
				return fmt.Errorf("the command failed for %s: %w", n.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			done = append(done, n)
			return nil
		})
	}
	err = group.Wait()
	return done, err
}

// await looks at the cluster until check has nothing to wait for, and meanwhile keeps the rollout's holds.
func (r *rollout) await(ctx context.Context, check func(*admin.Status) (waiting string, err error)) error {
	for explainAt := time.Now().Add(explainAfter); ; {
		var waiting string
		s, err := r.look(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		switch f := r.collapsed(s); {
		case admin.HasCode(err, admin.CodeUnauthorized), admin.HasCode(err, admin.CodeInvalid):
			return err
		case f != nil:
			return f
		case err != nil:
			waiting = err.Error()
		default:
			waiting, err = check(s)
			if err != nil || waiting == "" {
				return err
			}
		}
		if waiting == watching {
			explainAt = time.Now().Add(explainAfter)
		} else if time.Now().After(explainAt) {
			gravest, _, _ := strings.Cut(waiting, "\n")
			r.say("Waiting: %s", gravest)
			explainAt = time.Now().Add(explainEvery)
		}
		if !clock.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
}

// look returns a status from after any changes to the holds, which can take seconds.
func (r *rollout) look(ctx context.Context) (*admin.Status, error) {
	s, err := r.Cluster.Status(ctx)
	if err != nil || !s.FromLeader() {
		return s, err
	}
	before := r.changes
	if err := r.keepHolds(ctx, s); err != nil || r.changes == before {
		return s, err
	}
	return r.Cluster.Status(ctx)
}

// ask makes one change.
func (r *rollout) ask(ctx context.Context, req failover.Request) error {
	req.By = r.Owner
	r.changes++
	_, err := r.Cluster.Change(ctx, admin.Change{Request: req})
	return err
}

// insist asks for a change until it is made. It must be one that can be made twice.
func (r *rollout) insist(ctx context.Context, req failover.Request) error {
	return r.await(ctx, func(*admin.Status) (string, error) { return obstacle(r.ask(ctx, req)), nil })
}

// obstacle turns an error into something to wait for.
func obstacle(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (r *rollout) say(format string, args ...any) { r.Say(fmt.Sprintf(format, args...)) }
