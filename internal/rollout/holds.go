package rollout

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A rollout always has a hold on some cell, by which a second one sees it from any machine. While the canary is
// confined, its other cells are held. At other times the hold is on a cell that has no need to move.

const (
	// A hold lasts holdFor, and is renewed after half of that.
	holdFor = time.Hour
	// repairAfter is how long a cell with a lost copy stays held. After a minute the controller would replace that copy,
	// which one on b12e7723 does not do for a held cell.
	repairAfter = 45 * time.Second
	// claimPause lets a rollout that began at the same moment place its hold.
	claimPause    = time.Second
	leavePatience = 15 * time.Second
)

// claim fails with ErrBusy if another rollout has a hold, before this one places its own or just after.
func (r *rollout) claim(ctx context.Context) error {
	for _, placed := range [...]bool{false, true} {
		s, err := r.Cluster.Status(ctx)
		for err == nil && !s.FromLeader() && clock.Sleep(ctx, lookEvery) {
			s, err = r.Cluster.Status(ctx)
		}
		if err != nil {
			return err
		}
		for _, h := range s.Holds {
			if strings.HasPrefix(h.Who, failover.RolloutPrefix) && h.Who != r.Owner {
				return fmt.Errorf("%w: %s. If that has ended, and cannot be run again with its record, `cellgate release` ends its holds", ErrBusy, h.Who)
			}
		}
		for _, store := range s.Stores {
			if store.Mode == failover.ModeRetired {
				r.Skip = append(r.Skip, store.Name)
			}
		}
		if !placed {
			if err := r.await(ctx, func(*admin.Status) (string, error) { return "", nil }); err != nil {
				return err
			}
			clock.Sleep(ctx, claimPause)
		}
	}
	return ctx.Err()
}

// heldCells returns the rollout's holds of single cells, and the cells of others' holds.
func (r *rollout) heldCells(s *admin.Status) (own map[cell.ID]admin.Hold, others map[cell.ID]bool) {
	own, others = map[cell.ID]admin.Hold{}, map[cell.ID]bool{}
	for _, h := range s.Holds {
		var id cell.ID
		if _, err := fmt.Sscanf(h.Scope, "cell %d", &id); err == nil && h.Who == r.Owner {
			own[id] = h
		} else if err == nil {
			others[id] = true
		}
	}
	return own, others
}

// keepHolds places, renews and releases holds until they are those that the rollout should have.
func (r *rollout) keepHolds(ctx context.Context, s *admin.Status) error {
	own, others := r.heldCells(s)
	wanted := slices.DeleteFunc(r.confinedCells(s), func(id cell.ID) bool { return others[id] })
	if len(wanted) == 0 {
		if len(own) > 2 && len(own) == len(s.Holds) { // One change is quicker than a hundred.
			clear(own)
			if err := r.ask(ctx, failover.Request{Op: failover.OpRelease}); err != nil {
				return err
			}
		}
		wanted = []cell.ID{r.idleCell(s, own, others)}
	}
	for _, id := range wanted {
		if h, held := own[id]; !held || time.Until(h.Expires) < holdFor/2 {
			if err := r.ask(ctx, holdRequest(failover.Request{Cell: &id})); err != nil {
				return err
			}
		}
		delete(own, id)
	}
	return r.release(ctx, s, own)
}

// release ends some holds of cells, and any that the rollout has on a site.
func (r *rollout) release(ctx context.Context, s *admin.Status, cells map[cell.ID]admin.Hold) (err error) {
	for id := range cells {
		if err == nil {
			err = r.ask(ctx, failover.Request{Op: failover.OpRelease, Cell: &id})
		}
	}
	for _, h := range s.Holds {
		if site, ok := strings.CutPrefix(h.Scope, "site "); ok && h.Who == r.Owner && err == nil {
			err = r.ask(ctx, failover.Request{Op: failover.OpRelease, Site: site})
		}
	}
	return err
}

func holdRequest(scope failover.Request) failover.Request {
	scope.Op, scope.For, scope.Reason = failover.OpHold, holdFor, "a rollout is under way"
	return scope
}

// confinedCells lists those that are to stay away from the canary. Copies matter more than the trial, so it leaves out a cell
// that needs a new one. With two standbys, a held cell bears one loss less, so the canary is kept only from being its home.
func (r *rollout) confinedCells(s *admin.Status) (ids []cell.ID) {
	for _, store := range s.Stores {
		if store.Alive || slices.Contains(r.Trial.Stores, store.Name) {
			delete(r.downSince, store.Name)
		} else if r.downSince[store.Name].IsZero() {
			r.downSince[store.Name] = time.Now()
		}
	}
	lost := func(store string) bool {
		return !r.downSince[store].IsZero() && time.Since(r.downSince[store]) >= repairAfter
	}
	for _, c := range s.Cells {
		twoStandbys := c.OnTwoSites || len(c.StandbyStores) > 1
		returns := slices.Contains(r.Trial.Stores, c.Wanted.Home) || slices.Contains(r.Trial.Stores, c.Wanted.Standby) && !twoStandbys
		short := slices.ContainsFunc(append(c.MemberStores(), c.SpareStore), lost)
		if r.Trial.Confined && returns && !short && !slices.Contains(r.Trial.Cells, int(c.Cell)) {
			ids = append(ids, c.Cell)
		}
	}
	return ids
}

// idleCell chooses the cell that a hold would hinder least, and if it can, one that the rollout has already.
func (r *rollout) idleCell(s *admin.Status, own map[cell.ID]admin.Hold, others map[cell.ID]bool) cell.ID {
	merit := func(c admin.Cell) (n int) {
		_, held := own[c.Cell]
		whole := !slices.ContainsFunc(c.MemberStores(), func(name string) bool { return !storeOf(s, name).Alive })
		free := !others[c.Cell] && !slices.Contains(r.Trial.Cells, int(c.Cell))
		for _, good := range [...]bool{free, whole && c.Settled && c.Protected && !c.OnTwoSites, held} {
			n *= 2
			if good {
				n++
			}
		}
		return n
	}
	first := rand.N(len(s.Cells))
	return slices.MaxFunc(slices.Concat(s.Cells[first:], s.Cells[:first]), func(a, b admin.Cell) int { return merit(a) - merit(b) }).Cell
}

// leave ends the rollout's holds, unless they keep cells from a program that has not been proved.
func (r *rollout) leave(ctx context.Context) error {
	if r.Trial.Confined && slices.ContainsFunc(r.Trial.Stores, func(name string) bool { return r.Steps[name] != "" }) {
		r.say("Holds keep other cells from %s for half an hour or more. `cellgate release` ends them.", r.named(r.Trial.Stores))
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leavePatience)
	defer cancel()
	s, err := r.Cluster.Status(ctx)
	if err != nil {
		return nil // Whatever ended the rollout has said so.
	}
	own, _ := r.heldCells(s)
	if len(own) > 1 && len(own) == len(s.Holds) {
		err = r.ask(ctx, failover.Request{Op: failover.OpRelease})
	} else {
		err = r.release(ctx, s, own)
	}
	if err != nil {
		return fmt.Errorf("holds are left, which `cellgate release` ends: %w", err)
	}
	if r.finished && r.Pinned > 0 {
		r.unpin(ctx, s)
	}
	return nil
}
