package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// defaultCanaries is how many cells are chosen if none is named.
const defaultCanaries = 4

// canary is the first trial of the new program. A store hands its cells over as it stops, and holds keep all but a few from going back.
type canary struct {
	// Stores has one, unless an earlier rollout has left several of a site's in doubt.
	Stores []string `json:"stores"`
	Cells  []int    `json:"cells"`
	// Confined says that the stores are to get no other cells.
	Confined bool `json:"confined"`
	// Guests has where the cells belong that were moved to it for the trial.
	Guests map[int]admin.Placement `json:"guests,omitempty"`
}

// chooseCanary takes the store that is home to most of the named cells, and checks that it can have the others.
func (r *rollout) chooseCanary(ctx context.Context, s *admin.Status) error {
	next := canary{Confined: r.Trial.Confined}
	for _, id := range r.Canary {
		next.Cells = append(next.Cells, int(id))
	}
	if suspects := r.named(r.Suspects); suspects.is(cell.RoleStore) {
		next.Stores = suspects.names()
	} else {
		homes := map[string]int{}
		for _, c := range s.Cells {
			if !slices.Contains(r.Skip, c.Wanted.Home) && (slices.Contains(r.Canary, c.Cell) || len(r.Canary) == 0 && homes[c.Wanted.Home] == 0) {
				homes[c.Wanted.Home]++
			}
		}
		best := slices.MaxFunc(s.Stores, func(a, b admin.Store) int { return homes[a.Name] - homes[b.Name] })
		if homes[best.Name] == 0 {
			return fmt.Errorf("%w: every store that could be the canary is skipped", ErrInvalid)
		}
		next.Stores = []string{best.Name}
	}
	for _, id := range r.Canary {
		if slices.Contains(next.Stores, s.Cells[id].Wanted.Home) || len(r.Suspects) > 0 {
			continue
		}
		move := admin.Change{Request: failover.Request{Op: failover.OpMove, Cell: &id, Home: next.Stores[0]}, DryRun: true}
		_, err := r.Cluster.Change(ctx, move)
		if admin.HasCode(err, string(failover.CodeUnsafe)) {
			return fmt.Errorf("%w: the canary cells must share a store: %w", ErrInvalid, err)
		} else if err != nil && !admin.HasCode(err, string(failover.CodeNotNow)) {
			return err
		}
	}
	if len(next.Cells) == 0 {
		next.Cells = ordinaryHomes(s, r.named(next.Stores))
	}
	r.Trial = next
	return nil
}

// ordinaryHomes picks a few of some stores' homes that are busier than most, but not the busiest.
func ordinaryHomes(s *admin.Status, w wave) (ids []int) {
	homes := slices.DeleteFunc(slices.Clone(s.Cells), func(c admin.Cell) bool { return !w.has(c.Wanted.Home) })
	slices.SortStableFunc(homes, func(a, b admin.Cell) int { return cmp.Compare(b.Work, a.Work) })
	homes = homes[len(homes)/4:]
	for _, c := range homes[:min(defaultCanaries, (len(homes)+1)/2)] {
		ids = append(ids, int(c.Cell))
	}
	slices.Sort(ids)
	return ids
}

// confine keeps cells from coming back to the canary. It holds the whole site, which is quick, and keepHolds
// narrows that to single cells while the store catches up.
func (r *rollout) confine(ctx context.Context, w wave) error {
	r.Trial.Confined = true
	if err := r.save(); err != nil {
		return err
	}
	err := r.ask(ctx, holdRequest(failover.Request{Site: w[0].SiteName}))
	if err != nil || r.Evacuated == "" {
		return err
	}
	if err := r.ask(ctx, failover.Request{Op: failover.OpRestore, Site: r.Evacuated}); err != nil {
		return err
	}
	r.Evacuated = ""
	s, err := r.Cluster.Status(ctx)
	if err == nil && len(r.Trial.Cells) == 0 { // While it was evacuated, no cell belonged there.
		r.Trial.Cells = ordinaryHomes(s, w)
	}
	return err
}

// tryCanary gives the restarted store the canary cells, and bakes them.
func (r *rollout) tryCanary(ctx context.Context, t *trial) error {
	whole := t.part
	t.part = float64(len(r.Trial.Cells)) / cell.Count
	err := t.until(ctx, func(s *admin.Status) (waiting string) {
		for _, id := range r.Trial.Cells {
			if c := s.Cells[id]; !t.wave.has(c.Wanted.Home) {
				return fmt.Sprintf("moving cell %d: %v", id, r.invite(ctx, c))
			} else if !t.wave.has(c.HomeStore) || !c.State.Active() {
				waiting = fmt.Sprintf("cell %d: %s", id, c.Reason)
			}
		}
		return waiting
	})
	if err != nil {
		return err
	}
	r.say("The canary cells %v are on the new program. Watching them for %v.", r.Trial.Cells, r.Bake)
	t.baking = true
	if err := t.watch(ctx, r.Bake); err != nil {
		return err
	}
	r.Trial.Confined, t.baking, t.part = false, false, whole
	return r.returnGuests(ctx)
}

// invite moves a canary cell that belongs elsewhere.
func (r *rollout) invite(ctx context.Context, c admin.Cell) error {
	if r.Trial.Guests == nil {
		r.Trial.Guests = map[int]admin.Placement{}
	}
	if _, known := r.Trial.Guests[int(c.Cell)]; !known {
		r.Trial.Guests[int(c.Cell)] = c.Wanted
	}
	if err := r.save(); err != nil {
		return err
	}
	return r.ask(ctx, failover.Request{Op: failover.OpMove, Cell: &c.Cell, Home: r.Trial.Stores[0]})
}

// returnGuests moves them back.
func (r *rollout) returnGuests(ctx context.Context) error {
	guests := r.Trial.Guests
	if len(guests) == 0 {
		return nil
	}
	for id, to := range guests {
		if err := r.insist(ctx, failover.Request{Op: failover.OpMove, Cell: new(cell.ID(id)), Home: to.Home, Standby: to.Standby}); err != nil {
			return err
		}
	}
	r.Pinned, r.Trial.Guests = r.Pinned+len(guests), nil
	return r.save()
}

// unpin ends the pins that moving the canary cells has left, unless the rebalance which that takes would do more.
func (r *rollout) unpin(ctx context.Context, s *admin.Status) {
	pinned := 0
	for _, c := range s.Cells {
		if c.Pinned {
			pinned++
		}
	}
	rebalance := failover.Request{Op: failover.OpRebalance}
	outcome, err := r.Cluster.Change(ctx, admin.Change{Request: rebalance, DryRun: true})
	if err != nil || pinned > r.Pinned || s.BalanceStopped || len(outcome.Cells) > 2*r.Pinned || r.ask(ctx, rebalance) != nil {
		r.say("The canary cells that were moved stay pinned until `cellgate rebalance`.")
	}
}
