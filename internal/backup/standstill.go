package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// A closed cell commits no mark. Its state is a sound part of a cut all the same, if no other cell took
// a message from a later state before marking that cut. Its home rules that out for itself, in a standstill.
// The keeper rules it out for any later home: once it has all the other parts, it has the leader confirm that there has been none.

// standstillAfter is how long a cell may go without a mark before its home is asked. It outlasts a usual move.
const standstillAfter = 2 * cutEvery

// noteStandstills asks after the cells that have stopped marking cuts.
func (u *Uploader) noteStandstills(ctx context.Context, j *job) {
	heads := u.unmarked(j)
	if heads == nil {
		return
	}
	// Where uploads are slow, every head is old. To ask after each of those cells would slow them further.
	applied, err := u.store.Marks(ctx)
	for _, h := range heads {
		if err != nil || applied[h.Cell] != h.Last {
			continue
		}
		if s, markedAt, ok := u.standstill(ctx, &h); ok {
			u.mu.Lock()
			c := &j.cells[h.Cell]
			c.standstill, c.head.UnixMicro = s, cmp.Or(c.head.UnixMicro, markedAt) // A new archive has none of its marks.
			u.mu.Unlock()
		}
	}
}

func (u *Uploader) unmarked(j *job) (heads []msg.Head) {
	now := u.store.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	for id := range j.cells {
		if c := &j.cells[id]; c.assigned() && c.head.Seq != 0 && now.Sub(time.UnixMicro(c.head.UnixMicro)) > standstillAfter {
			heads = append(heads, c.head)
		}
	}
	return heads
}

// standstill gives none for a copy that cannot be read, is not of the head's history, or is in the middle of a restore. markedAt is the time of its last mark.
func (u *Uploader) standstill(ctx context.Context, h *msg.Head) (_ msg.Standstill, markedAt int64, ok bool) {
	id, at := h.Cell, u.store.Now()
	applied, cut, err := u.store.Standstill(ctx, id)
	if err != nil || cut <= h.Cut || applied != h.Last {
		return msg.Standstill{}, 0, false
	}
	view, err := u.store.View(id)
	if err != nil {
		return msg.Standstill{}, 0, false
	}
	defer view.Close()
	meta, err := replica.ReadMeta(view)
	s := msg.Standstill{Cell: id, Last: applied, Origin: meta.Origin, Cut: cut, UnixMicro: at.UnixMicro()}
	return s, meta.At.UnixMicro, err == nil && view.Applied() == applied && meta.Cut < cut && !meta.Closed && !disowns(view, h)
}

// confirmed returns the standstills whose homes had still not been replaced when this call began.
func confirmed(ctx context.Context, all []msg.Standstill, confirm Confirm) []msg.Standstill {
	if len(all) == 0 {
		return nil
	}
	cluster, err := confirm(ctx)
	return slices.DeleteFunc(slices.Clone(all), func(s msg.Standstill) bool {
		term := cluster.Terms[s.Cell]
		return err != nil || term == 0 || term > s.Last.Epoch
	})
}
