package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// undo takes every node that has had the command back to the old program. It always returns an error, which says how things stand.
func (r *rollout) undo(ctx context.Context) error {
	for _, name := range r.Earlier {
		r.Steps[name] = cmp.Or(r.Steps[name], passed)
	}
	r.Earlier = nil
	err := r.save()
	if err == nil && r.Undo == "" {
		err = errors.New("there is no --undo")
	}
	for err == nil && len(r.touched()) > 0 {
		err = r.undoWave(ctx)
		if _, leaderless := errors.AsType[*failure](err); leaderless {
			err = r.undoMembers(ctx)
		}
	}
	if err == nil {
		err = r.returnGuests(ctx)
	}
	if err == nil {
		err = r.await(ctx, func(s *admin.Status) (string, error) { return unsafeToRestart(s), nil })
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		r.finished = true
		return fmt.Errorf("the rollout failed, and has been undone: %s", r.Failure)
	}
	return errors.Join(fmt.Errorf("the rollout failed: %s\nIt is not undone, as %w\nThese may be on the new program: %s. Run it again with an --undo that works, or with a mended program",
		r.Failure, err, r.touched()), r.shelter(ctx))
}

func (r *rollout) touched() wave {
	return wave(r.Nodes).without(func(n config.Node) bool { return r.Steps[n.Name] == "" })
}

// nextUndo chooses nodes that are down, whose restart can harm nothing; then the suspects; then the waves, last first.
func (r *rollout) nextUndo(s *admin.Status) (w wave, waiting string) {
	down := r.touched().without(func(n config.Node) bool {
		return isUp(s, n) || !n.Role.KeepsData() || wave{n}.outOfReach(s) || !s.FromLeader()
	})
	if len(down) > 0 {
		return down[:1], ""
	}
	untouched := func(n config.Node) bool { return r.Steps[n.Name] == "" }
	if suspects := r.named(r.Suspects).without(untouched); len(suspects) > 0 {
		return suspects, r.needed(s, suspects)
	}
	for _, w := range slices.Backward(r.waves()) {
		if left := w.without(untouched); len(left) > 0 && left.is(cell.RoleRouter) {
			return left, r.needed(s, left) // Other routers may be down for the same reason.
		} else if len(left) > 0 {
			return left, unsafeToRestart(s)
		}
	}
	return r.touched()[:1], unsafeToRestart(s) // It is skipped now, but was not before.
}

func (r *rollout) undoWave(ctx context.Context) error {
	var w wave
	err := r.await(ctx, func(s *admin.Status) (waiting string, _ error) {
		w, waiting = r.nextUndo(s)
		return waiting, nil
	})
	if err != nil {
		return err
	}
	r.say("Undoing: %s", w)
	// A node whose undo is interrupted may be stopped, and must not wait for the cluster to be whole.
	r.Suspects = append(slices.DeleteFunc(r.Suspects, func(name string) bool { return r.Steps[name] == "" || w.has(name) }), w.names()...)
	if err := r.save(); err != nil {
		return err
	}
	done, err := r.execute(ctx, r.Undo, w)
	for _, n := range done {
		delete(r.Steps, n.Name)
	}
	r.Trial.Confined = r.Trial.Confined && slices.ContainsFunc(r.Trial.Stores, r.touched().has)
	if err := cmp.Or(err, r.save(), ctx.Err()); err != nil {
		return err
	}
	began := time.Now()
	return r.await(ctx, func(s *admin.Status) (string, error) {
		switch absent := r.absent(s, w); {
		case time.Since(began) < w.lag():
			return watching, nil
		case time.Since(began) > r.Timeout || r.fault(s, w) != "":
			return "", nil // The next wave waits for as long as it must.
		case absent != "":
			return absent, nil
		case !r.hurry(ctx, s, w):
			return w.String() + " is catching up", nil
		}
		if w.is(cell.RoleStore) && w[0].SiteName == r.Evacuated {
			r.Evacuated = ""
		}
		return "", nil
	})
}

// shelter evacuates the site of suspect stores that stay on the new program. Unlike a hold, that never ends by itself, and hinders no repair.
func (r *rollout) shelter(ctx context.Context) error {
	suspects := r.named(r.Suspects).without(func(n config.Node) bool { return r.Steps[n.Name] == "" || n.Role != cell.RoleStore })
	if len(suspects) == 0 {
		return nil
	}
	r.Evacuated = suspects[0].SiteName
	if err := cmp.Or(r.save(), r.ask(ctx, failover.Request{Op: failover.OpEvacuate, Site: r.Evacuated})); err != nil {
		return fmt.Errorf("evacuate site %s: %w", r.Evacuated, err)
	}
	r.say("Site %s is evacuated, until the next rollout or `cellgate site restore %[1]s`.", r.Evacuated)
	r.Trial.Confined = false
	return r.save()
}
