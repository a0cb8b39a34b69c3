package store

import (
	"cmp"
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// archived is the store as a backup.Store.
type archived struct{ copies }

func (a archived) View(id cell.ID) (backup.View, error) {
	view, err := a.engine.States().View(id)
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (a archived) Cut(n uint64) {
	a.cut.Store(n)
	for _, w := range a.everyWorker {
		w.do(task{run: func(_ time.Duration, g *replica.Group) { g.Cut(n) }})
	}
}

func (a archived) Standstill(ctx context.Context, id cell.ID) (cell.Mark, uint64, error) {
	var applied cell.Mark
	var cut uint64
	if err := a.onCell(ctx, id, func(g *replica.Group) { applied, cut = g.Standstill(id) }); err != nil {
		return cell.Mark{}, 0, err
	}
	return applied, cut, nil
}

func (a archived) Homes(ctx context.Context) ([cell.Count]bool, error) {
	var homes [cell.Count]bool
	err := a.onEachCell(ctx, func(g *replica.Group, id cell.ID) {
		_, cut := g.Standstill(id)
		homes[id] = cut != 0
	})
	if err != nil {
		return [cell.Count]bool{}, err
	}
	return homes, nil
}

func (a archived) Forces(ctx context.Context) ([cell.Count]cell.Epoch, error) {
	var forced [cell.Count]cell.Epoch
	if a.node.ClusterVersion() < version.V2 {
		return forced, nil
	}
	if err := a.onEachCell(ctx, func(g *replica.Group, id cell.ID) { forced[id] = g.Forced(id) }); err != nil {
		return [cell.Count]cell.Epoch{}, err
	}
	return forced, nil
}

func (a archived) Now() time.Time { return a.node.Clock.Now() }

func (a archived) Tell(m msg.Message) {
	for id := range cell.AllMembers {
		a.net.Send(msg.To(id), m)
	}
}

// Entries needs no turn of the cell's worker, which under pressure gives one in each round: Marks has shown last to be applied.
func (a archived) Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	if entries := a.engine.ReadBetween(id, after, last); len(entries) > 0 {
		return entries, nil
	}
	return a.copies.Entries(ctx, id, after, last)
}

// probeTimeout is within a member's wait for the answer to a restore's step.
const probeTimeout = 8 * time.Second

// describeInherited answers a msg.RestoreAsk.
func (s *store) describeInherited(r *msg.Restore) *msg.Inherited {
	states, answer := s.engine.States(), new(msg.Inherited)
	var failure error
	for id := range answer.Indexed {
		h := states.History(cell.ID(id))
		answer.Indexed[id], failure = h.Adopted, cmp.Or(failure, h.Failure)
	}
	if len(r.Changes) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		failure = states.Probe(ctx, r.Cell, r.Changes)
	}
	if failure != nil {
		answer.Failure = failure.Error()
	}
	return answer
}
