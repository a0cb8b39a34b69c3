package verify

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// maxRereads is enough for a cell that is drained meanwhile, whose copies change up to three times.
	maxRereads = 5
	// A move is waited for until it has shown no progress for movePatience, and for maxMoveWait at most.
	movePatience, maxMoveWait = 10 * time.Second, 10 * time.Minute
	statusEvery               = 250 * time.Millisecond
)

// followMoves waits for the moves that kept copies from being read, and then compares those
// cells' copies afresh. So a planned move neither makes a result partial nor hides a copy.
func (r *run) followMoves(ctx context.Context, result *Result) error {
	for range maxRereads {
		if !result.spoiltByMove() {
			break
		}
		cells := cellsOf(result.Moving)
		if ended, err := r.awaitMoves(ctx, cells); !ended {
			return err
		}
		later, err := r.of(cells).do(ctx)
		if err != nil {
			return err
		}
		result.amend(cells, later)
	}
	return nil
}

func cellsOf(copies []Copy) (cells []cell.ID) {
	for _, c := range copies {
		cells = append(cells, c.Cell)
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// awaitMoves reports whether the cells' moves have ended, and false if they have ceased to make progress.
func (r *run) awaitMoves(ctx context.Context, cells []cell.ID) (bool, error) {
	var seen uint64
	for began, progressAt := time.Now(), time.Now(); time.Since(progressAt) < movePatience && time.Since(began) < maxMoveWait; {
		s, err := r.cluster.Status(ctx)
		if err != nil {
			return false, err
		}
		var progress uint64
		left := 0
		for _, id := range cells {
			if c := s.Cells[id]; c.Moving || c.FillingSpare {
				left, progress = left+1, progress+progressOf(c)
			}
		}
		if r.Progress != nil {
			r.Progress("waiting for moves", len(cells)-left, len(cells))
		}
		if left == 0 {
			return true, nil
		}
		if progress != seen {
			seen, progressAt = progress, time.Now()
		}
		if !clock.Sleep(ctx, statusEvery) {
			return false, ctx.Err()
		}
	}
	return false, nil
}

// progressOf changes with each step of a cell's move, and as its snapshot arrives.
func progressOf(c admin.Cell) uint64 {
	progress := uint64(c.Epoch)
	for _, held := range c.Copies {
		progress += held.Fetched
	}
	return progress
}

// amend takes a later result for some cells' copies.
func (r *Result) amend(cells []cell.ID, later *Result) {
	for _, id := range cells {
		if r.agreed[id] {
			r.Agreed--
		}
		r.agreed[id] = later.agreed[id]
	}
	r.Agreed, r.Copies, r.Keys, r.Bytes = r.Agreed+later.Agreed, r.Copies+later.Copies, r.Keys+later.Keys, r.Bytes+later.Bytes
	r.Unread += later.Unread
	r.Differing, r.Skipped, r.Moving = append(r.Differing, later.Differing...), append(r.Skipped, later.Skipped...), later.Moving
	r.Forces = append(slices.DeleteFunc(r.Forces, func(f Unsigned) bool { return slices.Contains(later.Forces, f) }), later.Forces...)
	r.Exact = r.Exact && len(r.Differing)+len(r.Forces) == 0
	r.Verdict = r.verdict()
}
